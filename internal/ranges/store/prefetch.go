package store

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/prefetch"
)

// More keys than this would push each other out of the processor's nearest cache.
const prefetchKeys = 32

// Prefetch brings what requests for the keys will need into the processor's cache. It takes all of them
// through each step together, so that their misses overlap.
func (s *Store) Prefetch(keys [][]byte) {
	flat := s.index.byKey.Load().flat.Load()
	if flat == nil {
		return
	}
	for some := range slices.Chunk(keys, prefetchKeys) {
		var searches [prefetchKeys]search
		for i := range some {
			searches[i] = flat.begin()
		}
		for left := len(flat.bounds); left > 0; left /= 2 {
			for i, key := range some {
				if searches[i].low < searches[i].high {
					flat.narrow(&searches[i], text(key), false)
				}
			}
		}
		for i := range some {
			if r := flat.owners[searches[i].low]; r != nil {
				r.PrefetchHolder()
			}
		}
	}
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
