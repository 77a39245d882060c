package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// inquire says how far an import has come in the range (I8).
func (h *importer) inquire(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	response := &wire.Response{Resume: resume(c.Request, h.state.Range.Span(), nil)}
	response.Stage, response.Timestamp = h.state.Stage(step.Import)
	if covered := h.state.Import(step.Import).Covered(); response.Stage == wire.ImportStep_SHOWN && len(covered) > 0 {
		response.Covered = &wire.Span{Start: covered[0].Start, End: covered[len(covered)-1].End}
	}
	response.Recovered = h.state.Recovered()
	ownIDs := keys.Txns.Contains(h.state.Range.Start) && (h.env.Has == nil || h.env.Has(protocol.RunningRecovery))
	if ownIDs || keys.Systems.Contains(h.state.Range.Start) {
		response.Recovered = h.state.LostUntil // A job may outlast the history (I8, I9).
	}
	if step.Timestamp != 0 && response.Stage != wire.ImportStep_SHOWN {
		return h.confirm(c, response) // The caller may give the range's rows up on this word.
	}
	return respond(response)
}

// State returns the range's replicated state, which must not be changed.
func (h *Holder) State() *command.State {
	h.core.mu.Lock()
	defer h.core.mu.Unlock()
	return h.core.state
}
