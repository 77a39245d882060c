package member

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// The members' lease (M1): a node serves only while it has lately had news of at least half of the members, itself included.
// Nodes that are cut off with fewer thus stop by themselves, and a recovery or a revocation among the others can rely on that.
// It costs no message, since the news is the signs of life that gossip spreads anyway.
const (
	// leaseMargin is how late gossip may be, beyond the time that it takes to spread.
	leaseMargin = 10 * time.Second
	// unseenDelay bounds what the ages of news leave out: the delays below the threshold of allowForDelay, and a period of support.
	unseenDelay = 5 * time.Second
	// recountEvery spaces the counts of a lease that is held.
	recountEvery = time.Second
	forever      = math.MaxInt64
	// Among more members than this, one more or less seldom matters, so a new count waits for the next sign of life.
	toldAtOnceAmong = 16
)

type lease struct {
	// until is a reading of Table.mono.
	until atomic.Int64
	// counted is when that was worked out, or zero if the members have changed since. Table.mu guards it.
	counted time.Time
}

// leaseAmong is how long news counts among so many nodes: 13 s at three, 20 s at 120 and 31 s at 1,000.
func leaseAmong(nodes int) time.Duration { return leaseMargin + spreadAmong(nodes) }

// LeaseEndsWithin returns a time after which, among so many nodes, no news of those that have stopped counts any more.
func LeaseEndsWithin(nodes int) time.Duration { return leaseAmong(nodes) + unseenDelay }

func (t *Table) mono() int64 { return int64(time.Since(t.running.began)) }

// Unborn reports whether a record stands for a life that has ended, by an abandonment or a recovery, or for a next one that has not spoken.
func Unborn(m *wire.Member) bool { return m.Version == 0 && wire.LifeOf(m.Store) > 0 }

// silences returns how long each member that counts has been silent, in order.
func (t *Table) silences(supporters []wire.StoreID) (silences []time.Duration) {
	now := time.Now()
	for _, e := range t.ordered {
		switch store := e.record.Store; {
		case store == t.self || slices.Contains(supporters, store):
			silences = append(silences, 0)
		case !Unborn(e.record) && !removed(t.policy, store):
			silences = append(silences, now.Sub(e.heard))
		}
	}
	slices.Sort(silences)
	return silences
}

// Attendance returns how many members count for the lease, and of how many of those the news is recent enough.
func (t *Table) Attendance() (heard, members int) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	silences := t.silences(nil)
	heard, _ = slices.BinarySearch(silences, leaseAmong(len(t.nodes)))
	return heard, len(silences)
}

// tellView puts what the lease goes by in this node's record, for the others to judge it by once it is silent (R21, W4).
func (t *Table) tellView(members int) {
	own, highest := t.nodes[wire.NodeOf(t.self)], wire.NodeOf(t.ordered[len(t.ordered)-1].record.Store)
	if own.record.CountsMembers == uint32(members) && own.record.HighestNode == highest {
		return
	}
	own.record = own.record.CloneVT()
	own.record.CountsMembers, own.record.HighestNode = uint32(members), highest
	if members <= toldAtOnceAmong {
		t.outbid(own.record.Version)
	}
}

// KeepsLeaseWithout reports whether a node could keep its lease without some others, if it has had no news since a record of its own.
func KeepsLeaseWithout(countsMembers, highestNode uint32, others []wire.StoreID) bool {
	var known uint32
	for _, store := range others {
		if wire.NodeOf(store) <= highestNode {
			known++
		}
	}
	return countsMembers > 0 && 2*known <= countsMembers
}

// renewIfDue works out when the lease ends. The caller holds t.mu.
//
// Heartbeats keep a lease that is held, so that a starved cluster does not stop while its ranges work. They do not bring one back:
// only gossip says what a node has missed.
func (t *Table) renewIfDue() {
	now := t.mono()
	held := now < t.lease.until.Load()
	if held && time.Since(t.lease.counted) < recountEvery {
		return
	}
	var supporters []wire.StoreID
	if held && t.Supporters != nil {
		supporters = t.Supporters()
	}
	silences, until := t.silences(supporters), int64(forever)
	if half := (len(silences) + 1) / 2; half > 1 {
		until = now + int64(leaseAmong(len(t.nodes))-silences[half-1])
	}
	t.lease.until.Store(until)
	t.tellView(len(silences))
	t.lease.counted = time.Now()
}

func (t *Table) renew() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.renewIfDue()
}
