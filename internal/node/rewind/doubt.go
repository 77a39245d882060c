package rewind

import (
	"bytes"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// doubtOutcomes turns each commit under an own ID whose writes may be lost into a refusal. Kept, it would acknowledge a repeat
// that never applies. Deleted, it would let the writes that did survive apply twice (X7).
func (r *reverter) doubtOutcomes(ctx context.Context) error {
	if restore.Following(r.Members.Policy()) {
		return nil // A standby takes neither these writes nor repeats.
	}
	for row, err := range r.DB.Scan(ctx, keys.Txns, kv.ScanOptions{}) {
		if err == nil && row.Timestamp > r.record.Doubt {
			err = r.doubt(ctx, row)
		}
		if err != nil {
			return err
		}
	}
	if err := r.flush(ctx); err != nil {
		return err
	}
	return r.awaitOutcomes(ctx)
}

func (r *reverter) doubt(ctx context.Context, row *wire.Row) error {
	var was command.Outcome
	if err := was.UnmarshalVT(row.Value); err != nil || was.Refusal != nil {
		return err
	}
	refusal := api.Errorf(api.Code_TOO_OLD, "a recovery may have lost some or all that this ID wrote at %s: "+
		"check the keys' history, and write what is missing under a new ID", hlc.Format(was.Timestamp))
	refusal.Windows = []*api.Window{{Start: r.record.written}}
	outcome := &command.Outcome{Timestamp: was.Timestamp, Digest: was.Digest, Refusal: refusal}
	return r.add(ctx, &wire.Row{Key: bytes.Clone(row.Key), Value: command.Encode(outcome)})
}
