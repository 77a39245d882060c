package rpc

import (
	"net"
	"sync"

	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// MaxStrangers is how many connections a listener keeps that have turned out to have no role.
	MaxStrangers = 512
	// handshakeBytes is more than a handshake needs, with a few certificates. TLS would keep hundreds of KiB of one.
	handshakeBytes = 8 << 10
)

// Entrance bounds a listener's connections that have shown no role. Those that may yet show one come in storms, as
// after a restart, so they have a larger lobby of their own.
type Entrance struct{ handshakes, strangers *Lobby }

// NewEntrance returns an entrance with room for so many handshakes, and at least for MaxStrangers.
func NewEntrance(handshakes int) Entrance {
	return Entrance{NewLobby(max(handshakes, MaxStrangers)), NewLobby(MaxStrangers)}
}

// Arrival is a connection below any TLS, which may have to give way until it has shown a role.
type Arrival struct {
	net.Conn
	strangers *Lobby
	// allowed is how much more it may send before it counts as a stranger.
	allowed int

	mu      sync.Mutex
	leave   func()
	settled bool
}

// Enter takes in a new connection.
func (e Entrance) Enter(raw net.Conn) *Arrival {
	a := &Arrival{Conn: raw, strangers: e.strangers, allowed: handshakeBytes}
	a.leave = e.handshakes.Enter(1, a.hangUp)
	return a
}

func (a *Arrival) hangUp() { _ = a.Close() }

func (a *Arrival) Read(p []byte) (int, error) {
	n, err := a.Conn.Read(p)
	if a.allowed >= 0 {
		if a.allowed -= n; a.allowed < 0 {
			a.Shows(auth.Nobody)
		}
	}
	return n, err
}

// Shows tells the role that the caller has been found to have so far.
func (a *Arrival) Shows(role auth.Role) {
	if role >= auth.Read {
		a.Leave()
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.settled {
		a.leave()
		a.leave, a.settled = a.strangers.Enter(1, a.hangUp), true
	}
}

// Leave gives back the connection's place for good. It must be called when that has ended.
func (a *Arrival) Leave() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.leave()
	a.settled = true
}
