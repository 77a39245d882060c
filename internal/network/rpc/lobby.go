package rpc

import (
	"container/list"
	"sync"
)

// Lobby bounds what callers with no role may keep open. When it is full the oldest gives way, since refusing
// the newest would let a few idle strangers keep out every health check, and every handshake.
type Lobby struct {
	size    int
	mu      sync.Mutex
	present list.List
}

// NewLobby returns a lobby with room for so many.
func NewLobby(size int) *Lobby { return &Lobby{size: size} }

// Enter adds one, which end must close without waiting. It may leave more than once.
func (l *Lobby) Enter(end func()) (leave func()) {
	l.mu.Lock()
	place, endOldest := l.present.PushBack(end), func() {}
	if l.present.Len() > l.size {
		endOldest = l.present.Remove(l.present.Front()).(func())
	}
	l.mu.Unlock()
	endOldest()
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.present.Remove(place)
	}
}
