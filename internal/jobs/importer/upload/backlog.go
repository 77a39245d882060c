package upload

import (
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
)

// backlogBytes is what a node takes in one message of an upload, less room for its other fields.
const backlogBytes = 4<<20 - 64<<10

// backlog joins the batches that wait while an upload's stream is busy. A node lets one message in for each round
// trip, whatever its size, so only large ones fill a long link. Batches of one input keep their order.
type backlog struct {
	mu      sync.Mutex
	changed sync.Cond
	waiting []*joinedRows
	// ended says that no more batches come, and broken that no more are sent.
	ended, broken bool
}

type joinedRows struct {
	*api.ImportRows
	bytes int
}

func newBacklog() *backlog {
	b := new(backlog)
	b.changed.L = &b.mu
	return b
}

// add waits while the batch's input has a full message waiting, or several inputs have one.
func (b *backlog) add(batch *api.ImportRows) error {
	const mostWaiting = 4
	size := batch.SizeVT()
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.changed.Broadcast()
	for ; !b.broken; b.changed.Wait() {
		switch own := b.of(batch.Input); {
		case own == nil && len(b.waiting) < mostWaiting:
			b.waiting = append(b.waiting, &joinedRows{batch, size})
			return nil
		case own != nil && own.bytes+size <= backlogBytes:
			own.join(batch, size)
			return nil
		}
	}
	return errStreamBroke
}

func (b *backlog) of(input uint32) *joinedRows {
	for _, joined := range b.waiting {
		if joined.Input == input {
			return joined
		}
	}
	return nil
}

func (j *joinedRows) join(batch *api.ImportRows, size int) {
	if len(j.Data)+len(batch.Data) > cap(j.Data) {
		j.Data = append(rows.Bulk(backlogBytes), j.Data...)
	}
	j.Data, j.Lines = append(j.Data, batch.Data...), append(j.Lines, batch.Lines...)
	j.KeySizes, j.ValueSizes = append(j.KeySizes, batch.KeySizes...), append(j.ValueSizes, batch.ValueSizes...)
	j.bytes += size
	source.Recycle(batch.Data)
}

func (b *backlog) end() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ended = true
	b.changed.Broadcast()
}

// sendAll reports whether all batches up to the end were sent. send must keep nothing of a batch.
func (b *backlog) sendAll(send func(*api.ImportRows) error) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	defer b.changed.Broadcast()
	for !b.broken && (len(b.waiting) > 0 || !b.ended) {
		if len(b.waiting) == 0 {
			b.changed.Wait()
			continue
		}
		next := b.waiting[0].ImportRows
		b.waiting = append(b.waiting[:0], b.waiting[1:]...)
		b.changed.Broadcast()
		b.mu.Unlock()
		err := send(next)
		source.Recycle(next.Data)
		rows.Recycle(next.Data)
		b.mu.Lock()
		b.broken = err != nil
	}
	return !b.broken
}
