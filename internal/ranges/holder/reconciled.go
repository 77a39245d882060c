package holder

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// stoppedPage is how many versions one look of Reconciled reads.
const stoppedPage = 50_000

// Reconciled reports whether a replica has all of the phase that a closed or promised import is in there.
// The phase's own entry comes first in the log. The transactions that were under way follow, and then the pages that move rows (I4).
func Reconciled(engine *mvcc.Engine, state *command.State, imp *command.Import) (bool, error) {
	for _, rest := range imp.Covered() {
		for above := changesAbove(state, imp, rest); rest.Start != nil && !rest.Empty(); {
			contests, next, err := engine.Contests(rest, mvcc.ContestOptions{
				Undecided: undecided(imp), Outcomes: state.Committed, StoredAbove: above, MaxBytes: engine.SmallBytes(), MaxScanned: stoppedPage,
			})
			if block, beaten := judge(imp, contests); err != nil || len(block) > 0 || beaten.Key != nil {
				return false, err
			}
			rest.Start = next
		}
	}
	awaited := false
	err := engine.Records(command.PartKind, state.Range.Span(), func(_, _, value []byte) error {
		part := &command.Part{}
		err := part.UnmarshalVT(value)
		for _, w := range slices.Concat(part.Writes, part.Adds) {
			if err == nil && !awaited {
				awaited, err = engine.MayHaveRow(span.Key(w.Key), undecided(imp), stoppedPage)
			}
		}
		return err
	})
	return !awaited && err == nil, err
}

// commitIfWhole is commitImport, unless the range's disks were put back to the middle of its promise. It then fences the import,
// whose rows would lie beneath later versions (I8).
func (h *importer) commitIfWhole(c *Call) Wait {
	id := c.Request.ImportStep.Import
	var r reading
	if v := h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if imp := h.state.Import(id); imp.GetPhase() != command.Import_PROMISED || h.state.LostUntil < imp.Timestamp {
			return h.commitImport(c, now)
		}
		r = h.begin(c.Request, 0)
		return verdict{}
	}); v.stops() {
		return c.conclude(v)
	}
	whole, err := Reconciled(h.env.Engine, r.state, r.state.Import(id))
	if err != nil {
		return h.finish(c, r, nil, err)
	}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		switch {
		case h.version.Load() != r.version:
			return waitFor(again)
		case whole || h.state.Import(id).GetPhase() != command.Import_PROMISED:
			return h.commitImport(c, now)
		default:
			return h.fenceImport(c, now)
		}
	})
}
