package store

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/prefetch"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// More keys than this would push each other out of the processor's nearest cache.
const prefetchKeys = 32

// Prefetch brings what requests for the keys will need into the processor's cache.
func (s *Store) Prefetch(keys [][]byte) {
	for some := range slices.Chunk(keys, prefetchKeys) {
		s.prefetched(some)
	}
}

// prefetched returns the replicas that hold up to prefetchKeys keys. It takes all of them through each step
// together, so that their misses overlap.
func (s *Store) prefetched(keys [][]byte) (replicas [prefetchKeys]*replica.Replica) {
	s.index.byKey.Load().findAll(keys, &replicas)
	for _, r := range replicas[:len(keys)] {
		if r != nil {
			r.PrefetchHolder()
		}
	}
	return replicas
}

// prefetchEvents does the same for a loop's events.
func prefetchEvents(events []event) {
	for i := range events {
		prefetch.Struct(events[i].replica)
		prefetch.Struct(events[i].message)
		prefetch.Struct(events[i].receipt)
	}
	for i := range events {
		if e := &events[i]; e.replica != nil {
			e.replica.Prefetch()
			for _, entry := range e.message.GetEntries() {
				prefetch.Slice(entry.Data)
			}
		}
	}
}
