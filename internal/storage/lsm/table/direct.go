package table

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
)

// In a store many times the size of memory, the system's cache seldom has a block and will not keep it. Filling that cache is then
// half of a miss's cost. So a brief read queues a direct transfer instead. The first read that may wait starts all that are queued
// in one call, which so takes no time from the threads that serve sockets. Whatever goes wrong, the block is read in the usual way.

var probeDirect = probe.New("block_read_directly")

const (
	// Blocks stay in directBytes for the tries that follow, since a request may need several.
	directBytes = 8 << 20
	// So many transfers may be under way, and so many wait for their start.
	mostFlying, mostQueued = 256, 32
	// Reads are direct while the system's cache has lately had fewer than hitsPerMiss hits for each miss. A hit then costs one more call.
	hitsPerMiss, coldFrom, coldest = 4, 128, 512
	// One miss in cachedShare still fills that cache, which so gets the blocks that are read often.
	cachedShare = 16
	// A read that has waited for directPatience asks again in the usual way, which is watched for a failing disk.
	directPatience = time.Second
	pageBytes      = 4 << 10
)

type directReads struct {
	// wanted says that the store is large enough.
	wanted   atomic.Bool
	coldness atomic.Int32

	// starting is held for the call that starts transfers, and comes before mu, which brief reads need meanwhile.
	starting sync.Mutex

	mu sync.Mutex
	// queue is nil until it is first needed, and for good if refused is set.
	queue   *ioQueue
	refused bool
	misses  int
	// order has the blocks that are in the queue's memory, from number first on. The last queued of them have yet to start.
	blocks         map[transfer]*directBlock
	order          []*directBlock
	first          uint64
	queued, flying int
	// head counts the bytes ever taken of that memory, which is a ring.
	head int64
	// One goroutine at a time waits in the kernel, and tells the others.
	reaping bool
	reaped  sync.Cond
}

type blockState uint8

const (
	blockQueued blockState = iota
	blockFlying
	blockLanded
	blockLost
)

type directBlock struct {
	transfer
	state blockState
	fd    uintptr
	// The file's bytes from offset-skip on go to memory, which lies at taken in the ring. length of them follow the skipped ones.
	memory       []byte
	taken        int64
	skip, length int
}

// ReadDirectly says whether the system's cache can hold only a small part of the tables.
func (c *Cache) ReadDirectly(wanted bool) { c.direct.wanted.Store(wanted) }

// Close ends the cache's use, after all its tables have been closed.
func (c *Cache) Close() {
	d := &c.direct
	d.starting.Lock()
	defer d.starting.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.close()
	d.queue, d.refused, d.blocks, d.order, d.queued = nil, true, nil, nil, 0
}

func (d *directReads) active() bool { return d.coldness.Load() >= coldFrom && d.wanted.Load() }

// note counts a brief read, and returns whether it was cached. Counts that race may be lost.
func (d *directReads) note(cached bool) bool {
	if n := d.coldness.Load(); cached && n > 0 {
		d.coldness.Store(n - 1)
	} else if !cached && n < coldest {
		d.coldness.Store(n + hitsPerMiss)
	}
	return cached
}

// read is readCached, but a brief read's miss may go directly. It needs the lock of the table's handle.
func (d *directReads) read(t *Table, fd uintptr, into []byte, offset int64, brief bool) bool {
	if d.active() {
		if known, landed := d.collect(transfer{t, offset}, into, false); known {
			return landed
		}
		if brief && t.file.align != 0 && !isCached(fd, offset, int64(len(into))) {
			added, full := d.add(transfer{t, offset}, len(into))
			if full {
				d.start()
			}
			if added {
				return d.note(false)
			}
		}
	}
	cached := readCached(fd, into, offset)
	if brief {
		d.note(cached)
	}
	return cached
}

// add queues a transfer, unless it is the turn of the system's cache or there is no room. If no more can be queued, they must start.
func (d *directReads) add(read transfer, length int) (added, full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.misses++
	if d.blocks[read] != nil || d.misses%cachedShare == 0 || d.queued == mostQueued || !d.ready() {
		return false, false
	}
	h := &read.table.file
	b := &directBlock{transfer: read, fd: h.directFD, skip: int(read.offset) % h.align, length: length}
	size := roundUp(b.skip+length, h.align)
	if b.taken = d.head; b.taken%directBytes+int64(size) > directBytes {
		b.taken += directBytes - b.taken%directBytes
	}
	if !d.makeRoom(b.taken + int64(size)) {
		return false, false
	}
	b.memory, d.head = d.queue.memory[b.taken%directBytes:][:size], b.taken+int64(roundUp(size, pageBytes))
	d.blocks[read], d.order, d.queued = b, append(d.order, b), d.queued+1
	return true, d.queued == mostQueued
}

func roundUp(n, unit int) int { return (n + unit - 1) / unit * unit }

func (d *directReads) ready() bool {
	if d.queue == nil && !d.refused {
		d.queue, d.blocks, d.reaped.L = newIOQueue(mostFlying, directBytes), map[transfer]*directBlock{}, &d.mu
		d.refused = d.queue == nil
	}
	return d.queue != nil
}

// makeRoom forgets the blocks that lie a lap before end. Those that the disk may yet write to have to stay.
func (d *directReads) makeRoom(end int64) bool {
	if d.flying+d.queued >= mostFlying {
		d.reap(0)
	}
	for len(d.order) > 0 && d.order[0].taken+directBytes < end {
		oldest := d.order[0]
		if oldest.state < blockLanded {
			d.reap(0)
			return false
		}
		delete(d.blocks, oldest.transfer)
		oldest.state, d.order[0], d.order, d.first = blockLost, nil, d.order[1:], d.first+1
	}
	return d.flying+d.queued < mostFlying
}

// start has the queued transfers begin. That must precede the closing of any descriptor, whose number may then be another file's.
func (d *directReads) start() {
	d.starting.Lock()
	defer d.starting.Unlock()
	var room [mostQueued]*directBlock
	d.mu.Lock()
	from := len(d.order) - d.queued
	blocks, first := append(room[:0], d.order[from:]...), d.first+uint64(from)
	for _, b := range blocks {
		b.state = blockFlying
	}
	d.queued, d.flying = 0, d.flying+len(blocks)
	d.mu.Unlock()
	if len(blocks) == 0 {
		return
	}
	if refused := blocks[d.queue.start(blocks, first):]; len(refused) > 0 {
		d.mu.Lock()
		defer d.mu.Unlock()
		for _, b := range refused {
			b.state = blockLost
		}
		d.flying -= len(refused)
	}
}

// reap learns of the transfers that have ended. It lets go of the lock if it is to wait for one.
func (d *directReads) reap(patience time.Duration) {
	if d.reaping {
		if patience > 0 {
			d.reaped.Wait()
		}
		return
	}
	if d.reaping = true; patience > 0 {
		d.mu.Unlock()
	}
	ended := d.queue.ended(patience)
	if patience > 0 {
		d.mu.Lock()
	}
	for _, e := range ended {
		b := d.order[e.number-d.first]
		if b.state = blockLanded; e.result < int64(b.skip+b.length) {
			b.state = blockLost
		}
	}
	d.reaping, d.flying = false, d.flying-len(ended)
	d.reaped.Broadcast()
}

// collect reports whether a block has been asked for directly and may still come, and whether it has been copied.
func (d *directReads) collect(read transfer, into []byte, wait bool) (known, landed bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	b := d.blocks[read]
	if b == nil || b.length != len(into) {
		return false, false
	}
	if b.state == blockFlying {
		d.reap(0)
	}
	for began := time.Now(); wait && b.state == blockFlying && time.Since(began) < directPatience; {
		d.reap(directPatience)
	}
	if b.state == blockLanded {
		probeDirect.Hit()
		copy(into, b.memory[b.skip:])
	}
	return b.state != blockLost, b.state == blockLanded
}

// await is the way of a read that may wait. It reports false if the block has to be read in the usual way.
func (d *directReads) await(read transfer, into []byte) (landed bool) {
	if d.wanted.Load() {
		d.start()
		_, landed = d.collect(read, into, true)
	}
	return landed
}
