// Package relay sends a change feed on to a receiver, which keeps the position. It is a program on the public client.
//
// One goroutine reads the feed into pieces that each end at a cursor, and another delivers as many of them at once as have come.
// After any failure the relay drops all that it holds, asks the receiver for its position, and reads on from there.
// So it never has to know whether a delivery took effect.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// piecesAhead bounds what is read and not yet delivered. A piece has about pieceBytes, and may overrun by a page of the feed.
const piecesAhead, pieceBytes = 32, 128 << 10

// Backoff is the pauses after failures.
var Backoff = retry.Policy{First: 50 * time.Millisecond, Max: 5 * time.Second}

// Receiver is where versions go. A failure with the code UNAVAILABLE is followed by Open, and any other ends the relay.
type Receiver interface {
	// Open returns the last position that was delivered, or nil if it has no sign that there ever was one. No earlier delivery may
	// take effect afterwards. If accept refuses the position, Open fails with that error, and the sink that has it can go on.
	Open(ctx context.Context, accept func(*Position) error) (*Position, error)
	// Deliver stores the position, but not before the versions. It may tell of failures that it outlasts.
	Deliver(ctx context.Context, b *Batch, failed func(error)) error
	// BatchBytes is about the most that one delivery should have.
	BatchBytes() int
	// Place says where the position is kept.
	Place() string
	Close()
}

// Relay is one run. Its Feed, InitialScan and FirstRun say where to start if the receiver has no position.
type Relay struct {
	// Connect is repeated until it succeeds, or fails for good.
	Connect     func(context.Context) (*waybill.DB, error)
	Span        waybill.Span
	Feed        waybill.FeedOptions
	InitialScan bool
	// FirstRun, unless zero, is when an earlier run began that never reached the receiver.
	FirstRun time.Time
	To       Receiver
	Owner    Owner
	// Confirm is the code from a refusal that the user has overruled.
	Confirm string
	// Started is told once, when the receiver has all that a later run needs, of the position that the sink goes on from. That is nil for a new sink.
	Started func(*Position)

	began      time.Time
	batchBytes int
	// failures counts those since the last delivery.
	failures int

	// mu guards what the reports read. db is set once.
	mu     sync.Mutex
	status Status
	db     *waybill.DB
}

// Run goes on until ctx ends, or something fails that time will not mend. It calls watch, unless that is nil, at an interval.
func (r *Relay) Run(ctx context.Context, watch func(Status), every time.Duration) error {
	r.began, r.batchBytes = time.Now(), min(firstBatchBytes, r.To.BatchBytes())
	if r.FirstRun.IsZero() || r.FirstRun.After(r.began) {
		r.FirstRun = r.began
	}
	defer r.To.Close()
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if watch != nil {
		watching.Go(func() { r.report(ctx, watch, every) })
	}
	for {
		err := r.session(ctx)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if !passes(err) {
			return err
		}
		r.failed(err)
		r.failures++
		if !Backoff.Wait(ctx, r.failures) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

// passes reports whether another session may get further. A scan conflicts after a stop of all nodes, and its cursor then tells
// whether that lost anything. A span is busy until its restore has ended.
func passes(err error) bool {
	code := api.AsError(err).Code
	return code.Passes() || code == api.Code_CONFLICT || code == api.Code_SPAN_BUSY
}

// session relays from the receiver's position until something fails.
func (r *Relay) session(ctx context.Context) error {
	at, err := r.open(ctx)
	if err != nil {
		return err
	}
	if err := r.connect(ctx); err != nil {
		return err
	}
	if at == nil {
		if at, err = r.start(ctx); err != nil {
			return err
		}
	}
	r.resumeAt(*at)
	pieces := make(chan *Batch, piecesAhead)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.read(ctx, *at, pieces) })
	group.Go(func() error { return r.deliver(ctx, pieces) })
	err = group.Wait()
	// A feed's own advice, to name another time, would leave versions at the receiver that the cluster has lost.
	if errors.Is(err, waybill.ErrNotCovered) {
		return fmt.Errorf("%w. A sink goes on only from its own position: empty the receiver, and start one with another --name and --initial-scan", err)
	}
	return err
}

// open returns the receiver's position, or nil if the sink has yet to get its first cursor.
func (r *Relay) open(ctx context.Context) (*Position, error) {
	at, err := r.To.Open(ctx, r.accept)
	if err != nil {
		return nil, err
	}
	if at == nil || at.Cursor == "" {
		if err := r.noteFirstRun(ctx, at); err != nil {
			return nil, err
		}
		at = nil
	} else {
		r.resumeAt(*at) // The lag counts from there, also while the cluster is away.
	}
	if r.Started != nil {
		r.Started(at)
		r.Started = nil
	}
	return at, nil
}

func (r *Relay) connect(ctx context.Context) error {
	if r.db != nil {
		return nil
	}
	db, err := r.Connect(ctx)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.db = db
	return nil
}
