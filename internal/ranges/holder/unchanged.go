package holder

import (
	"fmt"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// A guarded import commits only if none of its keys was written after some time (I12). Each key is checked when its row
// is ingested, and again by each later phase if it has changed since the one before.

// closeTime makes all further writes lie above the time by which an import that begins will judge its keys.
func (h *importer) closeTime(req *wire.Request, now hlc.Timestamp) verdict {
	step := req.ImportStep
	// A purge looks only at live rows, which keep their timestamps beyond the history.
	if step.UnchangedSince == 0 || step.OnExisting == wire.ImportStep_PURGE && step.UnchangedSince < h.state.Oldest {
		return verdict{}
	}
	v := h.reach(req, step.UnchangedSince, now)
	if !v.stops() {
		h.highWater.Record(step.UnchangedSince)
	}
	return v
}

// checkUnchanged checks the keys of a block that is about to be ingested.
func (h *importer) checkUnchanged(r reading, id uint64, block []byte) error {
	imp := r.state.Import(id)
	if !imp.Guarded() || len(block) == 0 {
		return nil
	}
	written, err := h.env.Engine.WrittenAfter(block, imp.UnchangedSince, r.state.Committed)
	if err != nil {
		return err
	}
	return h.refuseWritten(r, imp, imp.UnchangedSince, written)
}

// checkStillUnchanged checks the keys that may have changed since the import's last phase began.
func (h *importer) checkStillUnchanged(r reading, imp *command.Import, contests []mvcc.Contest) error {
	if !imp.Guarded() {
		return nil
	}
	var written [][]byte
	for _, contest := range contests {
		if contest.Written > imp.UnchangedSince {
			written = append(written, contest.Row.Key)
		}
	}
	return h.refuseWritten(r, imp, lastJudged(imp), written)
}

// refuseWritten fails if a search for writes since some time has found keys, or may have missed a deletion that was collected.
func (h *importer) refuseWritten(r reading, imp *command.Import, since hlc.Timestamp, written [][]byte) error {
	if oldest := r.state.OldestIn(r.span); since < oldest {
		return notCovered(imp.UnchangedSince, oldest, h.env.Clock.Now())
	}
	if len(written) == 0 {
		return nil
	}
	const shown = 5
	var names []string
	for _, key := range written[:min(len(written), shown)] {
		names = append(names, fmt.Sprintf("%.200q", keys.Bare(key)))
	}
	return api.Errorf(api.Code_CONFLICT, "these keys, and perhaps others, were written after %s: %s; make the input again from a later snapshot",
		showTime(imp.UnchangedSince), strings.Join(names, ", "))
}
