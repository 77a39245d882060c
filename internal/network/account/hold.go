package account

import (
	"container/list"
	"context"
	"math"
	"time"

	"github.com/tallowmere/waybill/api"
)

// Kind is what a hold is for. Each kind has its own room, since a call keeps what it holds while it waits for room for its answer.
type Kind uint8

const (
	// Call is an open call, the start of a request that waits unread, or an answer that needed no room of its own.
	Call Kind = iota
	// Answer is rows on their way to the caller.
	Answer

	kinds
)

const (
	// CallBytes is about what an open call takes, with its goroutine, and endedBytes what is left without that.
	CallBytes, endedBytes = 8 << 10, 1 << 10
	// MaxHeaders bounds a call's headers. Each takes headerBytes however short it is, so their size alone does not.
	MaxHeaders  = 200
	headerBytes = 100
)

var (
	// ErrManyHeaders refuses a call with over MaxHeaders.
	ErrManyHeaders = api.Errorf(api.Code_INVALID, "the request has over %d headers, which is the limit", MaxHeaders)

	errManyCalls = api.Errorf(api.Code_OVERLOADED, "the node has no room for another call on this connection; read the answers that wait, or send fewer")
	errNoRoom    = api.Errorf(api.Code_OVERLOADED, "the node has no room for so large an answer now")
	errClosed    = api.Errorf(api.Code_UNAVAILABLE, "the connection has been closed")
)

// Hold is some bytes on an account. Each of its methods sets their number anew, and it may be used again once it is released.
type Hold struct {
	account *Account
	kind    Kind
	bytes   int64
	// unsent is its place in the account's list, if it has waited for the caller since then.
	unsent *list.Element
	since  time.Duration
}

// Hold returns a hold of no bytes.
func (a *Account) Hold(kind Kind) *Hold { return &Hold{account: a, kind: kind} }

// OpenCall holds room for a call and its headers. One that it refuses is in memory all the same, and keeps its hold until the refusal has been written.
func (a *Account) OpenCall(headers map[string][]string) (*Hold, error) {
	count, size := 0, CallBytes
	for name, values := range headers {
		for _, value := range values {
			count, size = count+1, size+headerBytes+len(name)+len(value)
		}
	}
	h, refusal := a.Hold(Call), ErrManyHeaders
	if count <= MaxHeaders {
		if fits := h.Try(size); fits {
			return h, nil
		}
		refusal = errManyCalls
	}
	h.Send(size - CallBytes + endedBytes)
	return h, refusal
}

// change runs edit under the book's lock, unless there is no account or it is closed. It reports whether the bytes may be used.
func (h *Hold) change(edit func(*room) bool) bool {
	a := h.account
	if a == nil {
		return true
	}
	a.book.mu.Lock()
	defer a.book.mu.Unlock()
	if a.place == nil {
		return false
	}
	r := a.room(h.kind)
	ok := edit(r)
	r.grant()
	return ok
}

func (h *Hold) set(r *room, bytes int64) {
	h.account.held[h.kind] += bytes - h.bytes
	r.add(bytes - h.bytes)
	h.bytes = bytes
}

// Try takes room only if it need not wait.
func (h *Hold) Try(bytes int) bool {
	return h.change(func(r *room) bool {
		ok := r.allows(h, int64(bytes))
		if ok {
			h.set(r, int64(bytes))
		} else {
			r.refuse(h.account)
		}
		return ok
	})
}

// Send counts an answer that is in memory already, even past the room. It waits for the caller from now on. Fewer bytes
// than before mean that the rest have been written.
func (h *Hold) Send(bytes int) {
	h.change(func(r *room) bool {
		a, grows := h.account, int64(bytes) > h.bytes
		if int64(bytes) < h.bytes {
			h.sent()
		}
		if h.unsent == nil {
			h.unsent, h.since = a.unsent.PushBack(h), a.book.now()
		}
		h.set(r, int64(bytes))
		if grows && r.overdrawn() && a.held[h.kind] > ownBytes {
			r.closeWhile(r.overdrawn, anyUnsent)
		}
		return true
	})
}

// Most returns how many it can count on once no other connection holds any.
func (h *Hold) Most() int {
	most := math.MaxInt
	h.change(func(r *room) bool {
		most = int(r.size * greed / (greed + 1))
		return true
	})
	return most
}

// Bytes returns how many it has. Only its owner may ask.
func (h *Hold) Bytes() int { return int(h.bytes) }

func (h *Hold) sent() {
	if h.unsent != nil {
		h.account.unsent.Remove(h.unsent)
		h.unsent = nil
	}
}

// Release gives the bytes back.
func (h *Hold) Release() {
	h.change(func(r *room) bool {
		h.sent()
		h.set(r, 0)
		return true
	})
}

// Wait gives back what an Answer holds, and takes room once there is some.
func (h *Hold) Wait(ctx context.Context, bytes int) error {
	a := h.account
	if a == nil {
		return nil
	}
	w := &waiter{hold: h, done: make(chan error, 1)}
	var place *list.Element
	open := h.change(func(r *room) bool {
		h.sent()
		h.set(r, 0)
		w.bytes = min(int64(bytes), r.largest())
		if r.allows(h, w.bytes) {
			w.admit(r)
			return true
		}
		place = a.waiters.PushBack(w)
		if a.turn == nil {
			a.turn = r.queue.PushBack(a)
		}
		return true
	})
	if !open {
		return errClosed
	}
	select {
	case err := <-w.done:
		return err
	case <-ctx.Done():
	}
	h.change(func(r *room) bool {
		if place != nil {
			a.waiters.Remove(place)
		}
		if a.waiters.Len() == 0 {
			a.leaveQueue()
		}
		h.set(r, 0)
		return true
	})
	return errNoRoom
}
