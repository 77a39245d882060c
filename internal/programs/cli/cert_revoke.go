package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func certRevokeCommand(a *app) *cobra.Command {
	var holder auth.Caller
	cmd := &cobra.Command{
		Use:   "revoke FILE|--serial S",
		Short: "Shut a certificate out for good, within 5 s",
		Long: `Have every node refuse a certificate for good, and close its connections within 5 s.

All the cluster's revocations are also written to the file "revoked" in --certs-dir. A blob server is no member of the cluster,
and goes by that file in its own directory, so append it to that.`,
		Example: "  waybill cert revoke ./billing/client.crt --certs-dir ./certs\n  waybill cert revoke --serial 5f3a09c1 --certs-dir ./certs",
		Args:    cobra.MaximumNArgs(1),
		PreRunE: func(_ *cobra.Command, args []string) (err error) {
			switch {
			case (len(args) == 1) == (holder.Serial != ""):
				return usagef("give the certificate's file or --serial, and not both")
			case len(args) == 1:
				holder, err = auth.HolderOf(args[0])
			default:
				_, err = auth.ParseSerial(holder.Serial)
			}
			return err
		},
		RunE: a.request(changing(func(ctx context.Context, db *waybill.DB, _ []string) error {
			r, err := db.RevokeCertificate(ctx, holder.Serial, holder.Name)
			if err != nil {
				return err
			}
			all, err := db.Revocations(ctx)
			if err := cmp.Or(err, a.writeRevoked(append(all, r))); err != nil {
				return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the nodes refuse the certificate, but the list for blob servers could not be written; run this again: %v", err)
			}
			return a.print(r, "revoked %s", r.Serial)
		})),
	}
	cmd.Flags().StringVar(&holder.Serial, "serial", "", "the certificate's serial number `S`, in hexadecimal")
	return cmd
}

func certRevokedCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:     "revoked",
		Short:   "List the revoked certificates",
		Example: "  waybill cert revoked --certs-dir ./certs",
		Args:    cobra.NoArgs,
		RunE: a.request(func(ctx context.Context, db *waybill.DB, _ []string) error {
			all, err := db.Revocations(ctx)
			if err != nil {
				return err
			}
			if err := a.writeRevoked(all); err != nil {
				a.logf("the list in --certs-dir could not be brought up to date: %v", err)
			}
			t := a.table("SERIAL", "NAME", "TIMESTAMP", "AUTHOR")
			for _, r := range all {
				if err := t.row(r, r.Serial, showBytes([]byte(r.Name)), showTime(r.Timestamp), showBytes([]byte(r.Author))); err != nil {
					return err
				}
			}
			return t.flush()
		}),
	}
}

func (a *app) writeRevoked(all []waybill.Revocation) error {
	var serials []string
	for _, r := range all {
		serials = append(serials, r.Serial)
	}
	if a.certsDir == "" || serials == nil {
		return nil
	}
	return auth.AddRevoked(a.certsDir, serials...)
}
