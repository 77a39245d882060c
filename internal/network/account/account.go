package account

import (
	"container/list"
	"context"
	"net"
	"sync/atomic"
)

const (
	// handshakeBytes is more than a handshake needs, with a few certificates. TLS would keep hundreds of KiB of one.
	handshakeBytes = 8 << 10
	// kernelBytes is what the kernel keeps for a caller who is not reading. By default it would keep megabytes for
	// each, and a slow reader's progress would not show until it had taken a third of them.
	kernelBytes = 128 << 10
)

// Account is a connection below any TLS, and what that holds of its node. A nil one has room for anything.
type Account struct {
	net.Conn
	book *Book
	// standing changes only under the book's lock.
	standing atomic.Uint32
	// read counts only the handshake.
	read, written atomic.Int64
	// activeAt is when bytes last crossed, and steppedAt when those written last passed a multiple of stepBytes.
	activeAt, steppedAt atomic.Int64

	// The book's lock guards the rest. place is nil once the account is closed.
	place *list.Element
	name  string
	held  [kinds]int64
	// unsent has the holds whose answers wait for the caller, the oldest first.
	unsent list.List
	// waiters wait for room for answers. If there are any, turn is the account's place in that room's queue.
	waiters list.List
	turn    *list.Element
}

type contextKey struct{}

// With returns a context for the calls of an account.
func With(ctx context.Context, a *Account) context.Context {
	return context.WithValue(ctx, contextKey{}, a)
}

// Of returns the account of a call, or nil if it came by no connection.
func Of(ctx context.Context) *Account {
	a, _ := ctx.Value(contextKey{}).(*Account)
	return a
}

func (a *Account) is() Standing { return Standing(a.standing.Load()) }

func (a *Account) room(kind Kind) *room { return &a.book.rooms[a.is()][kind] }

// Raise tells what the connection has turned out to be, at the least. It reports false if there is no place for another client.
func (a *Account) Raise(to Standing) bool {
	if a == nil || a.is() >= to {
		return true
	}
	if to == Peer {
		limitUnsent(a.Conn, 0)
	}
	b, places := a.book, a.book.places()
	b.mu.Lock()
	defer b.mu.Unlock()
	from := a.is()
	if a.place == nil || from >= to {
		return true
	}
	if !b.placeFor(to, a.name, places) {
		return false
	}
	a.leave()
	a.standing.Store(uint32(to))
	a.place = b.accounts[to].PushBack(a)
	a.countName(1)
	for kind := range kinds {
		a.room(kind).add(a.held[kind])
	}
	if a.waiters.Len() > 0 {
		a.turn = a.room(Answer).queue.PushBack(a)
		a.room(Answer).grant()
	}
	return true
}

// leave takes the account out of its standing's places and rooms.
func (a *Account) leave() {
	a.book.accounts[a.is()].Remove(a.place)
	a.countName(-1)
	a.place = nil
	a.leaveQueue()
	for kind := range kinds {
		a.room(kind).add(-a.held[kind])
	}
	a.room(Answer).grant()
}

func (a *Account) leaveQueue() {
	if a.turn != nil {
		a.room(Answer).queue.Remove(a.turn)
		a.turn = nil
	}
}

// end gives back all that the account holds, under the book's lock.
func (a *Account) end() {
	if a.place == nil {
		return
	}
	a.leave()
	for a.waiters.Len() > 0 {
		a.waiters.Remove(a.waiters.Front()).(*waiter).done <- errClosed
	}
}

// Close implements net.Conn.
func (a *Account) Close() error {
	a.book.mu.Lock()
	a.end()
	a.book.mu.Unlock()
	return a.Conn.Close()
}

// CloseWrite ends only what the node sends, if the connection can do that.
func (a *Account) CloseWrite() error {
	if half, ok := a.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (a *Account) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	a.activeAt.Store(int64(a.book.now()))
	if a.is() == Arriving {
		total := a.read.Add(int64(n))
		if total > handshakeBytes {
			a.Raise(Stranger)
		}
	}
	return n, err
}

// Write goes a step at a time, so that a slow reader's progress shows within a large answer.
func (a *Account) Write(p []byte) (written int, err error) {
	if a.is() == Peer {
		return a.Conn.Write(p)
	}
	for written < len(p) && err == nil {
		var n int
		n, err = a.Conn.Write(p[written:min(written+stepBytes, len(p))])
		written += n
		now, total := int64(a.book.now()), a.written.Add(int64(n))
		a.activeAt.Store(now)
		if total/stepBytes != (total-int64(n))/stepBytes {
			a.steppedAt.Store(now)
		}
	}
	return written, err
}

// Steps grows for as long as the caller keeps reading. It is zero for a peer.
func (a *Account) Steps() int64 { return a.written.Load() / stepBytes }
