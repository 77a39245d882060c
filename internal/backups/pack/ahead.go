package pack

import (
	"context"
	"errors"
	"sync"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
)

// spooledBatchBytes is the size at which a batch ends if a spool takes it.
const spooledBatchBytes = 2 << 20

var probeSpoolFailed = probe.New("spooled_block_fetched_again")

// Ahead says how far a Reader fetches ahead of its caller.
type Ahead struct {
	// The reader holds up to Batches of about BatchBytes in memory, and at least two. It starts with two, so that a
	// caller who soon stops has fetched little. The first may be twice the size.
	BatchBytes, Batches int
	// Spool, if it has room, takes or lends memory for the batches, where those would otherwise be small.
	Spool *spool.Spool
}

// feed gives out a tree's blocks of versions in order, checked.
type feed struct {
	ctx   context.Context
	stop  context.CancelFunc
	tasks sync.WaitGroup
	src   Source
	want  span.Set
	Ahead

	// credits has an entry for each further batch that may be fetched, with the memory of an earlier one or none.
	credits chan []byte
	batches chan *batch
	failure error // set before batches closes

	// The rest is the caller's.
	current *batch
	granted int
	spare   []byte
}

func startFeed(ctx context.Context, src Source, root []*chainpb.Ref, want span.Set, ahead Ahead) *feed {
	ahead.Batches = max(ahead.Batches, 2)
	f := &feed{src: src, want: want, Ahead: ahead, credits: make(chan []byte, ahead.Batches), batches: make(chan *batch, ahead.Batches)}
	f.ctx, f.stop = context.WithCancel(ctx)
	f.grant()
	f.tasks.Go(func() {
		defer close(f.batches)
		f.failure = panics.Catch(func() error { return f.fetch(root, f.Spool != nil && f.BatchBytes < spooledBatchBytes) })
	})
	return f
}

func (f *feed) grant() {
	if f.granted < f.Batches {
		f.granted++
		f.credits <- nil
	}
}

// fetch starts a batch for each stretch of a tree.
func (f *feed) fetch(root []*chainpb.Ref, spooling bool) error {
	// The first batch may be twice the size, so that a part that fits in two takes one request.
	limit, room := f.BatchBytes, 2*f.BatchBytes
	if spooling {
		limit, room = spooledBatchBytes, 2*spooledBatchBytes
	}
	withItsBlocks := func(ref *chainpb.Ref) bool { return ref.Level == 1 && ref.Preceded > 0 && int(ref.Preceded) <= 2*limit }
	var refs []*chainpb.Ref
	for ref, err := range (Walker{Source: f.src, Want: f.want, Closed: withItsBlocks, Ahead: 1}).Walk(f.ctx, root) {
		if err != nil {
			return err
		}
		size := extent(ref) + ref.SizeVT()
		if len(refs) > 0 && (room <= 0 || ref.Level > 0 && size > room+limit) {
			if err := f.start(refs, spooling); err != nil {
				return err
			}
			refs, room = nil, limit
		}
		refs, room = append(refs, ref), room-size
	}
	if len(refs) == 0 {
		return nil
	}
	return f.start(refs, spooling)
}

func (f *feed) start(refs []*chainpb.Ref, spooling bool) error {
	b, err := newBatch(refs)
	if err != nil {
		return err
	}
	select {
	case b.memory = <-f.credits:
	case <-f.ctx.Done():
		return f.ctx.Err()
	}
	switch {
	case !spooling || b.size <= f.BatchBytes:
	case f.Spool.TakeMemory(int64(b.size)):
		b.lender, b.memory = f.Spool, nil
	default:
		b.spooled = f.Spool.NewBuffer()
		if !b.spooled.Grow(b.size) {
			b.free()
			f.credits <- b.memory
			return f.fetch(refs, false)
		}
	}
	b.fetched = make(chan error, 1)
	f.batches <- b
	f.tasks.Go(func() { b.fetched <- panics.Catch(func() error { return b.fetch(f.ctx, f.src) }) })
	return nil
}

// next returns a nil reference at the end. The bytes are valid until the next call, and are the caller's to change.
func (f *feed) next() (*chainpb.Ref, []byte, error) {
	for {
		if f.current == nil || len(f.current.blocks) == 0 {
			if more, err := f.nextBatch(); !more {
				return nil, nil, err
			}
		}
		b := f.current
		first := b.blocks[0]
		stored, err := f.read(b, first)
		b.blocks = b.blocks[1:]
		if err != nil || first.ref.Level == 0 {
			return first.ref, stored, err
		}
		if err := b.open(first, stored); err != nil {
			return nil, nil, err
		}
	}
}

func (f *feed) nextBatch() (more bool, err error) {
	if b := f.current; b != nil {
		b.free()
		f.credits <- b.memory
	}
	f.current = <-f.batches
	if f.current == nil {
		return false, f.failure
	}
	err = <-f.current.fetched
	// What the spool has not taken fails its checksum, and is then fetched again.
	if errors.Is(err, blob.ErrLocal) {
		err = nil
	}
	f.grant()
	return err == nil, err
}

// read blames the storage only for bytes that have come straight from there.
func (f *feed) read(b *batch, one block) (stored []byte, err error) {
	if b.spooled == nil {
		stored = b.held(one)
		return stored, check(one.ref, stored)
	}
	if cap(f.spare) < int(one.ref.Size) {
		f.spare = make([]byte, one.ref.Size+one.ref.Size/8)
	}
	stored = f.spare[:one.ref.Size]
	if _, err := b.spooled.ReadAt(stored, int64(one.at)); err == nil && check(one.ref, stored) == nil {
		return stored, nil
	}
	probeSpoolFailed.Hit()
	return ReadBlock(f.ctx, f.src, one.ref)
}

func (f *feed) close() {
	f.stop()
	f.tasks.Wait()
	for b := range f.batches {
		b.free()
	}
	if f.current != nil {
		f.current.free()
	}
}
