package ledger

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// shards is enough that requests seldom meet at a lock.
const shards = 256

// record has the histories of a share's shipments. It holds no pointer for any of them, so however long a run
// goes on, the garbage collector has no more to mark and holds up the requests no longer.
type record struct {
	slots  []slot
	shards [shards]shard
}

// slot is one shipment's part of the record.
type slot struct {
	// known counts its commits. A read that starts now must see at least this version.
	known atomic.Uint32
	// at is where they lie among its shard's, with room up to the next power of two.
	at uint32
}

// shard guards and holds the rest of some shipments' histories.
type shard struct {
	mu     sync.Mutex
	all    []commit
	offers []placedOffer // attempts that may still commit
	purges map[purgeID]purge
}

type placedOffer struct {
	index uint32
	offer
}

// purgeID names a history's nth purge.
type purgeID struct{ index, nth uint32 }

// history is the record of one shipment. Version 0 is the loaded one, and each transaction that commits
// reads version v and writes v+1, so versions form one chain.
type history struct {
	*shard
	*slot
	index uint32
}

func (r *record) history(index uint32) history {
	return history{&r.shards[index%shards], &r.slots[index], index}
}

// commits returns the versions from 1 on. The caller holds h.mu.
func (h history) commits() []commit { return h.all[h.at:][:h.version()] }

// add appends the next version. The caller holds h.mu.
func (h history) add(c commit) {
	known := h.version()
	if known&(known-1) == 0 {
		end := uint32(len(h.all))
		h.all = append(append(h.all, h.commits()...), make([]commit, max(known, 1))...)
		h.at = end
	}
	h.all[h.at+known] = c
	h.known.Store(known + 1)
}

// commit is a version that was acknowledged, or read outside a transaction.
type commit struct {
	writer
	timestamp uint64 // zero until the store tells
	reported  report
}

// report has the round in which a share first reported a commit, and the earliest moment at which that share's machine knew of it.
type report struct {
	round uint32
	at    Moment
}

// offer is an attempt to write a version on top of the one that it read.
type offer struct {
	version uint32
	writer
	parent writer
}

// purge deleted the events below a number, save the survivors.
type purge struct {
	below     uint32
	timestamp uint64
}

func (h history) offer(o offer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.offers = append(h.offers, placedOffer{h.index, o})
}

// withdraw records that the store has refused an attempt.
func (h history) withdraw(o offer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.takeOffer(o.version, o.writer)
	if int(o.version) <= len(h.commits()) && h.commits()[o.version-1].writer == o.writer {
		return fmt.Errorf("version %d was read, but its attempt %d was then refused", o.version, o.attempt)
	}
	return nil
}

// confirm records that the store has called a version committed, in a reply or by showing it.
func (h history) confirm(version uint32, by writer, timestamp uint64, r report) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.extend(version, by, r); err != nil {
		return err
	}
	return h.date(version, timestamp)
}

// extend makes sure that the chain holds a version. What a transaction read counts only once it
// commits, so a version also confirms its parent.
func (h history) extend(version uint32, by writer, r report) error {
	if version == 0 {
		return nil
	}
	if int(version) <= len(h.commits()) {
		if other := h.commits()[version-1].writer; other != by {
			return fmt.Errorf("attempts %d and %d both count as version %d", other.attempt, by.attempt, version)
		}
		if first := &h.commits()[version-1].reported; r.at.before(first.at) {
			first.at = r.at
		}
		return nil
	}
	o, ok := h.takeOffer(version, by)
	if !ok {
		return fmt.Errorf("version %d is visible, but its attempt %d was refused or never made", version, by.attempt)
	}
	if err := h.extend(version-1, o.parent, r); err != nil {
		return err
	}
	h.add(commit{writer: by, reported: r})
	return nil
}

func (h history) takeOffer(version uint32, by writer) (offer, bool) {
	i := slices.IndexFunc(h.offers, func(o placedOffer) bool { return o.index == h.index && o.version == version && o.writer == by })
	if i < 0 {
		return offer{}, false
	}
	o := h.offers[i].offer
	h.offers = slices.Delete(h.offers, i, i+1)
	return o, true
}

// date gives a confirmed version its timestamp, which never changes and rises along the chain.
func (h history) date(version uint32, timestamp uint64) error {
	i, commits := int(version)-1, h.commits()
	switch c := &commits[i]; {
	case timestamp == 0 || timestamp == c.timestamp:
		return nil
	case c.timestamp != 0:
		return fmt.Errorf("version %d has two timestamps, %d and %d", version, c.timestamp, timestamp)
	default:
		c.timestamp = timestamp
	}
	belowParent := i > 0 && timestamp <= commits[i-1].timestamp
	aboveChild := i+1 < len(commits) && commits[i+1].timestamp != 0 && commits[i+1].timestamp <= timestamp
	if belowParent || aboveChild {
		return fmt.Errorf("the timestamp %d of version %d is out of order", timestamp, version)
	}
	return nil
}

// asOf returns the commits up to a timestamp, and the number below which events were purged by then.
func (h history) asOf(timestamp uint64) (commits []commit, purged uint32) {
	if h.version() == 0 {
		return nil, 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	commits = h.commits()
	for len(commits) > 0 && commits[len(commits)-1].timestamp > timestamp {
		commits = commits[:len(commits)-1]
	}
	for _, p := range h.purged() {
		if p.timestamp <= timestamp {
			purged = p.below
		}
	}
	return commits, purged
}

func (h history) recordPurge(p purge) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.purges == nil {
		h.purges = map[purgeID]purge{}
	}
	h.purges[purgeID{h.index, uint32(len(h.purged()))}] = p
}

// purged returns the shipment's purges, in order. The caller holds h.mu.
func (h history) purged() (purges []purge) {
	for {
		p, ok := h.purges[purgeID{h.index, uint32(len(purges))}]
		if !ok {
			return purges
		}
		purges = append(purges, p)
	}
}

// knownBefore reports whether a version was reported in a round before the given one.
func (h history) knownBefore(version, round uint32, at Moment) bool {
	if h.version() < version {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	first := h.commits()[version-1].reported
	return first.round < round || first.at.before(at)
}

// version returns the newest version known to be committed.
func (s *slot) version() uint32 { return s.known.Load() }
