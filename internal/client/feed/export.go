package feed

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

// A feed reads ahead in some ranges, and holds one page of each. A page may overrun by a value.
const (
	PageBytes    = 128 << 10
	defaultAhead = 128
)

var probeBusyKey = probe.New("feed_key_outgrew_page")

var errOtherRun = api.Errorf(api.Code_NOT_COVERED, "all nodes have been down since the feed's time was given, and their disks may have been put back: "+
	"start from a cursor, which a feed or a new scan gives, or take that risk with --unproven (in the clients and the API, unproven)")

// A page is what one export gave, or nothing if it shows only that the feed is getting on.
type page struct {
	// block is unpacked into versions only when the page's turn comes.
	block    []byte
	versions []rows.Entry
	reached  []*wire.Reached
	err      error
}

// export yields the period's versions among some keys, in key order and each key's oldest first.
func (f *reader) export(ctx context.Context, keys span.Set) iter.Seq2[page, error] {
	return func(yield func(page, error) bool) {
		var workers sync.WaitGroup
		defer workers.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		ahead := make(chan chan page, cmp.Or(f.Ahead, defaultAhead))
		var failure error
		workers.Go(func() {
			defer close(ahead)
			failure = f.eachRange(ctx, keys, func(piece span.Span) bool {
				pages := make(chan page)
				if !send(ctx, ahead, pages) {
					return false
				}
				workers.Go(func() {
					defer close(pages)
					if err := f.exportPiece(ctx, piece, func(p page) bool { return send(ctx, pages, p) }); err != nil {
						send(ctx, pages, page{err: err})
					}
				})
				return true
			})
		})
		for pages := range ahead {
			for p := range pages {
				if p.err == nil {
					p.versions, p.err = oldestFirst(p.block, f.Part)
				}
				if !yield(p, p.err) || p.err != nil {
					return
				}
			}
			// A worker that was cancelled may have dropped a page, and nothing may follow a gap.
			if ctx.Err() != nil {
				break
			}
		}
		if ctx.Err() != nil {
			yield(page{}, route.Ended(ctx, api.AsError(ctx.Err())))
		} else if failure != nil {
			yield(page{}, failure)
		}
	}
}

func send[T any](ctx context.Context, to chan<- T, value T) bool {
	select {
	case to <- value:
		return true
	case <-ctx.Done():
		return false
	}
}

// eachRange cuts keys where ranges are thought to end.
func (f *reader) eachRange(ctx context.Context, keys span.Set, visit func(span.Span) bool) error {
	for _, rest := range keys {
		for !rest.Empty() {
			bounded, cancel := f.bounded(ctx)
			route, err := f.router.Locate(bounded, rest.Start, false)
			cancel()
			if err != nil && !f.Follow {
				return err
			}
			piece := rest // Its export finds the way by itself, or fails.
			if err == nil {
				piece = rest.Intersect(span.Span{Start: rest.Start, End: route.Range.End})
			}
			if !visit(piece) {
				return nil
			}
			rest.Start = piece.End
		}
	}
	return nil
}

// exportPiece follows resume keys through a span, however many ranges it has become.
func (f *reader) exportPiece(ctx context.Context, rest span.Span, give func(page) bool) error {
	for first := true; !rest.Empty(); first = false {
		resp, err := f.exportPage(ctx, rest, f.givenUpTo(rest.Start), f.at.Until, f.givenUpTo(rest.Start) != f.at.Since)
		switch {
		case err != nil:
			return err
		case first && f.Ahead != 0 && len(resp.Block) > PageBytes+PageBytes/4:
			// It is read again once the feed has come this far.
			if !give(page{}) {
				return nil
			}
		case resp.ResumeBelow != 0:
			if before, _ := cutKey(resp.Block, resp.Resume); !give(page{block: before, reached: resp.Reached}) {
				return nil
			}
			if more, err := f.exportKey(ctx, resp.Resume, give); !more {
				return err
			}
			rest.Start = span.Next(resp.Resume)
		default:
			if !give(page{block: resp.Block, reached: resp.Reached}) || len(resp.Resume) == 0 {
				return nil
			}
			rest.Start = resp.Resume
		}
	}
	return nil
}

// givenUpTo returns the time after which a key's versions are wanted. Only the key of the feed's cursor has its own, and is a piece by itself.
func (f *reader) givenUpTo(key []byte) hlc.Timestamp {
	if bytes.Equal(key, f.at.Key) {
		return f.at.At
	}
	return f.at.Since
}

// exportKey gives the versions of a key that outgrow a page. An export starts with the newest, so it cuts the
// period until each part fits, and reads those again from the oldest.
func (f *reader) exportKey(ctx context.Context, key []byte, give func(page) bool) (more bool, err error) {
	probeBusyKey.Hit()
	since, ends := f.givenUpTo(key), []hlc.Timestamp{f.at.Until}
	for len(ends) > 0 {
		until := ends[len(ends)-1]
		resp, err := f.exportPage(ctx, span.Key(key), since, until, true)
		if err != nil {
			return false, err
		}
		switch _, oldest := cutKey(resp.Block, key); {
		case resp.ResumeBelow != 0 && oldest == 0:
			return false, api.Errorf(api.Code_INTERNAL, "an export stopped among the versions of %q, and gave none", key)
		case resp.ResumeBelow != 0 && oldest > since+1:
			ends = append(ends, oldest-1)
			if !give(page{}) {
				return false, nil
			}
		case !give(page{block: resp.Block, reached: resp.Reached}):
			return false, nil
		default:
			since, ends = until, ends[:len(ends)-1]
		}
	}
	return true, nil
}

func (f *reader) exportPage(ctx context.Context, s span.Span, since, until hlc.Timestamp, withinPeriod bool) (*wire.Response, error) {
	export := &wire.Export{
		Start: since, End: until, ChangesOnly: true, Authors: true, MaxBytes: PageBytes, WithinPeriod: withinPeriod, ChosenEnd: f.Until != 0 && !f.present,
	}
	req := &wire.Request{Key: s.Start, End: s.End, Export: export}
	if since != f.Since {
		return f.do(ctx, req)
	}
	if export.BareStart, export.Unproven = true, f.Unproven; !f.Unproven {
		req.Run, export.Unnamed = uint64(f.sinceRun), f.sinceRun == 0 && !f.Relative
	}
	resp, err := f.do(ctx, req)
	if api.HasCode(err, api.Code_CONFLICT) {
		err = errOtherRun
	}
	return resp, err
}

// cutKey returns a block without its last key, and that key's oldest timestamp in it. Damage stays in the block.
func cutKey(block, key []byte) (before []byte, oldest hlc.Timestamp) {
	before = block
	for rest := block; len(rest) > 0; {
		e, after, err := rows.Cut(rest)
		if err != nil {
			return block, 0
		}
		if bytes.Equal(e.Key, key) {
			before, oldest = block[:min(len(before), len(block)-len(rest))], e.Timestamp
		}
		rest = after
	}
	return before, oldest
}

// oldestFirst unpacks a part's keys from a block, and turns each key's versions round. An ingest that was sent again can leave an
// import's row twice.
func oldestFirst(block []byte, part rows.Part) (versions []rows.Entry, err error) {
	for e, err := range rows.All(block) {
		if err != nil {
			return nil, err
		}
		if part.Has(e.Key) {
			versions = append(versions, e)
		}
	}
	for rest := versions; len(rest) > 0; {
		n := 1
		for n < len(rest) && bytes.Equal(rest[n].Key, rest[0].Key) {
			n++
		}
		slices.Reverse(rest[:n])
		rest = rest[n:]
	}
	return slices.CompactFunc(versions, func(a, b rows.Entry) bool { return a.Timestamp == b.Timestamp && bytes.Equal(a.Key, b.Key) }), nil
}
