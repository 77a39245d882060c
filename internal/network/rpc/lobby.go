package rpc

import (
	"container/list"
	"sync"
)

// Lobby bounds what callers may keep open for as long as they like. When it is full the oldest gives way, since refusing
// the newest would let a few idle callers keep out every health check, and every handshake.
type Lobby struct {
	mu      sync.Mutex
	free    int
	present list.List
}

type place struct {
	// size is zero once it has been left.
	size int
	end  func()
}

// NewLobby returns a lobby of some size.
func NewLobby(size int) *Lobby { return &Lobby{free: size} }

// Enter adds one of some size, which end must close without waiting. It may leave more than once.
func (l *Lobby) Enter(size int, end func()) (leave func()) {
	l.mu.Lock()
	own := l.present.PushBack(&place{size, end})
	var ousted []func()
	for l.free -= size; l.free < 0 && l.present.Front() != own; {
		ousted = append(ousted, l.remove(l.present.Front()))
	}
	l.mu.Unlock()
	for _, end := range ousted {
		end()
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.remove(own)
	}
}

func (l *Lobby) remove(e *list.Element) (end func()) {
	p := l.present.Remove(e).(*place)
	l.free, p.size = l.free+p.size, 0
	return p.end
}
