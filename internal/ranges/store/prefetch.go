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
		for _, r := range s.prefetched(some) {
			if r != nil {
				r.PrefetchServe()
			}
		}
	}
}

// prefetched returns the replicas that hold up to prefetchKeys keys. It takes all of them through each step
// together, so that their misses overlap.
func (s *Store) prefetched(keys [][]byte) (replicas [prefetchKeys]*replica.Replica) {
	s.index.byKey.Load().findAll(keys, &replicas)
	for _, r := range replicas[:len(keys)] {
		if r != nil {
			r.PrefetchFront()
		}
	}
	return replicas
}

// prefetchEvents does the same for a loop's events.
func prefetchEvents(events []event) {
	for i := range events {
		prefetch.Struct(events[i].deferral)
	}
	for _, step := range [...]func(*replica.Replica){(*replica.Replica).PrefetchOwn, (*replica.Replica).Prefetch, (*replica.Replica).PrefetchLog} {
		for i := range events {
			if r := events[i].replica; r != nil {
				step(r)
			}
		}
	}
}
