package cli

import (
	"cmp"
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

func restoreCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore URL --as-of T|latest",
		Short: "Restore a backup's state at one time",
		Long: `Restore the state at one time, without its history, into key space with no live rows or, with --replace-span, in place.
All rows appear at once, or none does. Without a span, the chain's whole scope is restored.

If the cluster that made the backup is lost, a chain that has also lost its last links looks like a shorter one.
To rule that out, give --expect the last "head" that "backup create" or "backup list" printed.

The restore shows the settings and backup schedules that the cluster had. It applies them only if asked, once the rows are in.`,
		Example: `  waybill restore s3://backups/ledger --as-of latest
  waybill restore s3://backups/ledger --as-of 2027-01-05T09:30:00Z --prefix shipment/ --into-prefix audit/`,
		Args: cobra.ExactArgs(1),
	}
	keys, asOf := addOptionalSpanFlags(cmd), addTimeFlag(cmd, "as-of", "the time to restore, or latest").orLatest()
	_ = cmd.MarkFlagRequired("as-of")
	intoPrefix := cmd.Flags().String("into-prefix", "", "put `P` before each key")
	replaceSpan := cmd.Flags().Bool("replace-span", false, "replace the live rows of the span, which must be named")
	dryRun := cmd.Flags().Bool("dry-run", false, "read and check everything, and write nothing")
	expect := cmd.Flags().StringArray("expect", nil, "fail unless the backup has the link with this `HEAD`")
	detach := addDetachFlag(cmd)
	setup := addSetupFlags(cmd)
	cmd.RunE = a.job(asOf.byClusterClock(func(ctx context.Context, db *waybill.DB, args []string) error {
		id, err := db.StartRestore(ctx, args[0], waybill.RestoreOptions{
			AsOf: cmp.Or(asOf.at, waybill.Latest), Span: keys(), IntoPrefix: []byte(*intoPrefix), DryRun: *dryRun, Expect: *expect, ReplaceSpan: *replaceSpan,
		})
		if err != nil || *detach {
			return a.printDetached(id, err)
		}
		watch, done := a.jobProgress()
		r, err := db.WaitRestore(ctx, id, watch)
		done()
		if err != nil {
			return err
		}
		verb := "restored"
		if *dryRun {
			verb = "would restore"
		}
		object := apijson.Object{}.With("job", id).Time("as_of", uint64(r.AsOf)).With("rows", r.Rows).With("fingerprint", r.Sum).With("proven", r.Proven)
		object, lines := withSetup(object, r.Setup)
		object, indexLines := withIndexes(object, r.Indexes)
		lines += indexLines
		if r.Deleted > 0 {
			object, lines = object.With("deleted", r.Deleted), fmt.Sprintf("; deleted %d other rows%s", r.Deleted, lines)
		}
		if err := a.print(object, "%s %d rows as of %s; fingerprint %s%s%s",
			verb, r.Rows, showTime(r.AsOf), r.Sum, either(r.Proven, "; they match the cluster's own record", ""), lines); err != nil {
			return err
		}
		if err := setup.apply(ctx, a, db, r.Setup); err != nil {
			return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the rows are restored, but not all settings and schedules are applied; set the rest by hand: %v", err)
		}
		return nil
	}))
	return cmd
}
