package holder

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/command"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/mvcc"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/rows"
	"github.com/tallowmere/waybill/internal/span"
)

var stepFenced = probe.New("import_step_met_fence")

func (h *Holder) importStep(c *Call) Wait {
	req := c.Request
	if req.ImportStep.Import == 0 || len(req.End) == 0 {
		return c.fail(api.Errorf(api.Code_INVALID, "an import step needs an import and a span"))
	}
	switch req.ImportStep.Step {
	case wire.ImportStep_BEGIN:
		return h.beginImport(c)
	case wire.ImportStep_INGEST:
		return h.ingest(c)
	case wire.ImportStep_PROMISE:
		return h.locked(c, h.promiseImport)
	case wire.ImportStep_COMMIT:
		return h.locked(c, h.commitImport)
	case wire.ImportStep_FENCE:
		return h.locked(c, h.fenceImport)
	case wire.ImportStep_CLEAR:
		return h.clearImport(c)
	default:
		return c.fail(api.Errorf(api.Code_INVALID, "unknown import step %d", req.ImportStep.Step))
	}
}

// outOfStep refuses a step that the import's phase in this range does not allow.
func outOfStep(req *wire.ImportStep, imp *command.Import) verdict {
	switch {
	case imp == nil:
		return refuse(api.Errorf(api.Code_REFUSED, "job %d cannot %s where it has not begun", req.Import, req.Step))
	case imp.Phase == command.Import_FENCED:
		stepFenced.Hit()
		return refuse(api.Errorf(api.Code_ABORTED, "job %d was aborted", req.Import))
	}
	return refuse(api.Errorf(api.Code_REFUSED, "job %d cannot %s here, where it is %s", req.Import, req.Step, imp.Phase))
}

// stepDone answers a step that has nothing more to do in this range.
func (h *Holder) stepDone(req *wire.Request, ts hlc.Timestamp) verdict {
	return respond(&wire.Response{Timestamp: ts, Resume: resume(req, h.state.Range.Span(), nil)})
}

func (h *Holder) enterPhase(id uint64, phase command.Import_Phase, ts hlc.Timestamp) verdict {
	return h.change(&command.Command{Timestamp: ts, State: h.state.WithImport(id, func(imp *command.Import) {
		imp.Phase, imp.Timestamp = phase, ts
	})})
}

func (h *Holder) beginImport(c *Call) Wait {
	req, id := c.Request, c.Request.ImportStep.Import
	var r reading
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		r = h.begin(req, h.mark.Present(now))
		imp := h.state.Import(id)
		gaps := imp.Reserved().Gaps(r.span)
		if imp.GetPhase() == command.Import_FENCED || imp.GetPhase() != command.Import_OPEN && len(gaps) > 0 {
			return outOfStep(req.ImportStep, imp)
		}
		if imp.GetPhase() != command.Import_OPEN {
			return h.stepDone(req, 0)
		}
		for _, gap := range gaps {
			if other := h.state.Undecided(gap.Start, gap.End); other != nil {
				return refuse(api.Errorf(api.Code_SPAN_BUSY, "job %d holds keys from %q on until it is committed or aborted", other.Id, keys.Bare(gap.Start)))
			}
		}
		if len(gaps) > 0 {
			return h.change(&command.Command{State: h.state.WithImport(id, func(imp *command.Import) { imp.Reserve(r.span) })})
		}
		// No new write gets into the span now. Once the prepared ones are in, its rows stand still.
		if in := h.intents.Writer(r.span.Start, r.span.End, hlc.Max); in != nil {
			return waitFor(Until(in.Gone()))
		}
		if !req.ImportStep.RequireEmpty {
			return h.stepDone(req, 0)
		}
		return verdict{}
	}); v.stops() {
		return c.conclude(v)
	}
	page, err := h.env.Engine.Scan(r.span, mvcc.ScanOptions{
		At: hlc.Max, Limit: 1, MaxBytes: h.env.PageBytes, MaxScanned: h.env.PageScanned, Outcomes: r.state.Committed,
	})
	if len(page.Rows) > 0 {
		return h.finish(c, r, exists(page.Rows[0].Key), err)
	}
	return h.finish(c, r, &wire.Response{Resume: resume(req, r.span, page.Resume)}, err)
}

func exists(key []byte) *wire.Response {
	response := wire.Failure(api.Errorf(api.Code_ALREADY_EXISTS, "key %q already exists", keys.Bare(key)))
	response.Rows = []*wire.Row{{Key: key}}
	return response
}

// ingest adds hidden rows above the mark, so that the next backup holds them (B4).
func (h *Holder) ingest(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	ready := func(*Call, hlc.Timestamp) verdict {
		if imp := h.state.Import(step.Import); imp == nil || imp.Phase != command.Import_OPEN {
			return outOfStep(step, imp)
		}
		r = h.begin(req, 0)
		if in := h.intents.Writer(r.span.Start, r.span.End, hlc.Max); in != nil {
			return waitFor(Until(in.Gone()))
		}
		if h.env.DiskFull() {
			return refuse(h.diskFull())
		}
		return h.turn()
	}
	if v := h.admitted(c, ready); v.stops() {
		return c.conclude(v)
	}
	checked := r
	block, response, err := h.newRows(step, checked)
	if err != nil || response.Error != nil {
		return h.finish(c, checked, response, err)
	}
	response.Resume = resume(req, checked.span, nil)
	if len(block) == 0 {
		return h.finish(c, checked, response, nil)
	}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		if v := ready(c, now); v.stops() {
			return v
		}
		if r.version != checked.version {
			return waitFor(again)
		}
		ingest := &command.Ingest{Import: step.Import, Span: wire.NewSpan(r.span), Block: block}
		return h.proposeBulk(c, &command.Command{Timestamp: h.mark.Next(now), Fresh: true, Ingest: ingest}, response)
	})
}

func (h *Holder) proposeBulk(c *Call, cmd *command.Command, response *wire.Response) verdict {
	h.log.exclusive = &proposal{command: cmd, call: c, response: response}
	return h.propose(h.log.exclusive)
}

// newRows returns the rows of an INGEST step that this range should take.
func (h *Holder) newRows(step *wire.ImportStep, r reading) ([]byte, *wire.Response, error) {
	block, err := rowsIn(step.Block, r.span, r.state.Import(step.Import).Reserved())
	if err != nil || step.OnExisting == wire.ImportStep_REPLACE {
		return block, &wire.Response{}, err
	}
	existing, err := h.env.Engine.Existing(block, r.state.Committed)
	if err != nil || len(existing) == 0 {
		return block, &wire.Response{}, err
	}
	if step.OnExisting != wire.ImportStep_SKIP {
		return nil, exists(existing[0]), nil
	}
	var kept []byte
	for e, err := range rows.All(block) {
		if err != nil {
			return nil, nil, err
		}
		if _, skip := slices.BinarySearchFunc(existing, e.Key, bytes.Compare); !skip {
			kept = rows.Append(kept, e)
		}
	}
	return kept, &wire.Response{Skipped: uint64(len(existing))}, nil
}

// rowsIn returns the run of a block's rows that lie in s. A bad block must be caught here, because
// every replica would fail on it.
func rowsIn(block []byte, s span.Span, reserved span.Set) ([]byte, error) {
	var last []byte
	from, to := 0, 0
	for rest := block; len(rest) > 0; {
		e, after, err := rows.Cut(rest)
		if err != nil {
			return nil, err
		}
		if bytes.Compare(e.Key, last) <= 0 || e.Deleted {
			return nil, api.Errorf(api.Code_INVALID, "imported rows must be values, in key order, each key once")
		}
		if bytes.Compare(e.Key, s.End) >= 0 {
			break
		}
		last, rest, to = e.Key, after, len(block)-len(after)
		if bytes.Compare(e.Key, s.Start) < 0 {
			from = to
			continue
		}
		for len(reserved) > 0 && bytes.Compare(reserved[0].End, e.Key) <= 0 {
			reserved = reserved[1:]
		}
		if len(reserved) == 0 || !reserved[0].Contains(e.Key) {
			return nil, api.Errorf(api.Code_REFUSED, "the import did not reserve key %q", keys.Bare(e.Key))
		}
	}
	return block[from:to], nil
}

// promiseImport makes reads from now on wait for the outcome, and votes above all earlier ones (I2).
func (h *Holder) promiseImport(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	imp := h.state.Import(step.Import)
	switch {
	case imp == nil:
		return h.stepDone(c.Request, 0)
	case imp.Phase == command.Import_OPEN:
		return h.enterPhase(step.Import, command.Import_PROMISED, h.mark.Next(now))
	case imp.Phase == command.Import_COMMITTED:
		return h.stepDone(c.Request, imp.Timestamp)
	case imp.Phase == command.Import_FENCED:
		return outOfStep(step, imp)
	}
	// A prepared part's reads reach up to a commit timestamp that is not known yet.
	for _, s := range imp.Reserved() {
		if in := h.intents.PartIn(s); in != nil {
			return waitFor(Until(in.Gone()))
		}
	}
	return h.stepDone(c.Request, h.mark.Next(now))
}

func (h *Holder) commitImport(c *Call, _ hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	imp := h.state.Import(step.Import)
	if imp == nil || imp.Phase == command.Import_COMMITTED {
		return h.stepDone(c.Request, step.Timestamp)
	}
	if imp.Phase != command.Import_PROMISED || step.Timestamp < imp.Timestamp {
		return outOfStep(step, imp)
	}
	if v := h.adopt(step.Timestamp); v.stops() {
		return v
	}
	return h.enterPhase(step.Import, command.Import_COMMITTED, step.Timestamp)
}

// fenceImport refuses the import from now on. Its rows can never be seen, so the span is free (I1).
func (h *Holder) fenceImport(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch imp := h.state.Import(step.Import); imp.GetPhase() {
	case command.Import_FENCED:
		return h.stepDone(c.Request, 0)
	case command.Import_COMMITTED:
		return outOfStep(step, imp)
	default:
		return h.enterPhase(step.Import, command.Import_FENCED, h.mark.Next(now))
	}
}

// clearImport removes one page of a fenced import's rows, and stamps its spans in the same command,
// so that the next backup introduces them again (I1, B5).
func (h *Holder) clearImport(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	if v := h.admitted(c, func(*Call, hlc.Timestamp) verdict {
		imp := h.state.Import(step.Import)
		if imp != nil && imp.Phase != command.Import_FENCED {
			return outOfStep(step, imp)
		}
		r = h.begin(req, 0)
		reserved := imp.Reserved()
		if i := slices.IndexFunc(reserved, r.span.Overlaps); i >= 0 {
			r.span = r.span.Intersect(reserved[i])
			return h.turn()
		}
		return h.stepDone(req, 0)
	}); v.stops() {
		return c.conclude(v)
	}
	end, err := h.env.Engine.PageEnd(r.span, h.env.PageScanned)
	if err != nil {
		return h.finish(c, r, nil, err)
	}
	page := span.Span{Start: r.span.Start, End: end}
	return h.locked(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.log.exclusive != nil || h.version.Load() != r.version {
			return waitFor(again)
		}
		ts := h.mark.Next(now)
		return h.proposeBulk(c, &command.Command{
			Timestamp: ts, Fresh: true,
			Clear: &command.Clear{Import: step.Import, Span: wire.NewSpan(page)},
			State: h.state.WithImport(step.Import, func(imp *command.Import) { imp.Cleared = ts }),
		}, &wire.Response{Resume: resume(req, page, nil)})
	})
}
