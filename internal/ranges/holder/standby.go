package holder

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// This file has what a range does as part of a standby. Any of the job's steps may come again, late or from an earlier owner.

var (
	standbyRewound = probe.New("standby_removed_half_applied_versions")
	mirroredLate   = probe.New("standby_passed_over_versions_it_had")
)

var (
	errReadOnly = api.Errorf(api.Code_READ_ONLY, "this cluster is a standby, and takes no writes until it is promoted: use the primary")
	errLoading  = api.Errorf(api.Code_NOT_COVERED, "this standby is still loading its backup, and has no time to show yet: see 'waybill standby status'")
	errNotEmpty = api.Errorf(api.Code_ALREADY_EXISTS, "a standby needs a cluster that has no rows, not even deleted ones: start a new one")
)

// changesKeys reports whether a request writes, or counts on the range's own writes being all that there are (S1).
func changesKeys(req *wire.Request) bool {
	// Attempts are always this cluster's own, and one may have left a part among an index's entries.
	ofPrimary := req.Settle != nil && !req.Settle.SentHere && req.Settle.Attempt == nil
	return req.Commit != nil || req.Prepare != nil || ofPrimary || req.Witness != nil || req.OwnIds != nil ||
		req.ImportStep != nil && req.ImportStep.Step == wire.ImportStep_BEGIN
}

// shown is pick for a read of the present in a standby. Nothing is written at or below that time any more.
func (h *core) shown(c *Call, r reading) (reading, verdict) {
	if h.standby.Shown == 0 && !c.Request.Scan.GetSurvey() {
		return r, refuse(errLoading)
	}
	r.at = max(h.standby.Shown, 1)
	return r, verdict{}
}

func notApplied(ts, oldest, complete hlc.Timestamp) error {
	if complete == 0 {
		return errLoading
	}
	err := api.Errorf(api.Code_NOT_COVERED, "the time %s is not covered: %s %s to %s", showTime(ts), wire.StandbyCovers, showTime(oldest), showTime(complete))
	err.Windows = []*api.Window{{Start: oldest, End: complete}}
	return err
}

func (h *importer) standbyStep(c *Call) Wait {
	switch step := c.Request.ImportStep.Step; step {
	case wire.ImportStep_FOLLOW:
		return h.follow(c)
	case wire.ImportStep_PROVE:
		return h.locked(c, h.prove)
	case wire.ImportStep_GIVE_UP:
		return h.erase(c, h.giveUp)
	case wire.ImportStep_REJOIN:
		return h.locked(c, h.rejoin)
	case wire.ImportStep_MIRROR:
		return h.mirror(c)
	case wire.ImportStep_COMPLETE:
		return h.locked(c, h.complete)
	case wire.ImportStep_SHOW:
		return h.locked(c, h.show)
	case wire.ImportStep_REWIND:
		return h.erase(c, h.rewind)
	case wire.ImportStep_RELEASE:
		return h.locked(c, h.release)
	case wire.ImportStep_END:
		return h.locked(c, h.endStandby)
	case wire.ImportStep_BLANK:
		return h.locked(c, h.blank)
	default:
		return c.fail(api.Errorf(api.Code_INVALID, "unknown import step %d", step))
	}
}

// standing returns what the range knows of the step's job, or nil.
func (h *importer) standing(step *wire.ImportStep) *command.Standby {
	if s := h.state.Standby; s.GetJob() == step.Import {
		return s
	}
	return nil
}

// isIn reports whether the step's job has come to a phase in this range, and no further.
func (h *importer) isIn(step *wire.ImportStep, phase command.Standby_Phase) bool {
	s := h.standing(step)
	return s != nil && s.Phase == phase && !s.GivingUp
}

func (h *importer) refuseStep(step *wire.ImportStep) verdict {
	return refuse(api.Errorf(api.Code_REFUSED, "range %d is not where job %d left it for the step %s, as when a standby's own disks are put back or recovered: "+
		"start a new standby, or restore the backup", h.state.Range.Id, step.Import, step.Step))
}

func (h *importer) stepTaken(c *Call) verdict {
	return respond(&wire.Response{Resume: resume(c.Request, h.state.Range.Span(), nil)})
}

// enlist gives the range to the step's job, unless it is another's or a later job has had it.
func (h *importer) enlist(step *wire.ImportStep, phase command.Standby_Phase, now hlc.Timestamp) (_ verdict, ok bool) {
	if h.standby != nil || h.state.Standby.GetCreated() > step.Created {
		return verdict{}, false
	}
	state := h.state.CloneVT()
	state.Standby = &command.Standby{Job: step.Import, Created: step.Created, Phase: phase, EmptyUntil: h.highWater.Present(now)}
	return h.change(&command.Command{State: state}), true
}

// follow stops all writes, and then makes sure that there have been none.
func (h *importer) follow(c *Call) Wait {
	step := c.Request.ImportStep
	var r reading
	if v := h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if imp := h.state.Undecided(h.bounds.Start, h.bounds.End, func(*command.Import) bool { return true }); imp != nil {
			return refuse(api.Errorf(api.Code_SPAN_BUSY, "a standby needs an empty cluster, and job %d is loading rows into this one", imp.Id))
		}
		if h.standing(step) == nil {
			if v, ok := h.enlist(step, command.Standby_FOLLOWING, now); ok {
				return v
			}
		}
		if !h.isIn(step, command.Standby_FOLLOWING) {
			return h.refuseStep(step)
		}
		if in := h.txns.Intents.Find(func(*txn.Intent) bool { return true }); in != nil {
			return await(in.Gone())
		}
		r = h.begin(c.Request, 0)
		return verdict{}
	}); v.stops() {
		return c.conclude(v)
	}
	stored, _, err := h.env.Engine.StoredAfter(r.span, 0, 1)
	if err == nil && len(stored) > 0 {
		err = errNotEmpty
	}
	return h.finish(c, r, &wire.Response{Resume: resume(c.Request, r.span, nil)}, err)
}

// mirror stores versions where no read can see them yet. They are the same whoever sends them, and however often.
func (h *importer) mirror(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	ready := func(_ *Call, now hlc.Timestamp) verdict {
		if !h.isIn(step, command.Standby_FOLLOWING) {
			return h.refuseStep(step)
		}
		if err := h.checkDisks(); err != nil {
			return refuse(err)
		}
		if step.Timestamp > now {
			return waitFor(waitForClock(now, step.Timestamp))
		}
		r = h.begin(req, 0)
		if v := h.log.awaitExclusive(); v.stops() {
			return v
		}
		return h.log.room()
	}
	if v := h.admitted(c, ready); v.stops() {
		return c.conclude(v)
	}
	checked, response := r, &wire.Response{Resume: resume(req, r.span, nil)}
	block, err := versionsIn(step.Block, r.span, r.state.Standby.Complete, step.Timestamp)
	if err != nil || len(block) == 0 {
		return h.finish(c, r, response, err)
	}
	cmd, err := h.packVersions(step, r.span, block)
	if err != nil {
		return c.fail(err)
	}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		if v := ready(c, now); v.stops() {
			return v
		}
		if r.version != checked.version {
			return waitFor(again)
		}
		return h.propose(&proposal{command: cmd, call: c, response: response})
	})
}

// versionsIn returns the versions of a block that lie in s and after complete. An earlier one is there already, or has been
// collected with the deletion that hid it (S3).
func versionsIn(block []byte, s span.Span, complete, until hlc.Timestamp) (kept []byte, err error) {
	kept = make([]byte, 0, len(block))
	for rest := block; len(rest) > 0; {
		v, after, err := rows.Cut(rest)
		if err == nil {
			err = command.CheckRow(v.Key, v.Value)
		}
		switch {
		case err != nil:
			return nil, err
		case v.Timestamp == 0 || v.Timestamp > until || v.Import != 0 || v.Attributes != 0:
			return nil, api.Errorf(api.Code_INVALID, "a standby's versions must have timestamps within their stretch, and no tags")
		case bytes.Compare(v.Key, s.End) >= 0:
			return kept, nil
		case v.Timestamp <= complete:
			mirroredLate.Hit()
		case s.Contains(v.Key):
			kept = append(kept, rest[:len(rest)-len(after)]...)
		}
		rest = after
	}
	return kept, nil
}

// complete lets reads name later times. The first one is where the range's history begins.
func (h *importer) complete(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	s := h.standing(step)
	switch {
	case s != nil && s.Complete >= step.Timestamp:
		return h.stepTaken(c)
	// A range that was recovered may have lost versions that it had taken, unless the job has gone back for them since (S7).
	case !h.isIn(step, command.Standby_FOLLOWING) || s.Complete < step.Complete || h.state.LostUntil > max(s.Created, step.StatusTime):
		return h.refuseStep(step)
	case step.Timestamp > now:
		return waitFor(waitForClock(now, step.Timestamp))
	}
	state := h.state.WithStandby(func(s *command.Standby) { s.Complete = step.Timestamp })
	if step.Timestamp <= s.EmptyUntil {
		state.Standby.CompletedEarly = append(state.Standby.CompletedEarly, step.Timestamp)
	}
	if h.env.Has == nil || h.env.Has(protocol.Blanks) {
		state.Blanks = command.JoinBlanks(state.Blanks, h.state.Unnoted())
	}
	if s.Complete == 0 {
		state.Oldest, state.Collected, state.Deeper = step.Timestamp, step.Timestamp, nil
	}
	// Compactions go by the state as of the last flush, and may meet the next link's tables before another.
	return h.change(&command.Command{Timestamp: step.Timestamp, State: state, Flush: state.Oldest < h.state.Oldest})
}

func (h *importer) show(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch s := h.standing(step); {
	case s == nil || s.Complete < step.Timestamp:
		return h.refuseStep(step)
	case s.Shown < step.Timestamp:
		return h.change(&command.Command{State: h.state.WithStandby(func(s *command.Standby) { s.Shown = step.Timestamp })})
	case s.MirroredFrom < step.MirroredFrom:
		told := step.CloneVT()
		return h.change(&command.Command{State: h.state.WithStandby(func(s *command.Standby) { s.MirroredFrom, s.Widened = told.MirroredFrom, told.Widened })})
	}
	return h.stepTaken(c)
}

// rewind refuses further versions, so that those after the time of the promotion can be removed (S5).
func (h *importer) rewind(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch s := h.standing(step); {
	case s == nil || step.Timestamp == 0 || step.Timestamp < s.Shown || step.Timestamp > s.Complete:
		return h.refuseStep(step)
	case s.Phase == command.Standby_FOLLOWING:
		return h.change(&command.Command{State: h.state.WithStandby(func(s *command.Standby) {
			s.Phase, s.Complete, s.Shown = command.Standby_REWINDING, step.Timestamp, step.Timestamp
		})})
	case s.Phase != command.Standby_REWINDING:
		return h.stepTaken(c) // Later versions are the cluster's own.
	}
	return verdict{}
}

// erase removes one page of the versions after the step's time, once allowed lets it go on.
func (h *importer) erase(c *Call, allowed step) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	if v := h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if v := allowed(c, now); v.stops() {
			return v
		}
		r = h.begin(req, 0)
		return h.log.awaitExclusive()
	}); v.stops() {
		return c.conclude(v)
	}
	names, next, err := h.env.Engine.StoredAfter(r.span, step.Timestamp, h.env.PageBytes)
	response := &wire.Response{Resume: resume(req, r.span, next)}
	if err != nil || len(names) == 0 {
		return h.finish(c, r, response, err)
	}
	return h.locked(c, func(c *Call, _ hlc.Timestamp) verdict {
		if h.log.exclusive != nil || h.version.Load() != r.version {
			return waitFor(again)
		}
		standbyRewound.Hit()
		return h.proposeBulk(c, &command.Command{Clear: &command.Clear{Import: step.Import, Span: wire.NewSpan(r.span), Keys: names, Mirrored: true}}, response)
	})
}

// release lets reads name later times. No range ends before all have passed the start of the cluster's own times, so none
// gives out a time that another takes for the primary's (S8).
func (h *importer) release(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch s := h.standing(step); {
	case s == nil || s.Phase == command.Standby_FOLLOWING:
		return h.refuseStep(step)
	case s.Phase != command.Standby_REWINDING:
		return h.stepTaken(c)
	case step.OwnFrom > now:
		return waitFor(waitForClock(now, step.OwnFrom))
	}
	state := h.state.WithStandby(func(s *command.Standby) { s.Phase, s.OwnFrom = command.Standby_RELEASED, step.OwnFrom })
	told := step.CloneVT()
	state.Standby.Mirrored, state.Standby.MirroredFrom, state.Standby.Widened = told.Mirrored, told.MirroredFrom, told.Widened
	return h.change(&command.Command{Timestamp: step.OwnFrom, State: state})
}

// endStandby makes the range an ordinary one. It remembers the job, so that no late step of that begins it again.
func (h *importer) endStandby(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	s, promotes := h.standing(step), step.Timestamp != 0
	switch {
	case h.isIn(step, command.Standby_ENDED):
		return h.stepTaken(c)
	case promotes && !h.isIn(step, command.Standby_RELEASED) || !promotes && s.GetComplete() != 0:
		return h.refuseStep(step)
	case s == nil:
		if v, ok := h.enlist(step, command.Standby_ENDED, now); ok {
			return v
		}
		return h.stepTaken(c)
	}
	ts := h.highWater.Next(now)
	state := h.state.WithStandby(func(s *command.Standby) { s.Phase = command.Standby_ENDED })
	// The primary may have committed under any ID until now (X7).
	if promotes && keys.Txns.Contains(state.Range.Start) {
		noteRestore(state, ts)
	}
	return h.change(&command.Command{Timestamp: ts, State: state})
}

// blank records periods that have no state (S11).
func (h *importer) blank(c *Call, _ hlc.Timestamp) verdict {
	blanks := command.JoinBlanks(h.state.Blanks, c.Request.ImportStep.CloneVT().Blanks)
	if len(blanks) == len(h.state.Blanks) {
		return h.stepTaken(c)
	}
	state := h.state.CloneVT()
	state.Blanks = blanks
	return h.change(&command.Command{State: state})
}
