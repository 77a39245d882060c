package member

import (
	"cmp"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

var probeOutbid = probe.New("member_outbid_own_older_record")

// outbidMargin is more beats than gossip takes to spread. With less, a twin that goes on beating might never hear that it is outbid.
const outbidMargin = 64

// never is the age of a record that was read from disk.
const never = math.MaxUint32 * time.Millisecond

// Table is one node's view of the members. It is safe for concurrent use. The messages that it
// returns are shared and must not be changed.
type Table struct {
	// Now reads the node's clock. It may be replaced before the table is used.
	Now func() hlc.Timestamp
	// Jumps, if set before then, travel and are saved with the table, so that a node which restarts or joins knows them too (T4).
	Jumps *hlc.Jumps
	// Supporters, if set before then, returns the stores that answer this one's heartbeats now.
	Supporters func() []wire.StoreID

	cluster    uint64
	self       wire.StoreID
	session    uint64
	superseded chan struct{}
	contested  chan string
	rival      chan wire.StoreID
	// putBacks counts the times that a record's WentBack has risen.
	putBacks atomic.Uint64
	running  running
	run      runState
	lease    lease

	mu             sync.RWMutex
	nodes          map[uint32]*entry
	ordered        []*entry // by node number
	givenUp        []wire.StoreID
	expected       []wire.StoreID // see Expect
	policy         *wire.Policy
	policySequence uint64
	sequence       uint64 // counts changes, so that a peer can ask for those it lacks
	changed        chan struct{}
}

type entry struct {
	record   *wire.Member
	heard    time.Time
	sequence uint64
	// lineage is the runs before the record's own, and lineageSequence the change that brought them.
	lineage         []*wire.LogPosition
	lineageSequence uint64
}

// NewTable returns a table that holds only this node's own record.
func NewTable(cluster uint64, self *wire.Member) *Table {
	t := &Table{
		Now:        hlc.NewClock(time.Now).Now,
		cluster:    cluster,
		self:       self.Store,
		session:    rand.Uint64() | 1,
		superseded: make(chan struct{}),
		contested:  make(chan string, 1),
		rival:      make(chan wire.StoreID, 1),
		nodes:      map[uint32]*entry{},
		changed:    make(chan struct{}),
	}
	t.running.began = time.Now()
	t.run.awakeUntil.Store(forever)
	t.lease.until.Store(forever)
	t.put(self, 0)
	return t
}

// Cluster returns the cluster's ID.
func (t *Table) Cluster() uint64 { return t.cluster }

// Self returns this node's store.
func (t *Table) Self() wire.StoreID { return t.self }

// Members returns the latest life of every node that has not been removed, this one included, in order
// of node number.
func (t *Table) Members() []*wire.Member {
	policy := t.Policy()
	return slices.DeleteFunc(t.Everyone(), func(m *wire.Member) bool { return removed(policy, m.Store) })
}

// Everyone is Members with the nodes that have been removed.
func (t *Table) Everyone() []*wire.Member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	members := make([]*wire.Member, len(t.ordered))
	for i, e := range t.ordered {
		members[i] = e.record
	}
	return members
}

// Stores returns the stores of Members.
func (t *Table) Stores() []wire.StoreID {
	var stores []wire.StoreID
	for _, m := range t.Members() {
		stores = append(stores, m.Store)
	}
	return stores
}

// Slow reports whether a store's node says that it is much slower than its peers, or lately was.
func (t *Table) Slow(store wire.StoreID) bool { return t.Node(wire.NodeOf(store)).GetSlow() }

// Node returns the latest life of the node with the given number, or nil.
func (t *Table) Node(number uint32) *wire.Member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if e := t.nodes[number]; e != nil {
		return e.record
	}
	return nil
}

// Address returns where a store listens, unless it is unknown, superseded or removed.
func (t *Table) Address(store wire.StoreID) (string, bool) {
	if m := t.Node(wire.NodeOf(store)); m != nil && m.Store == store && !t.Removed(store) {
		return m.Address, true
	}
	return "", false
}

// Superseded reports whether the store's node has taken a later life. Such a store never returns.
func (t *Table) Superseded(store wire.StoreID) bool {
	return wire.LifeOf(t.Node(wire.NodeOf(store)).GetStore()) > wire.LifeOf(store)
}

// Retired is closed once gossip shows that this node's own store is superseded.
func (t *Table) Retired() <-chan struct{} { return t.superseded }

// Contested gives the address in a record of this store that gossip has brought, and this run did not write. It is meant for one receiver.
func (t *Table) Contested() <-chan string { return t.contested }

// Live reports whether the store gave a sign of life lately: within 3 s in a cluster of three, 10 s
// at 120 nodes and 21 s at 1,000.
func (t *Table) Live(store wire.StoreID) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	e := t.nodes[wire.NodeOf(store)]
	return e != nil && e.record.Store == store && t.live(e)
}

func (t *Table) live(e *entry) bool {
	return e.record.Store == t.self || time.Since(e.heard) < spreadAmong(len(t.nodes))
}

// spreadAmong is how long a sign of life may take to reach all of so many nodes.
func spreadAmong(nodes int) time.Duration {
	hops := time.Duration(bits.Len(uint(nodes)))
	return time.Second + 2*beatPeriodAmong(nodes) + hops*intervalAmong(nodes)
}

// Interval returns the time between two exchanges with a partner when nothing is urgent.
func (t *Table) Interval() time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return intervalAmong(len(t.nodes))
}

func intervalAmong(nodes int) time.Duration {
	return min(max(time.Duration(nodes)*intervalPerNode, exchangeInterval), longestInterval)
}

// beatPeriodAmong grows with the cluster, which caps the records that a node takes in at 200 a second.
func beatPeriodAmong(nodes int) time.Duration {
	return max(intervalAmong(nodes), time.Duration(nodes)*5*time.Millisecond)
}

// Update edits a copy of this node's own record. A change of state spreads at once, and new counts
// with the next sign of life. edit must not call the table.
func (t *Table) Update(edit func(*wire.Member)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	own := t.nodes[wire.NodeOf(t.self)]
	next := own.record.CloneVT()
	edit(next)
	if differs(own.record, next) {
		next.Version++
		t.put(next, 0)
	} else {
		own.record = next
	}
}

// Changed returns a channel that is closed at the next change of any member's life, address, zone
// or state, of the policy, and when a silent member is heard again.
func (t *Table) Changed() <-chan struct{} {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.changed
}

func (t *Table) announce() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// DiskExhausted reports whether a member's disk is past the limit for deletions.
func DiskExhausted(m *wire.Member) bool {
	return m.DiskFull && m.DiskUsedBytes >= diskspace.Deletions.Of(m.DiskTotalBytes)
}

// differs reports whether two records of a node differ in more than their load.
func differs(a, b *wire.Member) bool {
	return a.Store != b.Store || a.Address != b.Address || a.Zone != b.Zone || a.State != b.State || a.DiskFull != b.DiskFull || DiskExhausted(a) != DiskExhausted(b) ||
		a.Slow != b.Slow || a.OnProbation != b.OnProbation || a.Protocol != b.Protocol || findingsDiffer(a, b) || incarnation(a) != incarnation(b)
}

func (t *Table) put(m *wire.Member, age time.Duration) {
	t.sequence++
	number := wire.NodeOf(m.Store)
	e := t.nodes[number]
	if e == nil {
		e = &entry{}
		at := sort.Search(len(t.ordered), func(i int) bool { return wire.NodeOf(t.ordered[i].record.Store) > number })
		t.nodes[number], t.ordered = e, slices.Insert(t.ordered, at, e)
	}
	old := *e
	*e = entry{record: m, heard: time.Now().Add(-age), sequence: t.sequence}
	e.keepRuns(&old)
	if m.WentBack > old.record.GetWentBack() {
		t.putBacks.Add(1)
	}
	if old.record == nil || old.record.Store != m.Store || Unborn(old.record) != Unborn(m) {
		t.lease.counted = time.Time{}
	}
	if old.record == nil || differs(old.record, m) || (!t.live(&old) && t.live(e)) {
		t.announce()
	}
}

// beat gives a sign of life, and returns when the next is due.
func (t *Table) beat() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.outbid(t.nodes[wire.NodeOf(t.self)].record.Version)
	return beatPeriodAmong(len(t.nodes))
}

// outbid reissues this node's record above the given version.
func (t *Table) outbid(version uint64) {
	next := t.nodes[wire.NodeOf(t.self)].record.CloneVT()
	next.Version = version + 1
	t.put(next, 0)
}

// Merge takes in whatever is newer in another node's records, which it keeps.
func (t *Table) Merge(news *wire.Gossip) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.heeds(news) {
		return
	}
	defer t.renewIfDue()
	t.hearAges(news)
	t.setPolicy(news.Policy)
	for _, m := range news.Members {
		known := t.nodes[wire.NodeOf(m.Store)]
		if known != nil && known.record.Store == m.Store {
			m = t.compareRuns(known, m)
		}
		if m.Store == t.self && (newer(m, known.record) || m.Address != known.record.Address) {
			select {
			case t.contested <- m.Address:
			default:
			}
		}
		age := time.Duration(m.AgeMs) * time.Millisecond
		switch {
		case known != nil && m.Store != t.self && !newer(known.record, m) && time.Since(known.heard) >= never && age < never:
			t.put(m, age) // The record on disk is still the newest, so a quick restart need not wait for the next.
		case known != nil && !newer(m, known.record):
		case m.Store == t.self:
			// This record dates from before a restart, or is that of a copy of this store.
			probeOutbid.Hit()
			t.outbid(m.Version + outbidMargin)
			t.announce()
		case wire.NodeOf(m.Store) == wire.NodeOf(t.self):
			t.retire()
		default:
			t.put(m, age)
		}
	}
}

func newer(a, b *wire.Member) bool {
	return cmp.Or(cmp.Compare(wire.LifeOf(a.Store), wire.LifeOf(b.Store)), cmp.Compare(a.Version, b.Version)) > 0
}

func (t *Table) retire() {
	select {
	case <-t.superseded:
	default:
		close(t.superseded)
	}
}

// Since returns a copy of what changed after a place in the table's sequence. Zero gives all of it.
func (t *Table) Since(sequence uint64) *wire.Gossip {
	t.mu.RLock()
	defer t.mu.RUnlock()
	news := &wire.Gossip{Cluster: t.cluster, From: t.self, GivenUp: t.givenUp, Session: t.session, Sequence: t.sequence}
	if t.policySequence > sequence {
		news.Policy = t.policy
	}
	t.tellAges(news)
	now := time.Now()
	for _, e := range t.ordered {
		if e.sequence > sequence {
			m := e.record.CloneVT()
			if e.lineageSequence > sequence {
				m.Runs = slices.Concat(e.lineage, m.Runs)
			}
			m.AgeMs = uint32(min(now.Sub(e.heard), never).Milliseconds())
			news.Members = append(news.Members, m)
		}
	}
	return news
}
