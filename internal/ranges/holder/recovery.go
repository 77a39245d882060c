package holder

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

var attemptOutdated = probe.New("attempt_began_before_a_recovery")

// Recovery is what a node knows of a recovery that goes on while it serves (R24). No method blocks.
type Recovery interface {
	// Outdates reports whether an attempt that began at a time may have votes from parts that are lost.
	Outdates(born hlc.Timestamp) bool
	// Unmarked returns the outcomes that have yet to be marked, or the zero value.
	Unmarked() Unmarked
}

// Unmarked says which commits a recovery has put in doubt.
type Unmarked struct {
	// A commit after Doubt may lack writes, and one after Lost its outcome under an own ID. Either may be zero. None after Until does.
	Doubt, Lost, Until hlc.Timestamp
}

func (h *core) unmarked() Unmarked {
	if h.env.Recovery == nil {
		return Unmarked{}
	}
	return h.env.Recovery.Unmarked()
}

// outdates reports whether an attempt must prepare its parts again. The attempt may be nil.
func (h *core) outdates(attempt *wire.Attempt) bool {
	outdated := attempt != nil && h.env.Recovery != nil && h.env.Recovery.Outdates(attempt.Born)
	if outdated {
		attemptOutdated.Hit()
	}
	return outdated
}

// lacksMarks reports whether the range may have lost outcomes under own IDs whose writes are kept. A repeat would apply twice (X7).
func (h *core) lacksMarks() bool {
	lost := h.unmarked().Lost
	return lost != 0 && h.state.LostUntil > lost
}

// asMarked returns an outcome, which may be nil, as it will stand once the recovery has marked it.
func (h *core) asMarked(stored *command.Outcome) *command.Outcome {
	if stored == nil {
		return nil
	}
	u := h.unmarked()
	if u.Doubt == 0 {
		return stored
	}
	return (&command.State{Forfeits: []*wire.Forfeit{{After: u.Doubt, Until: u.Until}}}).AfterRecoveries(stored)
}
