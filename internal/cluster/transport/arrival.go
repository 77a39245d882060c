package transport

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// rivalPatience is how long a snapshot's sender may be silent, if another snapshot of its keys is on offer.
const rivalPatience = time.Second

// arrivals is the snapshots that are coming in.
type arrivals struct {
	mu  sync.Mutex
	all map[*chunkReader]bool
}

// add ends the stalled snapshots that overlap a new one. A store takes one at a time for any key, so one
// from a lost holder would keep its successor's out.
func (a *arrivals) add(fresh *chunkReader) (remove func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for r := range a.all {
		if since := r.waiting.Load(); since != nil && time.Since(*since) > rivalPatience && r.keys.Overlaps(fresh.keys) {
			r.stream.Close()
		}
	}
	a.all[fresh] = true
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		delete(a.all, fresh)
	}
}

// receiveSnapshot hands a peer's snapshot to the store.
func (t *Transport) receiveSnapshot(stream *rpc.Stream) error {
	from, err := t.accept(stream)
	if err != nil {
		return err
	}
	// An empty batch asks for room.
	first := &wire.PeerBatch{}
	if err := stream.Recv(first); err != nil {
		return err
	}
	// A snapshot would wait for the disk, and its sender would not turn to another store.
	if err := t.cfg.FlushTrouble(); err != nil {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d cannot save a snapshot: %v", wire.NodeOf(t.cfg.Self), err)
	}
	if err := acquire(stream.Context(), t.receiving); err != nil {
		return err
	}
	defer func() { <-t.receiving }()
	if err := stream.Send(&wire.Ack{Proceed: true}); err != nil {
		return err
	}
	if err := stream.Recv(first); err != nil {
		return err
	}
	if first.Header.GetRange() == nil {
		return api.Errorf(api.Code_INVALID, "a snapshot must start with a header that names its range")
	}
	if !from.admit(first) {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d's disk has not been checked since it started", wire.NodeOf(from.id))
	}
	body := &chunkReader{stream: stream, keys: first.Header.Range.Span(), reported: time.Now()}
	defer t.arrivals.add(body)()
	limit := diskspace.Replicated
	if first.Header.Range.ReplicaOn(t.cfg.Self).GetRole() == wire.Replica_LEARNER {
		limit = diskspace.NewData
	}
	release, err := t.cfg.Disk.Reserve(stream.Context(), first.Header.Bytes, limit)
	if err != nil {
		return err
	}
	defer release()
	if err := t.store.ReceiveSnapshot(stream.Context(), from.id, first.Header, body); err != nil {
		return err
	}
	// The store may have had no use for the rest, but the sender expects to reach its end.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return stream.Send(&wire.Ack{})
}

// chunkReader reads a snapshot's body. It gives io.EOF only at the end that the sender marked.
type chunkReader struct {
	stream *rpc.Stream
	keys   span.Span
	// waiting is since when it has waited for the sender, or nil.
	waiting atomic.Pointer[time.Time]
	// reported is when the sender was last told of progress.
	reported time.Time
	rest     []byte
	ended    bool
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.ended {
			return 0, io.EOF
		}
		b := &wire.PeerBatch{}
		r.waiting.Store(new(time.Now()))
		err := r.stream.Recv(b)
		r.waiting.Store(nil)
		if err == nil && time.Since(r.reported) >= progressEvery {
			r.reported, err = time.Now(), r.stream.Send(&wire.Ack{Proceed: true})
		}
		if err != nil {
			return 0, err
		}
		r.rest, r.ended = b.Chunk, b.End
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
