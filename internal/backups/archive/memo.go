package archive

import (
	"context"
	"sync"
)

// memo keeps what was loaded lately, up to twice a number of bytes. Callers who want the same thing share one load, and no
// failure is kept. It is safe for concurrent use.
type memo[K comparable, V any] struct {
	bytes int

	mu            sync.Mutex
	recent, older map[K]*loaded[V]
	recentBytes   int
}

type loaded[V any] struct {
	done  chan struct{}
	value V
	bytes int
	err   error
	// abandoned says that the load failed because its own caller had gone.
	abandoned bool
}

// entryBytes is about what a memo spends on keeping one value.
const entryBytes = 256

// get returns a value that the caller must not change. load also returns its size.
func (m *memo[K, V]) get(ctx context.Context, key K, load func() (V, int, error)) (value V, _ error) {
	for {
		l, isNew := m.find(key)
		if isNew {
			m.fill(ctx, key, l, load)
			return l.value, l.err
		}
		select {
		case <-l.done:
		case <-ctx.Done():
			return value, ctx.Err()
		}
		if !l.abandoned {
			return l.value, l.err
		}
	}
}

// put keeps a value that the caller has at hand.
func (m *memo[K, V]) put(key K, value V, bytes int) {
	l := &loaded[V]{done: make(chan struct{}), value: value, bytes: bytes}
	close(l.done)
	m.mu.Lock()
	defer m.mu.Unlock()
	m.keep(key, l)
}

func (m *memo[K, V]) find(key K) (l *loaded[V], isNew bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if l = m.recent[key]; l != nil {
		return l, false
	}
	if l = m.older[key]; l == nil {
		l, isNew = &loaded[V]{done: make(chan struct{})}, true
	}
	m.keep(key, l)
	return l, isNew
}

func (m *memo[K, V]) fill(ctx context.Context, key K, l *loaded[V], load func() (V, int, error)) {
	size, sound := 0, false
	l.abandoned = true // in case load panics
	defer close(l.done)
	defer func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if sound {
			l.bytes = size
			m.keep(key, l)
			return
		}
		delete(m.recent, key)
		delete(m.older, key)
	}()
	l.value, size, l.err = load()
	sound, l.abandoned = l.err == nil, l.err != nil && ctx.Err() != nil
}

func (m *memo[K, V]) keep(key K, l *loaded[V]) {
	if m.recentBytes += l.bytes + entryBytes; m.recent == nil || m.recentBytes > m.bytes {
		m.older, m.recent, m.recentBytes = m.recent, map[K]*loaded[V]{}, l.bytes+entryBytes
	}
	m.recent[key] = l
}
