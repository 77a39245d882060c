package ingest

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// rangesAtOnce is how many ranges are asked at the same time.
	rangesAtOnce = 256
	// pacedPerStore requests in flight for each store let the throttle set a step's pace, and not the time that a commit takes.
	pacedPerStore = 8
	// patience is how long one range may keep an outcome from reaching the ranges after it.
	patience = 2 * time.Second
)

// The throttle's unit is a byte that is ingested among live rows. A request and a row cost at least so many, and
// no more to clear, so that an abort is no slower than its import. Rows that fill an empty span go as files, and
// are cleared in runs, which is so many times cheaper. So is counting rows, which one replica only reads.
const (
	requestCost  = 16 << 10
	rowCost      = 64
	fileDiscount = 8
)

func price(rowBytes int, rows uint64, amongLive bool) int {
	cost := max(rowBytes, rowCost*int(rows))
	if !amongLive {
		cost /= fileDiscount
	}
	return requestCost + cost
}

// pagePrice is that of one range's answer to a step that brings no rows.
func pagePrice(step wire.ImportStep_Step, resp *wire.Response) int {
	return price(0, resp.Skipped, resp.AmongLive && step != wire.ImportStep_COUNT)
}

// tally is what the ranges answered to a step.
type tally struct {
	// vote is the highest of their timestamps.
	vote    hlc.Timestamp
	skipped uint64
}

// everywhere takes the span through one step.
func (p *Protocol) everywhere(ctx context.Context, s span.Span, step *wire.ImportStep) (tally, error) {
	return p.tour(ctx, s, step, p.router.RangesAtOnce(), nil)
}

// gradually is everywhere for a step that no request waits for. It spends the rate of all stores, since they
// share the work.
func (p *Protocol) gradually(ctx context.Context, s span.Span, step *wire.ImportStep) (tally, error) {
	if !p.Throttle.Busy() {
		return p.everywhere(ctx, s, step)
	}
	step.Paced = true
	stores := max(len(p.router.Stores()), 1)
	perStore := pacedPerStore
	if p.Exhausted != nil && p.Exhausted() {
		perStore = 1
	}
	return p.tour(ctx, s, step, min(perStore*stores, p.router.RangesAtOnce()), func(resp *wire.Response) {
		p.Throttle.Pay(ctx, pagePrice(step.Step, resp)/stores)
	})
}

func (p *Protocol) tour(ctx context.Context, s span.Span, step *wire.ImportStep, parallel int, answered func(*wire.Response)) (sum tally, err error) {
	if s.Empty() {
		return sum, nil
	}
	err = p.router.EachAtRandom(ctx, s, parallel, func(s span.Span) *wire.Request {
		return &wire.Request{Key: s.Start, End: s.End, ImportStep: step}
	}, func(_ span.Span, resp *wire.Response) error {
		if err := existsIn(resp); err != nil {
			return err
		}
		sum.vote, sum.skipped = max(sum.vote, resp.Timestamp), sum.skipped+resp.Skipped
		retry.WatcherOf(ctx).Moved()
		if answered != nil {
			answered(resp)
		}
		if step.Step == wire.ImportStep_CLEAR && resp.AmongLive && p.Exhausted != nil && p.Exhausted() {
			pace.Sleep(ctx, exhaustedPause/time.Duration(max(len(p.router.Stores())/replicas, 1)))
		}
		return nil
	})
	return sum, err
}

// Among live rows, clearing first takes room: each row gets an erasure, and both stay until the engine has rewritten their tables.
// So a node whose disk is nearly exhausted gets about one page in each exhaustedPause, which the rewrites keep up with.
const exhaustedPause, replicas = 50 * time.Millisecond, 3

// announce is everywhere for a step that reads may be waiting for. Ranges that fail or are slow are
// put off until all others have been told.
func (p *Protocol) announce(ctx context.Context, s span.Span, step *wire.ImportStep) error {
	if s.Empty() {
		return nil
	}
	var (
		group panics.Group
		mu    sync.Mutex
		told  []span.Span
	)
	group.SetLimit(p.router.RangesAtOnce())
	for r, err := range p.router.Ranges(ctx, s) {
		if err != nil {
			break
		}
		piece := s.Intersect(r.Range.Span())
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			if _, err := p.everywhere(ctx, piece, step); err != nil {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			told = append(told, piece)
			return nil
		})
	}
	_ = group.Wait() // What failed is missing from told.

	var rest panics.Group
	rest.SetLimit(p.router.RangesAtOnce())
	for _, gap := range span.NewSet(told...).Gaps(s) {
		rest.Go(func() error {
			_, err := p.everywhere(ctx, gap, step)
			return err
		})
	}
	return rest.Wait()
}
