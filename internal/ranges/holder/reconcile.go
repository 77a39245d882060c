package holder

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	rowsMoved     = probe.New("import_rows_moved_up")
	rowsMovedLate = probe.New("import_rows_moved_up_while_promised")
	rivalPromised = probe.New("import_waited_for_promised_rival")
)

// reconcile applies an import's rule to one page of the keys that have changed since its last phase began,
// and moves each row that is to show above the version that it replaces (I4).
//
// RECONCILE does so as of the moment when the import was closed, while writes go on. PROMISE does so for
// good, since by then nothing can write those keys, and votes above all their reads and writes (I2).
func (h *importer) reconcile(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	var bulks uint64
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		r, bulks = h.begin(req, 0), h.log.bulks
		return h.readyToReconcile(c, now)
	}); v.stops() {
		return c.conclude(v)
	}
	imp := r.state.Import(step.Import)
	contests, next, err := h.env.Engine.Contests(r.span, mvcc.ContestOptions{
		Undecided: undecided(imp), Outcomes: r.state.Committed, StoredAbove: changesAbove(r.state, imp, r.span),
		MaxBytes: h.env.Engine.SmallBytes(), MaxScanned: h.env.PageScanned, Breaks: breaksFor(step),
	})
	if err == nil {
		err = h.checkStillUnchanged(r, imp, contests)
	}
	block, beaten := judge(imp, contests)
	if err != nil || beaten.Key != nil {
		return h.finish(c, r, exists(beaten), err)
	}
	ingest := command.NewIngest(imp.Id, r.span, block)
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		// Another copy of this request may have moved the same rows.
		if h.log.exclusive != nil || h.log.bulks != bulks || h.version.Load() != r.version {
			return waitFor(again)
		}
		response := &wire.Response{Timestamp: h.highWater.Next(now), Resume: resume(req, r.span, next)}
		if len(block) == 0 {
			return respond(response)
		}
		cmd := &command.Command{Timestamp: imp.Closed, Ingest: ingest}
		rowsMoved.Hit()
		if imp.Promised() {
			rowsMovedLate.Hit()
			cmd.Timestamp, cmd.Fresh = response.Timestamp, true
		}
		return h.proposeBulk(c, cmd, response)
	})
}

// readyToReconcile takes the import to the step's phase, and waits for what was under way when that began.
func (h *importer) readyToReconcile(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	from, to := command.Import_OPEN, command.Import_CLOSED
	if step.Step == wire.ImportStep_PROMISE {
		from, to = command.Import_CLOSED, command.Import_PROMISED
	}
	imp := h.state.Import(step.Import)
	switch {
	case imp == nil:
		return outOfStep(step, imp) // Every range of the span has begun, so this one has lost the import and its rows (I8).
	case imp.Phase == command.Import_COMMITTED:
		return h.stepDone(c, imp.Timestamp)
	case imp.Phase == from && h.rivalPromised(imp):
		rivalPromised.Hit()
		return waitFor(soon)
	case imp.Phase == from:
		return h.unlessStopped(c, func() verdict { return h.enterPhase(imp.Id, to, h.highWater.Next(now)) })
	case imp.Phase != to && !imp.Promised():
		return outOfStep(step, imp)
	}
	if v := h.drained(imp); v.stops() {
		return v
	}
	return h.log.awaitExclusive()
}

// rivalPromised reports whether another import's outcome may yet change the keys that imp covers.
func (h *importer) rivalPromised(imp *command.Import) bool {
	for _, s := range imp.Spans {
		if h.state.Awaits(s.Start, s.End, hlc.Max) {
			return true
		}
	}
	return false
}

func undecided(imp *command.Import) mvcc.Undecided {
	return mvcc.Undecided{Import: imp.Id, Positions: []hlc.Timestamp{imp.Closed, imp.Opened}}
}

// lastJudged returns a time up to which the import's rule has been applied to all writes.
func lastJudged(imp *command.Import) hlc.Timestamp {
	if imp.Promised() {
		return imp.Closed
	}
	return imp.Opened
}

// changesAbove returns a timestamp above which each key of s has a version if it has changed since the rule was
// last applied to it.
func changesAbove(state *command.State, imp *command.Import, s span.Span) hlc.Timestamp {
	since := lastJudged(imp)
	if since < state.Oldest {
		return 0 // A deletion may have been collected, which leaves no trace.
	}
	// An import of other keys would only make each of this one's rows look changed.
	rivals := command.State{Imports: slices.DeleteFunc(slices.Clone(state.Imports), func(other *command.Import) bool {
		return len(other.Spans) > 0 && !slices.ContainsFunc(other.Covered(), s.Overlaps)
	})}
	return rivals.StoredAbove(since)
}

// judge returns the rows that must be stored again, or else one whose key is live, which fails the import.
func judge(imp *command.Import, contests []mvcc.Contest) (block []byte, beaten rows.Entry) {
	for _, contest := range contests {
		row := contest.Row
		dormant, fails := fate(imp, contest)
		switch {
		case fails:
			return nil, row.WithOrigin(contest.Origin)
		case !imp.Promised() && contest.Shown > imp.Closed:
			// The key has changed again, so PROMISE will come back to it.
		case dormant != row.Dormant() || !dormant && contest.Shown > row.Timestamp:
			block = rows.Append(block, row.WithDormant(dormant).WithOrigin(contest.Origin))
		}
	}
	return block, rows.Entry{}
}

// fate says what the import's rule makes of one of its rows, given the version that reads now see under its key.
func fate(imp *command.Import, contest mvcc.Contest) (dormant, fails bool) {
	switch rule := imp.OnExisting; {
	case rule == wire.ImportStep_PURGE:
		// Only a later write can make the key live again, so a dormant deletion never has to wake (I11).
		return contest.Row.Dormant() || !contest.Live || contest.Written > imp.UnchangedSince, false
	case !contest.Live || contest.Row.Deletes(), rule == wire.ImportStep_REPLACE, rule == wire.ImportStep_REPLACE_SPAN:
		return false, false
	default:
		return rule == wire.ImportStep_SKIP, rule != wire.ImportStep_SKIP
	}
}
