// Package account bounds what connections make a node hold.
//
// Each connection has one [Account] in the node's [Book], from when it is accepted. The account takes a place, which
// covers its handshake and its buffers. Its open calls, unread requests and unsent answers are each a [Hold] on it.
// Accounts of one [Standing] share their room, so no number of clients or strangers takes that of peers and operators.
//
// Whoever finds no room waits or is refused, and the book then looks for an account to close. See closing.go.
// The work that a request causes is bounded apart from this, by package admission.
package account

import (
	"cmp"
	"container/list"
	"log/slog"
	"math"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// Standing is what a connection has turned out to be. It only rises.
type Standing uint8

const (
	// Arriving is at its handshake.
	Arriving Standing = iota
	// Stranger has no role, or a handshake that is too long.
	Stranger
	// Operator has a role, and has asked for no rows.
	Operator
	// Client has asked for rows.
	Client
	// Peer has done what only nodes may.
	Peer

	// Standings is their number.
	Standings
)

func (s Standing) String() string {
	return [...]string{"arriving", "stranger", "operator", "client", "peer"}[s]
}

const (
	// MaxStrangers is how many places strangers have. They share strangerBytes.
	MaxStrangers  = 512
	strangerBytes = 2 << 20
	// Handshakes come in storms, as after a restart. They have a place for each bytesPerArrival.
	bytesPerArrival = 128 << 10
	// Clients and peers leave this part of the places to the others.
	keptShare = 8
	// A small budget must not refuse a few hundred calls.
	leastCallBytes = 4 << 20
)

// ErrNoPlace refuses a client.
var ErrNoPlace = api.Errorf(api.Code_OVERLOADED, "the node has no room for another client's connection; use fewer, or give the node more open files and memory")

// Limits are the size of a book.
type Limits struct {
	// Bytes is what clients may hold. Zero means the default budget's.
	Bytes int64
	// Places returns how many connections may be open. Nil means any number.
	Places func() int
}

// Book has the accounts of all of a node's listeners. It is safe for concurrent use.
type Book struct {
	places   func() int
	arrivals int
	began    time.Time
	log      *slog.Logger
	complain rate.Sometimes

	mu       sync.Mutex
	accounts [Standings]list.List
	// sorted has when each of those was last put in order of idleness.
	sorted [Standings]time.Duration
	rooms  [Standings][kinds]room
	// clients counts the clients' places by name.
	clients map[string]int
}

// NewBook returns an empty book. log may be nil.
func NewBook(limits Limits, log *slog.Logger) *Book {
	bytes := cmp.Or(limits.Bytes, admission.DefaultLimit.Bytes)
	b := &Book{
		places: limits.Places, arrivals: max(int(bytes/bytesPerArrival), MaxStrangers), began: time.Now(), clients: map[string]int{},
		log: cmp.Or(log, slog.New(slog.DiscardHandler)), complain: rate.Sometimes{Interval: 10 * time.Second},
	}
	if b.places == nil {
		b.places = func() int { return math.MaxInt }
	}
	for standing, sizes := range [Standings][kinds]int64{
		Stranger: {Call: strangerBytes},
		Operator: {Call: max(bytes/8, leastCallBytes), Answer: bytes / 16},
		Client:   {Call: max(bytes/3, leastCallBytes), Answer: bytes * 2 / 3},
		Peer:     {Call: max(bytes/3, leastCallBytes), Answer: bytes / 2},
	} {
		for kind, size := range sizes {
			r := &b.rooms[standing][kind]
			r.book, r.standing, r.kind, r.size = b, Standing(standing), Kind(kind), size
		}
	}
	return b
}

func (b *Book) now() time.Duration { return time.Since(b.began) }

// Listen returns a listener whose connections are each an *Account.
func (b *Book) Listen(plain net.Listener) net.Listener { return listener{plain, b} }

type listener struct {
	net.Listener
	book *Book
}

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return l.book.Open(conn), nil
}

// Open takes in a new connection. That is never refused, since it may be a peer's or a health check's.
func (b *Book) Open(conn net.Conn) *Account {
	limitUnsent(conn, kernelBytes)
	a, places := &Account{Conn: conn, book: b}, b.places()
	a.activeAt.Store(int64(b.now()))
	b.mu.Lock()
	ousted := b.placeForArrival(places)
	a.place = b.accounts[Arriving].PushBack(a)
	b.mu.Unlock()
	if ousted != nil {
		_ = ousted.Conn.Close() // Its file must be free before the next is accepted.
	}
	return a
}

func (b *Book) count(standings ...Standing) (n int) {
	for _, s := range standings {
		n += b.accounts[s].Len()
	}
	return n
}

// Usage is what the accounts of one standing hold.
type Usage struct {
	Connections int
	Bytes       int64
}

// Usage returns that of each standing.
func (b *Book) Usage() (usage [Standings]Usage) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for s := range Standings {
		usage[s] = Usage{b.count(s), b.rooms[s][Call].used + b.rooms[s][Answer].used}
	}
	return usage
}
