package holder

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	stepFenced = probe.New("import_step_met_fence")
	beganLate  = probe.New("import_began_after_one_was_forgotten")
)

// importer serves the steps of imports.
type importer struct {
	*core
	// searched is, by import, how far a sweep has got within a key. It needs mu.
	searched map[uint64]mvcc.Searched
}

func (h *importer) importStep(c *Call) Wait {
	req := c.Request
	if req.ImportStep.Import == 0 || len(req.End) == 0 {
		return c.fail(api.Errorf(api.Code_INVALID, "an import step needs an import and a span"))
	}
	switch req.ImportStep.Step {
	case wire.ImportStep_BEGIN:
		return h.beginImport(c)
	case wire.ImportStep_INGEST:
		return h.ingest(c)
	case wire.ImportStep_DELETE:
		return h.stageDeletions(c)
	case wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE:
		return h.reconcile(c)
	case wire.ImportStep_COMMIT:
		return h.commitIfWhole(c)
	case wire.ImportStep_FENCE:
		return h.locked(c, h.fenceImport)
	case wire.ImportStep_INQUIRE:
		return h.locked(c, h.inquire)
	case wire.ImportStep_COUNT, wire.ImportStep_CLEAR:
		return h.sweep(c)
	default:
		return h.standbyStep(c)
	}
}

// breaksFor returns nil for a step that should go at full speed.
func breaksFor(step *wire.ImportStep) *pace.Breaks {
	if step.Paced {
		return new(pace.Breaks)
	}
	return nil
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

// stepDone answers a step that has nothing more to do in this range. A range that knows nothing of the import
// says so through the log, since a holder that has been replaced unawares would know nothing either.
func (h *importer) stepDone(c *Call, ts hlc.Timestamp) verdict {
	response := &wire.Response{Timestamp: ts, Resume: resume(c.Request, h.state.Range.Span(), nil)}
	if h.state.Import(c.Request.ImportStep.Import) == nil {
		return h.confirm(c, response)
	}
	return respond(response)
}

// openImport adds s to the keys that the range knows an import to cover.
func (h *importer) openImport(step *wire.ImportStep, s span.Span, now hlc.Timestamp) verdict {
	if forgotten := h.state.ImportsForgotten; forgotten != 0 && step.StatusTime <= forgotten && h.state.Import(step.Import) == nil {
		beganLate.Hit()
		return refuse(api.Errorf(api.Code_CONFLICT, "job %d may have been decided since it asked to begin", step.Import))
	}
	if other := h.state.Undecided(s.Start, s.End, func(other *command.Import) bool {
		return other.Id != step.Import && (other.Excludes() || step.OnExisting.Excludes())
	}); other != nil {
		return refuse(api.Errorf(api.Code_SPAN_BUSY,
			"job %d is loading keys from %q on, and a restore or a replacement shares its keys with no other job: wait for that one, or cancel it", other.Id, keys.Bare(s.Start)))
	}
	if h.state.SizeVT()+len(s.Start)+len(s.End) > command.MaxStateBytes {
		return refuse(api.Errorf(api.Code_REFUSED, "range %d remembers %d imports, and has no room for another until the oldest have left the history: "+
			"split the range, or make fewer and larger imports", h.state.Range.Id, len(h.state.Imports)))
	}
	ts := h.highWater.Next(now)
	return h.change(&command.Command{Timestamp: ts, State: h.state.WithImport(step.Import, func(imp *command.Import) {
		imp.Cover(s)
		if imp.Opened == 0 {
			imp.OnExisting, imp.AsOf, imp.UnchangedSince = step.OnExisting, step.Timestamp, step.UnchangedSince
			imp.KeepsOutcomes, imp.SharedFrom = step.KeepsOutcomes, step.SharedFrom
			if h.env.Has == nil || h.env.Has(protocol.BusyLookups) {
				imp.Fills = step.Fills.CloneVT()
			}
			imp.Enter(command.Import_OPEN, ts)
		}
	})})
}

func (h *importer) beginImport(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) verdict {
		r = h.begin(req, h.highWater.Present(now))
		imp := h.state.Import(step.Import)
		open, covered := imp.GetPhase() == command.Import_OPEN, len(imp.Covered().Gaps(r.span)) == 0
		switch {
		case imp.GetPhase() == command.Import_FENCED || !open && !covered:
			return outOfStep(step, imp)
		case !covered:
			if v := h.mayGrow(imp, r.span); v.stops() {
				return v
			}
			if v := h.closeTime(req, now); v.stops() {
				return v
			}
			return h.unlessStopped(c, func() verdict { return h.openImport(step, r.span, now) })
		case !open || !imp.Reserves():
			return h.stepDone(c, 0)
		}
		// No new write gets into the span now. Once the prepared ones are in, its rows stand still.
		if in := h.txns.Intents.Writer(r.span.Start, r.span.End, hlc.Max); in != nil {
			return await(in.Gone())
		}
		return verdict{}
	}); v.stops() {
		return c.conclude(v)
	}
	page, err := h.env.Engine.Scan(r.span, mvcc.ScanOptions{
		At: hlc.Max, Limit: 1, MaxBytes: h.env.PageBytes, MaxScanned: h.env.PageScanned, Outcomes: r.state.Committed,
	})
	if len(page.Rows) > 0 {
		return h.finish(c, r, exists(rows.Entry{Key: page.Rows[0].Key}), err)
	}
	return h.finish(c, r, &wire.Response{Resume: resume(req, r.span, page.Resume)}, err)
}

// exists answers a step that cannot go on because the key of one of the import's rows has a live row.
func exists(row rows.Entry) *wire.Response {
	return &wire.Response{Rows: []*wire.Row{{Key: row.Key}}, Origin: row.Origin()}
}

// ingest adds hidden rows. They all go to the import's one position, so a block that is sent again adds
// nothing, and no write has to be held up.
func (h *importer) ingest(c *Call) Wait {
	req, step := c.Request, c.Request.ImportStep
	var r reading
	onlyDeletes := !step.Sheets && rows.OnlyDeletions(step.Block)
	ready := func(*Call, hlc.Timestamp) verdict {
		imp := h.state.Import(step.Import)
		if imp == nil || imp.Phase != command.Import_OPEN {
			return outOfStep(step, imp)
		}
		if err := h.checkDisks(); err != nil && !onlyDeletes {
			return refuse(err)
		}
		r = h.begin(req, imp.Opened)
		if v := h.drained(imp); v.stops() {
			return v
		}
		return h.log.awaitExclusive()
	}
	if v := h.admitted(c, ready); v.stops() {
		return c.conclude(v)
	}
	if step.Sheets {
		return h.ingestSheets(c, r, ready)
	}
	checked := r
	// Deletions are taken by a disk that may have no room for a table.
	separate := !onlyDeletes && (h.env.Has == nil || h.env.Has(protocol.SeparateRuns))
	block, response, err := h.share(req, checked, separate)
	if err == nil {
		err = h.checkUnchanged(checked, step.Import, block)
	}
	if err != nil {
		return h.finish(c, checked, response, err)
	}
	given, shared := block, response
	// A key counts as existing only if it is still there once no earlier transaction has a write for it pending.
	for last := []byte(nil); ; last = response.Rows[0].Key {
		block, response, err = h.applyRule(step.Import, checked.state, given, shared)
		if len(response.GetRows()) == 0 || bytes.Equal(response.Rows[0].Key, last) {
			break
		}
		if v := h.awaitDeletion(c, response.Rows[0].Key); v.stops() {
			return c.conclude(v)
		}
	}
	if err != nil || len(block) == 0 {
		return h.finish(c, checked, response, err)
	}
	if err := h.env.takeRoom(checked.state.Range, len(block), true); err != nil {
		return c.fail(err)
	}
	pack := h.pack
	if least, _ := h.env.Engine.SeparateBytes(); separate && response.AmongLive && len(block) >= least {
		pack = h.packSeparate
	}
	cmd, err := pack(step.Import, checked, block)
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
		if response.AmongLive {
			return h.proposeBulk(c, cmd, response)
		}
		// No transaction is likely to wait behind it, and nothing else is made from its rows until a later phase.
		if v := h.log.room(); v.stops() {
			return v
		}
		return h.propose(&proposal{command: cmd, call: c, response: response})
	})
}

// awaitDeletion waits for any part that deletes a key and came before the call, since its commit may have been acknowledged.
func (h *importer) awaitDeletion(c *Call, key []byte) verdict {
	deletes := func(w *command.Version) bool { return w.Deleted && bytes.Equal(w.Key, key) }
	return h.admitted(c, func(*Call, hlc.Timestamp) verdict {
		in := h.txns.Intents.Find(func(in *txn.Intent) bool {
			return in.Came <= c.Began && slices.ContainsFunc(in.Part.GetWrites(), deletes)
		})
		if in != nil {
			return await(in.Gone())
		}
		return verdict{}
	})
}

// pack makes a large block into a file, which replicas only have to write down.
func (h *importer) pack(id uint64, r reading, block []byte) (cmd *command.Command, err error) {
	if len(block) < 2*h.env.Engine.SmallBytes() {
		return &command.Command{Timestamp: r.at, Ingest: command.NewIngest(id, r.span, block)}, nil
	}
	cmd = &command.Command{Timestamp: r.at, Ingest: &command.Ingest{Import: id, Span: wire.NewSpan(r.span)}}
	cmd.Table, err = h.env.Engine.Table(block, r.at, id)
	return cmd, err
}

// packSeparate is pack for a block among live rows, whose file goes to a run of the import's own.
func (h *importer) packSeparate(id uint64, r reading, block []byte) (cmd *command.Command, err error) {
	cmd = &command.Command{Timestamp: r.at, Ingest: &command.Ingest{Import: id, Span: wire.NewSpan(r.span), Separate: true}}
	cmd.Table, err = h.env.Engine.SeparateTable(block, r.at, id)
	return cmd, err
}

// share returns the rows of an INGEST step that this range takes now, and the response that says so. Among live
// rows it takes only a few, so that transactions get their turns in between.
func (h *importer) share(req *wire.Request, r reading, separate bool) (block []byte, _ *wire.Response, err error) {
	if block, err = rowsIn(req.ImportStep.Block, r.span, r.state.Import(req.ImportStep.Import).Covered()); err != nil {
		return nil, nil, err
	}
	const farEnough = 1000
	var next []byte
	live, err := h.env.Engine.Scan(r.span, mvcc.ScanOptions{At: hlc.Max, Limit: 1, MaxScanned: farEnough, Outcomes: r.state.Committed})
	if len(live.Rows) > 0 {
		most := h.env.Engine.SmallBytes()
		if separate {
			_, most = h.env.Engine.SeparateBytes()
		}
		block, next, err = rows.Head(block, most)
	}
	return block, &wire.Response{AmongLive: len(live.Rows) > 0, Resume: resume(req, r.span, bytes.Clone(next))}, err
}

// applyRule returns a block as it is to be stored, and a response that also says what the import's rule made of it.
// A row that is skipped lies dormant, in case its key is deleted before the commit.
func (h *importer) applyRule(id uint64, state *command.State, block []byte, response *wire.Response) ([]byte, *wire.Response, error) {
	imp := state.Import(id)
	if imp.OnExisting == wire.ImportStep_REPLACE || imp.Excludes() {
		return block, response, nil
	}
	existing, err := h.env.Engine.Existing(block, state.Committed)
	if err != nil || len(existing) == 0 {
		return block, response, err
	}
	tagged := make([]byte, 0, len(block))
	for e, err := range rows.All(block) {
		if err != nil {
			return nil, nil, err
		}
		if _, live := slices.BinarySearchFunc(existing, e.Key, bytes.Compare); live && !e.Deletes() {
			if imp.OnExisting != wire.ImportStep_SKIP {
				return nil, exists(e), nil
			}
			e = e.WithDormant(true)
			response.Skipped++
		}
		tagged = rows.Append(tagged, e)
	}
	return tagged, response, nil
}

// rowsIn returns the run of a block's rows that lie in s. A bad block must be caught here, because
// every replica would fail on it.
func rowsIn(block []byte, s span.Span, covered span.Set) ([]byte, error) {
	// The keys between last and plainUntil lie both in s and in covered.
	var last, plainUntil []byte
	from, to := 0, 0
	for rest, e := block, new(rows.Entry); len(rest) > 0; {
		after, err := e.Cut(rest)
		if err == nil {
			err = command.CheckRow(e.Key, e.Value)
		}
		if err != nil {
			return nil, err
		}
		if bytes.Compare(e.Key, last) <= 0 || e.Deleted != e.Deletes() || e.Timestamp != 0 {
			return nil, api.Errorf(api.Code_INVALID, "imported rows must be values or deletions with no timestamp, in key order, each key once")
		}
		plain := bytes.Compare(e.Key, plainUntil) < 0
		if !plain && bytes.Compare(e.Key, s.End) >= 0 {
			break
		}
		last, rest, to = e.Key, after, len(block)-len(after)
		if plain {
			continue
		}
		if bytes.Compare(e.Key, s.Start) < 0 {
			from = to
			continue
		}
		for len(covered) > 0 && bytes.Compare(covered[0].End, e.Key) <= 0 {
			covered = covered[1:]
		}
		if len(covered) == 0 || !covered[0].Contains(e.Key) {
			return nil, api.Errorf(api.Code_REFUSED, "key %q lies outside the import's span", keys.Bare(e.Key))
		}
		plainUntil = s.Intersect(covered[0]).End
	}
	return block[from:to], nil
}

func (h *importer) commitImport(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	imp := h.state.Import(step.Import)
	if imp == nil || imp.Phase == command.Import_COMMITTED {
		return h.stepDone(c, step.Timestamp)
	}
	if imp.Phase != command.Import_PROMISED || step.Timestamp < imp.Timestamp {
		return outOfStep(step, imp)
	}
	if v := h.adopt(step.Timestamp); v.stops() {
		return v
	}
	learnt := max(h.highWater.Next(now), step.Timestamp)
	state := h.state.WithImport(step.Import, func(imp *command.Import) {
		imp.Enter(command.Import_COMMITTED, step.Timestamp)
		imp.Learnt, imp.Decided = learnt, step.StatusTime
	})
	if imp.SharedFrom != 0 {
		for _, s := range imp.Spans {
			state.Share(&command.Shared{Span: s.CloneVT(), From: imp.SharedFrom, Taken: step.Timestamp})
		}
	}
	return h.change(&command.Command{Timestamp: learnt, State: state})
}

// fenceImport refuses the import from now on. Its rows can never be seen, so nothing waits for it (I1).
func (h *importer) fenceImport(c *Call, now hlc.Timestamp) verdict {
	step := c.Request.ImportStep
	switch imp := h.state.Import(step.Import); imp.GetPhase() {
	case command.Import_FENCED:
		return h.stepDone(c, 0)
	case command.Import_COMMITTED:
		return outOfStep(step, imp)
	default:
		ts := h.highWater.Next(now)
		return h.change(&command.Command{Timestamp: ts, State: h.state.WithImport(step.Import, func(imp *command.Import) {
			imp.Enter(command.Import_FENCED, ts)
			imp.Decided = step.StatusTime
		})})
	}
}
