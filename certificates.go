package waybill

import (
	"context"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

// Revocation names a certificate that the cluster shuts out.
type Revocation struct {
	// Serial is the certificate's serial number, in hexadecimal, and Name its holder's name if that was given.
	Serial string `json:"serial"`
	Name   string `json:"name"`
	// Timestamp and Author say when it was revoked, and by whom.
	Timestamp Timestamp `json:"timestamp"`
	Author    string    `json:"author"`
}

func publicRevocation(r *api.Revocation) Revocation {
	return Revocation{r.GetSerial(), r.GetName(), Timestamp(r.GetTimestamp()), r.GetAuthor()}
}

// RevokeCertificate has every node refuse a certificate for good, and close its connections within 5 s. The name is only a note, and may be
// empty. It fails with [ErrRefused] for the caller's own certificate, and for one that a running node uses.
func (db *DB) RevokeCertificate(ctx context.Context, serial, name string) (revoked Revocation, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCertificatesClient(conn).RevokeCertificate(ctx, &api.Revocation{Serial: serial, Name: name})
		revoked = publicRevocation(resp)
		return err
	})
	return revoked, err
}

// Revocations lists the revoked certificates, in the order in which they were revoked.
func (db *DB) Revocations(ctx context.Context) (all []Revocation, err error) {
	err = db.callAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		resp, err := api.NewCertificatesClient(conn).ListRevocations(ctx, &api.ListRevocationsRequest{})
		for _, r := range resp.GetRevocations() {
			all = append(all, publicRevocation(r))
		}
		return err
	})
	return all, err
}
