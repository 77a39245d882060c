package kv

import (
	"bytes"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Status returns a transaction's outcome. A generated ID that has none is aborted, so that the answer
// is final. A caller's own ID is left as it is, since its owner may yet use it.
//
// The lack of a commit counts only for the times of which the range has every outcome (X7).
func (db *DB) Status(ctx context.Context, text string) (*api.TxnStatusResponse, error) {
	id, cluster, err := parseID(text)
	if err != nil {
		return nil, err
	}
	shared, err := db.claim(ctx, id)
	if err != nil {
		return nil, err
	}
	settle := &wire.Settle{Id: id, Bar: id.Born != 0, SharedAnchor: shared, Author: []byte(db.caller(ctx).Name)}
	resp, err := db.router.Do(ctx, &wire.Request{Key: id.Anchor, Settle: settle})
	if err == nil {
		return &api.TxnStatusResponse{State: api.TxnStatusResponse_COMMITTED, Timestamp: resp.Timestamp}, nil
	}
	refusal, known := api.AsError(err), &api.Window{}
	if len(refusal.Windows) > 0 {
		known = refusal.Windows[0]
	}
	switch refusal.Code {
	case api.Code_NOT_FOUND:
		status := &api.TxnStatusResponse{State: api.TxnStatusResponse_NOT_COMMITTED, KnownSince: known.Start}
		if known.Start > hlc.Add(known.End, -wire.OwnIDTime) {
			status.State = api.TxnStatusResponse_UNKNOWN
		}
		return status, nil
	case api.Code_TOO_OLD:
		if id.Born == 0 { // A recovery has put its outcome in doubt.
			return &api.TxnStatusResponse{State: api.TxnStatusResponse_UNKNOWN, KnownSince: known.Start}, nil
		}
		return nil, unknownOutcome("is too old for its outcome to be kept", known)
	case api.Code_ABORTED, api.Code_CONDITION_FAILED:
		if err := db.checkKnown(ctx, id, cluster, known); err != nil {
			return nil, err
		}
		return &api.TxnStatusResponse{State: api.TxnStatusResponse_ABORTED}, nil
	default:
		return nil, err
	}
}

// checkKnown fails if a generated ID's transaction may have committed although its range says otherwise.
func (db *DB) checkKnown(ctx context.Context, id *wire.TxnID, cluster []byte, known *api.Window) error {
	if id.Born == 0 {
		return nil
	}
	if !bytes.Equal(cluster, clusterHash(db.router.Cluster())) {
		// The range's history begins no earlier than its cluster does.
		resp, err := db.router.Do(ctx, &wire.Request{Key: id.Anchor, Observe: &wire.Observe{}})
		if err != nil {
			return err
		}
		if known.Start = max(known.Start, resp.Oldest); len(cluster) > 0 {
			return unknownOutcome("was made in another cluster, and a restore brings back only the outcomes under your own IDs", known)
		}
	}
	if id.Born < known.Start {
		return unknownOutcome("began before its keys were restored or recovered, or too long ago", known)
	}
	return nil
}

func unknownOutcome(why string, known *api.Window) error {
	err := api.Errorf(api.Code_TOO_OLD, "the transaction may or may not have committed: it %s; this cluster knows the outcomes of its own transactions from %s on",
		why, hlc.Time(known.Start).Format(time.RFC3339Nano))
	err.Windows = []*api.Window{known}
	return err
}
