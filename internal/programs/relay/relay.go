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
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
)

const (
	// piecesAhead bounds what is read and not yet delivered. A piece has about pieceBytes, and may overrun by a page of the feed.
	piecesAhead, pieceBytes = 32, 128 << 10
	// idleEvery spaces out the deliveries that have no versions. They keep the position within the cluster's history.
	idleEvery = 5 * time.Second
)

// Backoff is the pauses after failures.
var Backoff = retry.Policy{First: 50 * time.Millisecond, Max: 5 * time.Second}

// Position is how far a receiver has come. Receivers store it as JSON.
type Position struct {
	Cursor waybill.Cursor `json:"cursor"`
	// Resolved is the time up to which the receiver has every version, or zero if that is not known yet.
	Resolved waybill.Timestamp `json:"resolved,omitzero"`
	// Scan is set while the rows as of the cursor's time have yet to come.
	Scan *Scan `json:"scan,omitempty"`
}

// Scan is what is left of an initial scan.
type Scan struct {
	AsOf waybill.Timestamp `json:"as_of"`
	From []byte            `json:"from_base64"`
}

// Batch is some versions, perhaps none, and the position after them.
type Batch struct {
	Versions []waybill.Row
	Position
	bytes int
}

// Receiver is where versions go. A failure with the code UNAVAILABLE is followed by Open, and any other ends the relay.
type Receiver interface {
	// Open returns the last position that was delivered, or nil. No earlier delivery may take effect afterwards.
	Open(context.Context) (*Position, error)
	// Deliver stores the position, but not before the versions. It may tell of failures that it outlasts.
	Deliver(ctx context.Context, b *Batch, failed func(error)) error
	// BatchBytes is about how much one delivery should have.
	BatchBytes() int
	Close()
}

// Status says how far a relay has come.
type Status struct {
	// Versions counts those that this run has delivered.
	Versions uint64
	// Resolved is the time up to which the receiver has every version, or zero while that is not known. Lag is how long ago that
	// was by this machine's clock or, without such a time, how long the sink has run.
	Resolved waybill.Timestamp
	Lag      time.Duration
	// Scanning says that the initial scan is under way.
	Scanning bool
	// Problem is the last failure since the last delivery. The sink keeps trying.
	Problem error
}

// Relay is one run. Its Feed and InitialScan say where to start if the receiver has no position.
type Relay struct {
	DB          *waybill.DB
	Span        waybill.Span
	Feed        waybill.FeedOptions
	InitialScan bool
	To          Receiver
	// Started, unless nil, is told once whether the receiver had a position.
	Started func(resumed bool)

	mu     sync.Mutex
	status Status
	// failures counts those since the last delivery.
	failures int
}

// Run goes on until ctx ends, or something fails that time will not mend. It calls watch, unless that is nil, at an interval.
func (r *Relay) Run(ctx context.Context, watch func(Status), every time.Duration) error {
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
		// A scan conflicts after a stop of all nodes. Its cursor then tells whether that lost anything.
		if !errors.Is(err, waybill.ErrUnavailable) && !errors.Is(err, waybill.ErrOverloaded) && !errors.Is(err, waybill.ErrConflict) {
			return err
		}
		r.failed(err)
		r.failures++
		if !Backoff.Wait(ctx, r.failures) {
			return cmp.Or(ctx.Err(), err)
		}
	}
}

func (r *Relay) report(ctx context.Context, watch func(Status), every time.Duration) {
	for began := time.Now(); pace.Sleep(ctx, every); {
		r.mu.Lock()
		status := r.status
		r.mu.Unlock()
		if status.Lag = time.Since(began); status.Resolved != 0 {
			status.Lag = max(time.Since(status.Resolved.Time()), 0)
		}
		watch(status)
	}
}

func (r *Relay) failed(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status.Problem = err
}

func (r *Relay) reached(at Position, versions int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.status = Status{Versions: r.status.Versions + uint64(versions), Resolved: at.Resolved, Scanning: at.Scan != nil}
}

// session relays from the receiver's position until something fails.
func (r *Relay) session(ctx context.Context) error {
	at, err := r.To.Open(ctx)
	if err != nil {
		return err
	}
	if r.Started != nil {
		r.Started(at != nil)
		r.Started = nil
	}
	if at == nil {
		if at, err = r.start(ctx); err != nil {
			return err
		}
	}
	r.mu.Lock()
	r.status.Resolved, r.status.Scanning = at.Resolved, at.Scan != nil
	r.mu.Unlock()
	pieces := make(chan *Batch, piecesAhead)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.read(ctx, *at, pieces) })
	group.Go(func() error { return r.deliver(ctx, pieces) })
	return group.Wait()
}

func (r *Relay) deliver(ctx context.Context, pieces <-chan *Batch) error {
	for delivered := (time.Time{}); ; {
		var batch *Batch
		select {
		case batch = <-pieces:
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(pieces) > 0 && batch.bytes < r.To.BatchBytes() {
			more := <-pieces
			batch.Versions, batch.Position, batch.bytes = append(batch.Versions, more.Versions...), more.Position, batch.bytes+more.bytes
		}
		if len(batch.Versions) > 0 || time.Since(delivered) >= idleEvery {
			if err := r.To.Deliver(ctx, batch, r.failed); err != nil {
				return err
			}
			delivered, r.failures = time.Now(), 0
		}
		r.reached(batch.Position, len(batch.Versions))
	}
}
