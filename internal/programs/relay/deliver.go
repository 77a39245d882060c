package relay

import (
	"context"
	"time"

	"github.com/tallowmere/waybill"
)

const (
	// TakeWithin is how long a receiver gets to take a batch.
	TakeWithin = 30 * time.Second
	// Slow is the time from which batches shrink.
	Slow = TakeWithin / 2
	// Quick is the time within which they grow, since one of twice the size would not be slow.
	Quick = Slow / 2
	// firstBatchBytes is small enough for a receiver that takes 20 KB/s. A quick one is at its most after a few batches.
	firstBatchBytes = 512 << 10
	// idleEvery spaces out the deliveries that have no versions. They keep the position within the cluster's history.
	idleEvery = 5 * time.Second
)

// Batch is some versions, perhaps none, and the position after them.
type Batch struct {
	Versions []waybill.Row
	Position
	// Bytes is about what the versions take. Divisible says that there are positions among them, so that smaller batches could be made.
	Bytes     int
	Divisible bool
}

func (b *Batch) join(more *Batch) {
	b.Divisible = b.Divisible || b.Bytes > 0 && more.Bytes > 0
	b.Versions, b.Position, b.Bytes = append(b.Versions, more.Versions...), more.Position, b.Bytes+more.Bytes
}

func (r *Relay) deliver(ctx context.Context, pieces <-chan *Batch) error {
	for delivered := (time.Time{}); ; {
		var batch *Batch
		select {
		case batch = <-pieces:
		case <-ctx.Done():
			return ctx.Err()
		}
		for len(pieces) > 0 && batch.Bytes < r.batchBytes {
			batch.join(<-pieces)
		}
		if len(batch.Versions) > 0 || time.Since(delivered) >= idleEvery {
			began := time.Now()
			err := r.store(ctx, batch)
			r.batchBytes = min(nextBatchBytes(r.batchBytes, batch.Bytes, time.Since(began), err != nil), r.To.BatchBytes())
			if err != nil {
				return err
			}
			delivered, r.failures = time.Now(), 0
		}
		r.reached(batch.Position, len(batch.Versions))
	}
}

// store is the one way to the receiver, so that every position there names its owner.
func (r *Relay) store(ctx context.Context, b *Batch) error {
	b.Owner = r.Owner
	return r.To.Deliver(ctx, b, r.failed)
}

// nextBatchBytes returns the bound for the batches that follow one of some size.
func nextBatchBytes(bound, size int, took time.Duration, failed bool) int {
	const least = pieceBytes / 2 // Every full piece then goes alone.
	switch {
	case took > Slow && failed: // How much longer it would have taken is not known.
		return max(min(bound, size)/4, least)
	case took > Slow:
		return max(min(bound, size)/2, least)
	case took < Quick && size >= bound && !failed:
		return 2 * bound
	}
	return bound
}
