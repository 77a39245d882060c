package ledger

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// history is the record of one shipment that has been written to. Version 0 is the loaded one, and
// each transaction that commits reads version v and writes v+1, so versions form one chain.
type history struct {
	// known is len(commits). A read that starts now must see at least this version.
	known atomic.Uint32

	mu      sync.Mutex
	commits []commit // commits[i] is version i+1
	offers  []offer  // attempts that may still commit
	purges  []purge
}

// commit is a version that was acknowledged, or read outside a transaction.
type commit struct {
	writer
	timestamp uint64 // zero until the store tells
	round     uint32 // in which a share first reported it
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

func (h *history) offer(o offer) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.offers = append(h.offers, o)
}

// withdraw records that the store has refused an attempt.
func (h *history) withdraw(o offer) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.takeOffer(o.version, o.writer)
	if int(o.version) <= len(h.commits) && h.commits[o.version-1].writer == o.writer {
		return fmt.Errorf("version %d was read, but its attempt %d was then refused", o.version, o.attempt)
	}
	return nil
}

// confirm records that the store has called a version committed, in a reply or by showing it.
func (h *history) confirm(version uint32, by writer, timestamp uint64, round uint32) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if err := h.extend(version, by, round); err != nil {
		return err
	}
	return h.date(version, timestamp)
}

// extend makes sure that the chain holds a version. What a transaction read counts only once it
// commits, so a version also confirms its parent.
func (h *history) extend(version uint32, by writer, round uint32) error {
	if version == 0 {
		return nil
	}
	if int(version) <= len(h.commits) {
		if other := h.commits[version-1].writer; other != by {
			return fmt.Errorf("attempts %d and %d both count as version %d", other.attempt, by.attempt, version)
		}
		return nil
	}
	o, ok := h.takeOffer(version, by)
	if !ok {
		return fmt.Errorf("version %d is visible, but its attempt %d was refused or never made", version, by.attempt)
	}
	if err := h.extend(version-1, o.parent, round); err != nil {
		return err
	}
	h.commits = append(h.commits, commit{writer: by, round: round})
	h.known.Store(version)
	return nil
}

func (h *history) takeOffer(version uint32, by writer) (offer, bool) {
	i := slices.IndexFunc(h.offers, func(o offer) bool { return o.version == version && o.writer == by })
	if i < 0 {
		return offer{}, false
	}
	o := h.offers[i]
	h.offers = slices.Delete(h.offers, i, i+1)
	return o, true
}

// date gives a confirmed version its timestamp, which never changes and rises along the chain.
func (h *history) date(version uint32, timestamp uint64) error {
	i := int(version) - 1
	switch c := &h.commits[i]; {
	case timestamp == 0 || timestamp == c.timestamp:
		return nil
	case c.timestamp != 0:
		return fmt.Errorf("version %d has two timestamps, %d and %d", version, c.timestamp, timestamp)
	default:
		c.timestamp = timestamp
	}
	belowParent := i > 0 && timestamp <= h.commits[i-1].timestamp
	aboveChild := i+1 < len(h.commits) && h.commits[i+1].timestamp != 0 && h.commits[i+1].timestamp <= timestamp
	if belowParent || aboveChild {
		return fmt.Errorf("the timestamp %d of version %d is out of order", timestamp, version)
	}
	return nil
}

// asOf returns the commits up to a timestamp, and the number below which events were purged by then.
func (h *history) asOf(timestamp uint64) (commits []commit, purged uint32) {
	if h == nil {
		return nil, 0
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	commits = h.commits
	for len(commits) > 0 && commits[len(commits)-1].timestamp > timestamp {
		commits = commits[:len(commits)-1]
	}
	for _, p := range h.purges {
		if p.timestamp <= timestamp {
			purged = p.below
		}
	}
	return commits, purged
}

func (h *history) recordPurge(p purge) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.purges = append(h.purges, p)
}

// knownBefore reports whether a version was reported in a round before the given one.
func (h *history) knownBefore(version, round uint32) bool {
	if h.version() < version {
		return false
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.commits[version-1].round < round
}

// version returns the newest version known to be committed. A nil history is an unwritten shipment.
func (h *history) version() uint32 {
	if h == nil {
		return 0
	}
	return h.known.Load()
}
