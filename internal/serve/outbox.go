package serve

import (
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/pace"
	"github.com/tallowmere/waybill/internal/rpc"
)

const (
	// responsesField is the number of wire.ResponseBatch.responses.
	responsesField = 1
	// A frame takes no more responses once it has this many bytes.
	frameBytes = 256 << 10
	// maxHold is how long a busy stream's late responses, such as commits', wait for company.
	maxHold = 2 * time.Millisecond
	// A stream is congested once its unsent responses take this share of the node's limit on them.
	streamShare = 32
)

// outbox holds a stream's responses, encoded, until they have been written.
type outbox struct {
	pacer *pace.Pacer
	// bytes counts what is not yet written, and total does so for all of the node's streams.
	bytes atomic.Int64
	total *budget
	// owed counts the requests that have no response yet.
	owed atomic.Int64

	mu     sync.Mutex
	frames []*rpc.Frame
	count  int
	// corks counts the jobs that will wake the sender soon, so that responses need not.
	corks  int
	closed bool
}

// congested reports whether the stream should make no more responses for now. One whose router keeps up
// is not held back by those that do not.
func (o *outbox) congested() bool {
	bytes := o.bytes.Load()
	return bytes > o.total.limit/streamShare || bytes > frameBytes && o.total.used.Load() > o.total.limit
}

// add never waits for the network, since it may run on one of the store's loops. Many reads that were
// waiting may be answered at once, far past congestion, and their rows are then exchanged for refusals.
func (o *outbox) add(resp *wire.Response, read bool) {
	size := resp.SizeVT()
	last := o.owed.Add(-1) == 0
	o.mu.Lock()
	if o.closed {
		o.mu.Unlock()
		return
	}
	if read && size > bytesPerUnit && o.bytes.Load() > o.total.limit/2 {
		probeOverflow.Hit()
		resp = &wire.Response{Id: resp.Id, Error: errOverloaded}
		size = resp.SizeVT()
	}
	if n := len(o.frames); n == 0 || len(o.frames[n-1].Bytes) >= frameBytes {
		o.frames = append(o.frames, rpc.NewFrame())
	}
	f := o.frames[len(o.frames)-1]
	before := len(f.Bytes)
	f.Bytes = protowire.AppendVarint(protowire.AppendTag(f.Bytes, responsesField, protowire.BytesType), uint64(size))
	f.Append(resp, size)
	o.grow(len(f.Bytes) - before)
	o.count++
	count, corked, full := o.count, o.corks > 0, len(f.Bytes) >= frameBytes
	o.mu.Unlock()
	switch {
	case resp.Contended || full || last && !corked:
		o.pacer.Hurry()
	case !corked:
		o.pacer.Added(count)
	}
}

func (o *outbox) grow(bytes int) {
	o.bytes.Add(int64(bytes))
	o.total.used.Add(int64(bytes))
}

func (o *outbox) cork() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.corks++
}

// uncork lets the queued responses go, even if other corks remain.
func (o *outbox) uncork() {
	o.mu.Lock()
	o.corks--
	waiting := o.count > 0
	o.mu.Unlock()
	if waiting {
		o.pacer.Hurry()
	}
}

// take returns the frames in place of spare. They count until the sender has shrunk the outbox by them.
func (o *outbox) take(spare []*rpc.Frame) []*rpc.Frame {
	o.mu.Lock()
	defer o.mu.Unlock()
	taken := o.frames
	o.pacer.Taken(o.count)
	o.frames, o.count = spare[:0], 0
	return taken
}

// close drops what is unsent, and all later responses. The sender must have ended.
func (o *outbox) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.closed, o.frames = true, nil
	o.total.give(o.bytes.Swap(0))
}
