package backup

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// ranges sends a request to the holder of its key.
type ranges interface {
	Do(context.Context, *wire.Request) (*wire.Response, error)
}

// exportSpans copies spans to objects. It gives tiles only once the last object is stored. It calls packed
// before that, as soon as it needs no more memory.
func exportSpans(ctx context.Context, from ranges, to blob.Store, limits Limits, req *wire.ExportSpansRequest, packed func()) (*wire.ExportSpansResponse, error) {
	w := pack.NewWriter(to, req.Prefix, limits.Pack)
	defer w.Discard()
	resp := &wire.ExportSpansResponse{Prefix: req.Prefix, Imports: map[uint64]hlc.Timestamp{}}
	room := int(req.InlineBytes)
	var state *chain.StateSum
	if req.Fingerprint {
		state = &chain.StateSum{}
	}
	for _, s := range req.Spans {
		c := cursor{rest: s.Span.Span(), introduce: s.Introduce, page: &wire.Export{
			Start: req.Start, End: req.End, Witnessed: true, Authors: req.Authors, MaxBytes: uint32(limits.pageBytes()), MaxScanned: uint32(limits.pageScanned()),
		}}
		out := &spill{w: w, room: room, imports: resp.Imports, state: state, bare: req.BareOutcomes}
		if err := c.copy(ctx, from, out); err != nil {
			return nil, fmt.Errorf("exporting %s: %w", chain.Describe(span.Set{s.Span.Span()}), blameClocks(err, req.Start))
		}
		refs, err := w.EndRun(ctx)
		if err != nil {
			return nil, err
		}
		room -= len(out.inline)
		resp.Tiles = append(resp.Tiles, &wire.ExportTile{Span: s.Span, Introduced: chainpb.Spans(c.introduced), Refs: refs, Inline: out.inline})
	}
	if state != nil {
		resp.Fingerprint = chainpb.NewFingerprint(state.Sum)
	}
	err := w.Finish(ctx)
	if err != nil {
		return nil, err
	}
	packed()
	if resp.Bytes, err = w.Close(ctx); err != nil {
		return nil, err
	}
	return resp, nil
}

// blameClocks keeps a time that lies ahead of a holder's clock from passing for history that is gone.
func blameClocks(err error, start hlc.Timestamp) error {
	if e := api.AsError(err); e.Code == api.Code_NOT_COVERED && len(e.Windows) > 0 && e.Windows[0].Start <= start {
		return api.Errorf(api.Code_UNAVAILABLE, "the nodes' clocks disagree: %v", err)
	}
	return err
}

// spill keeps a span's versions inline while they fit, and gives them all to a writer once they do not.
type spill struct {
	w      *pack.Writer
	room   int
	inline []byte
	// imports gets those that the versions come from.
	imports map[uint64]hlc.Timestamp
	// state may be nil.
	state *chain.StateSum
	// bare is the request's BareOutcomes.
	bare bool
}

func (s *spill) add(ctx context.Context, e *rows.Entry, packed []byte, hash fingerprint.Sum) error {
	if s.room <= 0 {
		return s.w.AddPacked(ctx, e, packed, hash)
	}
	s.inline = append(s.inline, packed...)
	if len(s.inline) <= s.room {
		return nil
	}
	block := s.inline
	s.inline, s.room = nil, 0
	return addBlock(ctx, s.w, block)
}

// addPage uses up a page.
func (s *spill) addPage(ctx context.Context, page []byte, covered span.Span) (err error) {
	if s.bare && keys.Txns.Contains(covered.Start) { // No range has both outcomes and users' keys.
		if page, err = bareOutcomes(page); err != nil {
			return err
		}
	}
	defer rows.Recycle(page)
	var noted uint64
	for e := new(rows.Entry); len(page) > 0; {
		rest, err := e.Cut(page)
		if err != nil {
			return err
		}
		if !covered.Contains(e.Key) {
			return api.Errorf(api.Code_INTERNAL, "a page for %v holds the key %q", covered, e.Key)
		}
		if e.Import != 0 && e.Import != noted {
			s.imports[e.Import], noted = e.Timestamp, e.Import
		}
		var hash fingerprint.Sum
		if s.state != nil {
			hash = s.state.Add(e)
		}
		if err := s.add(ctx, e, page[:len(page)-len(rest)], hash); err != nil {
			return err
		}
		page = rest
	}
	return nil
}

func addBlock(ctx context.Context, w *pack.Writer, block []byte) error {
	for e, err := range rows.All(block) {
		if err == nil {
			err = w.Add(ctx, e)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// cursor is the position of one span's export (B2).
type cursor struct {
	page      *wire.Export // the fields that all pages share
	introduce bool

	rest span.Span
	// If below is not zero, the first key of rest goes on with its versions below it, and midIntroduced
	// says whether that key began as an introduction.
	below         hlc.Timestamp
	midIntroduced bool
	introduced    span.Set
}

// copy reads each page while it packs the one before.
func (c *cursor) copy(ctx context.Context, from ranges, out *spill) error {
	resp, err := from.Do(ctx, c.request())
	for err == nil {
		page := resp.Block
		covered, failure := c.advance(resp)
		if failure != nil {
			return failure
		}
		if c.rest.Empty() {
			return out.addPage(ctx, page, covered)
		}
		var next panics.Group
		next.Go(func() (err error) {
			resp, err = from.Do(ctx, c.request())
			return err
		})
		failure = out.addPage(ctx, page, covered)
		err = cmp.Or(failure, next.Wait())
	}
	return err
}

func (c *cursor) request() *wire.Request {
	page := c.page.CloneVT()
	page.Introduce, page.Below = c.introduce || c.midIntroduced, c.below
	return &wire.Request{Key: c.rest.Start, End: c.rest.End, Export: page}
}

// advance moves past a page, and returns the keys that it covers, in whole or in part. Only the lack of
// a resume key ends the span: an empty page does not.
func (c *cursor) advance(resp *wire.Response) (span.Span, error) {
	if resp.Diverged {
		return span.Span{}, errUnwitnessed()
	}
	next := c.rest.End
	if len(resp.Resume) > 0 {
		next = resp.Resume
	}
	covered, midKey := span.Span{Start: c.rest.Start, End: next}, resp.ResumeBelow != 0
	if midKey {
		covered.End = span.Next(next)
	}
	stuck := midKey && c.below != 0 && bytes.Equal(next, c.rest.Start) && resp.ResumeBelow >= c.below
	if stuck || covered.Empty() || !c.rest.Covers(covered) {
		return covered, api.Errorf(api.Code_INTERNAL, "the export of %v was told to go on at %q below %d", c.rest, resp.Resume, resp.ResumeBelow)
	}
	if resp.Introduced {
		c.noteIntroduced(covered)
	}
	c.rest.Start, c.below, c.midIntroduced = next, resp.ResumeBelow, midKey && resp.Introduced
	return covered, nil
}

// noteIntroduced joins pages that touch, so that what is kept does not grow with their number.
func (c *cursor) noteIntroduced(s span.Span) {
	if last := len(c.introduced) - 1; last >= 0 && bytes.Compare(s.Start, c.introduced[last].End) <= 0 {
		c.introduced[last].End = s.End
	} else {
		c.introduced = append(c.introduced, s)
	}
}
