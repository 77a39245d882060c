package archive

import (
	"context"
	"fmt"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

func abortName(id uint64) string { return fmt.Sprint(chain.AbortsPrefix, id) }

// MarkAborted records an import's abort ahead of the link that will list it (I9).
func MarkAborted(ctx context.Context, store blob.Store, id uint64, at hlc.Timestamp) error {
	_, err := create(ctx, store, abortName(id), chain.Encode(&chainpb.Outcome{Import: id, Aborted: &at}))
	return err
}

// MarkedAborted returns the time that [MarkAborted] was given for an import, or zero.
func MarkedAborted(ctx context.Context, store blob.Store, id uint64) (hlc.Timestamp, error) {
	file, err := get(ctx, store, abortName(id))
	if err != nil {
		return 0, err
	}
	var outcome chainpb.Outcome
	err = verifyMarker(abortName(id), file, &outcome)
	return outcome.GetAborted(), err
}

// markListedAborts gives a marker to each abort that only links have, so that it outlasts them. No marker is ever deleted,
// since disks of any age may be put back (I9).
func markListedAborts(ctx context.Context, store blob.Store, catalog chain.Catalog) error {
	unmarked := map[string]*chainpb.Outcome{}
	for _, l := range catalog.Links() {
		for _, o := range l.Ledger {
			if o.GetAborted() != 0 {
				unmarked[abortName(o.Import)] = o
			}
		}
	}
	for object, err := range store.List(ctx, chain.AbortsPrefix) {
		if err != nil {
			return err
		}
		delete(unmarked, object.Name)
	}
	for _, o := range unmarked {
		if err := MarkAborted(ctx, store, o.Import, o.GetAborted()); err != nil {
			return err
		}
	}
	return nil
}
