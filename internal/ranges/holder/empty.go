package holder

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// An empty cluster may yet become a standby, and load a link that ends at a time which a caller has chosen to read (P3).
// A high-water mark cannot tell that read from a later one, so the time itself is made durable before the answer.

// mayReadEmpty reports whether a request reads at a time of its caller's choice, in a store that may have no rows.
func (e *Env) mayReadEmpty(req *wire.Request) bool {
	if e.filled.Load() {
		return false
	}
	named := cmp.Or(req.Get.GetTimestamp(), req.Scan.GetTimestamp(), req.History.GetTimestamp()) != 0
	return (named && useOfRead(req) == command.ReadAt || req.Export.GetChosenEnd()) && keys.Users.Contains(req.Key)
}

// lookForRows may go to the disk. If that fails, the read is noted.
func (e *Env) lookForRows() {
	if stored, _, _ := e.Engine.StoredAfter(keys.Users, 0, 1); len(stored) > 0 {
		e.filled.Store(true)
	}
}

func (h *core) noteEmptyRead(req *wire.Request, ts hlc.Timestamp) verdict {
	if !h.env.mayReadEmpty(req) || h.state.Standby.GetComplete() != 0 || h.state.WasReadEmpty(ts) {
		return verdict{}
	}
	state := h.state.CloneVT()
	state.ReadEmpty = append(state.ReadEmpty, ts)
	return h.change(&command.Command{State: state})
}
