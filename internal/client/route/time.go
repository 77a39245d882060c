package route

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
)

const (
	// Now asks every range unless there are more than maxObserved, and starts to wait out the clocks
	// as well if that takes longer than observeAlone.
	maxObserved     = 4096
	observeParallel = 128
	observersAtOnce = 16
	observeAlone    = 50 * time.Millisecond
	// Waiting out the clocks takes longer than longestSettling only if they have been set back.
	longestSettling = 3 * time.Second
)

var errManyRanges = errors.New("too many ranges to ask each")

// Time estimates the cluster's time without asking anyone, whatever this machine's clock says.
func (r *Router) Time() hlc.Timestamp {
	if r.node != nil {
		return r.node.Clock.Trusted()
	}
	return hlc.Timestamp(r.clockOffset.Load() + int64(time.Since(r.started)))
}

// Steady is the node's [hlc.Clock.Steady]. A client has none, and finds nothing old.
func (r *Router) Steady(age time.Duration) hlc.Timestamp {
	if r.node == nil {
		return 0
	}
	return r.node.Clock.Steady(age)
}

// SteadyFor is the same for [hlc.Clock.SteadyFor].
func (r *Router) SteadyFor(age time.Duration, set hlc.Timestamp) hlc.Timestamp {
	if r.node == nil {
		return 0
	}
	return r.node.Clock.SteadyFor(age, set)
}

func (r *Router) offsetOf(clock hlc.Timestamp) int64 {
	return int64(clock) - int64(time.Since(r.started))
}

// Now returns a timestamp at or above every commit to users' keys that was acknowledged before the
// call (T2), and at which every range can be read.
func (r *Router) Now(ctx context.Context) (hlc.Timestamp, error) {
	if r.nodeList != nil && r.nodeList.limited { // A limited caller may not ask every range.
		return r.settled(ctx)
	}
	if r.manyRanges.Load() {
		return r.settledOrObserved(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	observed := make(chan hlc.Timestamp, 1) // gets zero on failure
	started := r.tasks.Go(func(context.Context) {
		now := r.observe(ctx, maxObserved)
		observed <- now
		if now != 0 {
			cancel()
		}
	})
	if !started {
		return 0, errClosed
	}
	select {
	case now := <-observed:
		if now != 0 {
			return now, nil
		}
		return r.settledOrObserved(ctx)
	case <-time.After(observeAlone):
	}
	now, err := r.settled(ctx)
	if err == nil {
		return now, nil
	}
	cancel()
	if now = <-observed; now != 0 {
		return now, nil
	}
	return 0, err
}

// Ago returns the cluster's time of so long ago. Jumps of its clocks count for no time (T4).
func (r *Router) Ago(ctx context.Context, age time.Duration) (hlc.Timestamp, error) {
	now, err := r.Now(ctx)
	if err != nil {
		return 0, err
	}
	return whileUnavailable(ctx, r, func(tries int) (hlc.Timestamp, error) {
		var jumps hlc.Jumps
		err := r.askAny(ctx, tries, func(ctx context.Context, client wire.RoutingClient) error {
			list, err := client.Nodes(ctx, &wire.NodesRequest{})
			for _, j := range list.GetJumps() {
				jumps.Add(hlc.Jump{From: j.From, To: j.To})
			}
			return err
		})
		return jumps.Before(now, age), err
	})
}

// settledOrObserved asks every range, however many, only if the clocks cannot be waited out.
func (r *Router) settledOrObserved(ctx context.Context) (hlc.Timestamp, error) {
	brief, cancel := context.WithTimeout(ctx, longestSettling)
	defer cancel()
	now, err := r.settled(brief)
	if err == nil || brief.Err() == nil || ctx.Err() != nil {
		return now, err
	}
	if now = r.observe(ctx, math.MaxInt); now != 0 {
		return now, nil
	}
	return r.settled(ctx)
}

// observe asks every range that can decide a user's transaction, if those are few enough. It returns zero if it fails.
func (r *Router) observe(ctx context.Context, most int) hlc.Timestamp {
	leave, err := r.observers.Take(ctx)
	if err != nil {
		return 0
	}
	defer leave()
	var count int
	lowest, highest := hlc.Max, hlc.Timestamp(0)
	t := walk{router: r, mutex: make(chan struct{}, 1)}
	t.build = func(span.Span) *wire.Request { return &wire.Request{Observe: &wire.Observe{}} }
	t.got = func(_ span.Span, resp *wire.Response) error {
		lowest, highest = min(lowest, resp.Timestamp), max(highest, resp.Timestamp)
		count++
		if count > most {
			r.manyRanges.Store(true)
			return errManyRanges
		}
		return nil
	}
	if t.spread(ctx, span.Span{Start: keys.Txns.Start, End: keys.Users.End}, observeParallel, r.Ranges) != nil {
		return 0
	}
	// A holder refuses reads that are too far ahead of its clock, so let the slowest one catch up.
	if lag := time.Duration(highest-lowest) - hlc.MaxOffset/2; lag > 0 && !pace.Sleep(ctx, min(lag, hlc.MaxOffset)) {
		return 0
	}
	return highest
}

// settled has a node wait out the bound on clock offsets.
func (r *Router) settled(ctx context.Context) (hlc.Timestamp, error) {
	return whileUnavailable(ctx, r, func(tries int) (now hlc.Timestamp, err error) {
		if local, err := r.attached(); err == nil && tries%2 == 0 {
			return local.Settled(ctx)
		}
		err = r.askAny(ctx, tries, func(ctx context.Context, client wire.RoutingClient) error {
			resp, err := client.Now(ctx, &wire.NowRequest{})
			if now = resp.GetTimestamp(); resp.GetRun() != 0 {
				r.heardRun.Store(resp.Run)
			}
			return err
		})
		return now, err
	})
}
