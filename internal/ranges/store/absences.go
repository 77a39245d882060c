package store

import (
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// longestReturn bounds how long after a store's return its leaders are given to find out what it lacks.
const longestReturn = 5 * time.Minute

// absence is a time in which this store was out of touch with another, perhaps with short breaks.
type absence struct {
	// It lasted from since to last, and had no break from unbroken on.
	since, unbroken, last time.Duration
	over                  bool
}

// counts reports whether the other store may still lack entries, given for how long it cannot have missed any.
func (a absence) counts(now, spared time.Duration) bool {
	return now < a.last+RetainTime+min(a.last-a.since-spared, longestReturn)
}

// absences has those of the stores that are away or lately were.
type absences map[wire.StoreID]absence

// note is told whether a store is away now.
func (all absences) note(store wire.StoreID, away bool, now time.Duration) {
	switch a, known := all[store]; {
	case !away && known:
		a.over = true
		all[store] = a
	case !away:
	case !known || !a.counts(now, 0) && a.over:
		all[store] = absence{since: now, unbroken: now, last: now}
	case a.over:
		all[store] = absence{since: a.since, unbroken: now, last: now}
	default:
		a.last = now
		all[store] = a
	}
}

// concern reports whether a replica of a range may lack entries.
func (all absences) concern(d *wire.Descriptor, now time.Duration) bool {
	return slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool {
		a, known := all[r.Store]
		return known && a.counts(now, all.spared(d, r.Store))
	})
}

// spared returns for how much of a store's absence the range's third voter was away too, as it seems to a store that is
// itself cut off. Whatever committed then did so without this store, and so is on both the others.
func (all absences) spared(d *wire.Descriptor, store wire.StoreID) (overlap time.Duration) {
	if len(d.Replicas) != 3 || !d.Settled() {
		return 0
	}
	a := all[store]
	for _, r := range d.Replicas {
		if third, known := all[r.Store]; known && r.Store != store {
			overlap = max(min(a.last, third.last)-max(a.unbroken, third.unbroken), 0)
		}
	}
	return overlap
}

// wantsOfAbsent returns all entries of the ranges that an absence concerns.
func (s *Store) wantsOfAbsent() (wants []raftlog.Want) {
	s.index.mu.RLock()
	peers := slices.Collect(maps.Keys(s.index.shared))
	s.index.mu.RUnlock()
	now, absent, counts := s.env.Mono(), absences{}, false
	for _, peer := range peers {
		if a, known := s.retention.absent[peer]; known {
			absent[peer] = a
		}
		p := s.cfg.Liveness.Peer(peer)
		absent.note(peer, p.Grant().Until <= now && !p.Lost(), now)
		a, known := absent[peer]
		counts = counts || known && a.counts(now, 0)
	}
	if s.retention.absent = absent; !counts {
		return nil
	}
	for _, r := range s.index.all() {
		if absent.concern(r.Route().Range, now) {
			wants = append(wants, raftlog.Want{Group: r.ID()})
		}
	}
	return wants
}
