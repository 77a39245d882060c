package route

import (
	"context"
	"slices"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api/wire"
)

// Field numbers in wire.RequestBatch and wire.Request.
const (
	requestsField  = 1
	forwardedField = 2
	pingField      = 3
	idField        = 1
)

// A waiter that is reused keeps a buffer of at most this size.
const keptBytes = 4 << 10

// reply is how one copy of a request ended.
type reply struct {
	resp *wire.Response
	// Without a response: why, and whether the node may have got the request.
	err    error
	sent   bool
	silent bool
}

// waiter is one copy of a request, from when it is queued until it has its reply. Whoever takes it out
// of the session's queue or table without passing it on sends that reply.
type waiter struct {
	// encoded is the request without its ID. The caller encodes it, outside any lock, and so has the
	// request back whenever it leaves.
	encoded  []byte
	forward  bool
	patience patience
	sentAt   int // the session's tick
	// claimed is set by the sender or by a caller that leaves, whichever comes first.
	claimed atomic.Bool
	replies chan reply
}

func newWaiter() any { return &waiter{replies: make(chan reply, 1)} }

// exchangeOn sends one copy of a request on a session, and waits for its reply.
func (r *Router) exchangeOn(ctx context.Context, s *session, req *wire.Request, forward bool, silences int) reply {
	size := req.SizeVT()
	w := r.waiters.Get().(*waiter)
	w.encoded = slices.Grow(w.encoded[:0], size)[:size]
	_, _ = req.MarshalToSizedBufferVT(w.encoded) // fails only for messages without generated code
	w.forward, w.patience = forward, patienceFor(req, size, silences)
	w.claimed.Store(false)
	s.enqueue(w)
	select {
	case got := <-w.replies:
		if got.resp != nil && cap(w.encoded) <= keptBytes {
			r.waiters.Put(w)
		}
		return got
	case <-ctx.Done():
		return reply{sent: w.claimed.Swap(true), err: s.link.errorf("has not answered")}
	}
}

// appendTo adds the request to an encoded batch. The ID goes after the request's own fields, where it
// overrides any that they have.
func (w *waiter) appendTo(batch []byte, id uint64) []byte {
	field := protowire.Number(requestsField)
	if w.forward {
		field = forwardedField
	}
	batch = protowire.AppendTag(batch, field, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(len(w.encoded)+protowire.SizeTag(idField)+protowire.SizeVarint(id)))
	batch = append(batch, w.encoded...)
	return protowire.AppendVarint(protowire.AppendTag(batch, idField, protowire.VarintType), id)
}

// batchSize is at least the bytes that appendTo adds.
func (w *waiter) batchSize() int { return len(w.encoded) + 16 }

func appendPing(batch []byte) []byte {
	return protowire.AppendVarint(protowire.AppendTag(batch, pingField, protowire.VarintType), 1)
}
