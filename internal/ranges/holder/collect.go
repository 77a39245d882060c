package holder

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// importsKept is how many imports a range remembers beyond its history. Forgetting one that committed writes its
// rows again, which a range that sees few imports is spared.
const importsKept = 64

// pagesPerStep is how many times PageBytes one step of a collection may read, and so write again.
const pagesPerStep = 16

// History says how much of a range's past is left. It can have garbage only if Written is above Collected.
type History struct {
	// Oldest is the earliest time at which the range can be read.
	Oldest hlc.Timestamp
	// Collected is what Oldest was when a collection last reached the end of the range.
	Collected hlc.Timestamp
	// Written is at or above the time at which each version appeared.
	Written hlc.Timestamp
	// Importing says that an undecided import may yet add versions.
	Importing bool
	// State is the range's, which lists the imports of its history. It must not be changed.
	State *command.State
}

// collector removes the versions and outcomes that have grown old, and says what is left.
type collector struct{ *core }

func (h *collector) history() History {
	h.mu.Lock()
	defer h.mu.Unlock()
	history := History{Oldest: h.state.Oldest, Collected: h.state.Collected, Written: h.newest, State: h.state}
	for _, imp := range h.state.Imports {
		history.Written = max(history.Written, h.state.Committed(imp.Id))
		if len(h.state.Imports) > importsKept {
			history.Written = max(history.Written, hlc.Add(max(imp.Timestamp, imp.Cleared, imp.Learnt), 1))
		}
		history.Importing = history.Importing || imp.Undecided()
	}
	return history
}

// collect raises the oldest readable time in one command and removes versions in later ones, so that a
// read under way notices the first before it can be harmed by the others.
func (h *collector) collect(c *Call) Wait {
	req, oldest := c.Request, c.Request.Collect.Oldest
	var r reading
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		if len(req.End) == 0 || oldest > now {
			return refuse(api.Errorf(api.Code_INVALID, "a collection needs a span, and a time in the past"))
		}
		if h.standby != nil {
			oldest = min(oldest, h.standby.Shown) // However long it stands still, it can be read and promoted there (S6).
		}
		if oldest > h.state.Oldest || len(h.state.Deeper) > 0 {
			// The caller has asked what the backups need, but only of the keys and the time that it names (B8).
			if oldest < h.state.Oldest || h.state.Merged != 0 && !req.Span().Covers(h.state.Range.Span()) {
				return refuse(api.Errorf(api.Code_REFUSED, "range %d has merged since the collection was planned", h.state.Range.Id))
			}
			return h.change(&command.Command{State: withOldest(h.state, oldest)})
		}
		if req.Collect.Unread && len(h.state.Imports) <= importsKept {
			return respond(&wire.Response{Oldest: h.state.Oldest})
		}
		r = h.begin(req, 0)
		return h.log.awaitExclusive()
	}); v.stops() {
		return c.conclude(v)
	}
	step, err := h.env.Engine.PlanCollection(r.span, mvcc.CollectOptions{
		Threshold: r.state.Oldest, Outcomes: r.state.Committed, Below: req.Collect.Below,
		MaxBytes: pagesPerStep * h.env.PageBytes, MaxScanned: h.env.PageScanned,
	})
	if err != nil {
		return h.finish(c, r, nil, err)
	}
	page := step.Span
	return h.locked(c, func(c *Call, _ hlc.Timestamp) verdict {
		if h.log.exclusive != nil || h.version.Load() != r.version {
			return waitFor(again)
		}
		cmd := &command.Command{Collect: wire.NewSpan(page), CollectBelow: step.Below, CollectDownTo: step.DownTo}
		if step.Below != 0 {
			return h.proposeBulk(c, cmd, &wire.Response{Oldest: h.state.Oldest, Resume: page.Start, ResumeBelow: step.DownTo})
		}
		if last, crowded := bytes.Equal(page.End, h.state.Range.End), len(h.state.Imports) > importsKept; last || crowded {
			if cmd.State = h.state.CloneVT(); last {
				cmd.State.Collected = cmd.State.Oldest
			}
			if crowded {
				h.settle(cmd.State, page, min(h.state.Oldest, h.env.Horizon.Load()))
			}
		}
		return h.proposeBulk(c, cmd, &wire.Response{Oldest: h.state.Oldest, Resume: resume(req, page, nil)})
	})
}

// settle has the collection of a page settle the rows of the imports that the range had learnt of before a time (I6).
// That time is also past the outcomes of the transactions that a restore among them made unknown (X7).
func (h *collector) settle(state *command.State, page span.Span, before hlc.Timestamp) {
	for _, imp := range state.Imports {
		if imp.Phase == command.Import_COMMITTED && max(imp.Timestamp, imp.Learnt) < before {
			imp.Uncover(page)
			if imp.Restores() {
				noteRestore(state, imp.Timestamp)
			}
		}
	}
}

// withOldest also forgets the imports that no row needs, and that no export can be asked about any more.
func withOldest(state *command.State, oldest hlc.Timestamp) *command.State {
	next := state.CloneVT()
	next.Oldest, next.Deeper = oldest, nil
	next.Forget(func(imp *command.Import) bool {
		return len(imp.Spans) == 0 && max(imp.Timestamp, imp.Cleared, imp.Learnt) < oldest
	})
	return next
}
