package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// P3 and L1 to L10: no write lands beneath a read, whatever any clock does. P5: reads are fresh too, as
// long as monotonic clocks keep running.
func TestLeases(t *testing.T) {
	simulate(t, leases, "lease after release", "lease after failover", "snapshot", "stale read")
}

// cluster is one range's stores, and all that they have told clients.
type cluster struct {
	*run
	desc   *wire.Descriptor
	stores []*store
	// cuts counts the faults that block each path.
	cuts     map[[2]wire.StoreID]int
	calm     bool
	freezing bool

	states       []string
	versions     []hlc.Timestamp
	acknowledged hlc.Timestamp
	reads        []servedRead
}

type servedRead struct{ at, version hlc.Timestamp }

func leases(r *run) {
	const faultTime = 30 * time.Second
	c := newCluster(r, 3+2*r.IntN(2))
	r.every(time.Second+r.upTo(2*time.Second), c.fault)
	r.until(faultTime)
	c.calm = true
	before := c.acknowledged
	r.until(2 * faultTime)
	r.check(c.acknowledged > before, "nothing was written after the faults")
	for _, read := range c.reads {
		i, _ := slices.BinarySearch(c.versions, read.at+1)
		r.check(c.versions[i-1] == read.version, "a read at %d saw version %d, but there is one at %d", read.at, read.version, c.versions[i-1])
	}
}

func newCluster(r *run, n int) *cluster {
	c := &cluster{
		run: r, desc: &wire.Descriptor{Start: keys.Users.Start, End: keys.Users.End},
		cuts: map[[2]wire.StoreID]int{}, freezing: r.oneIn(2), versions: []hlc.Timestamp{0},
	}
	for i := range n {
		s := &store{cluster: c, id: wire.StoreID(i + 1), term: 1}
		for range n {
			s.peers = append(s.peers, &support{store: s})
		}
		c.stores, c.desc.Replicas = append(c.stores, s), append(c.desc.Replicas, &wire.Replica{Store: s.id})
		s.boot()
		r.every(liveness.Tick, func() { s.ifUp(s.askForSupport) })
		r.every(100*time.Millisecond, func() { s.ifUp(s.tick) })
	}
	return c
}

func (s *store) ifUp(do func()) {
	if !s.down {
		do()
	}
}

func (s *store) tick() {
	switch {
	case s.serves() && s.oneIn(30) && !s.calm:
		if to := s.anyStore(); to != s {
			s.handOff(to)
		}
	case s.serves() && s.oneIn(4):
		s.write()
	case s.serves():
		s.read()
	case s.lead != nil && s.oneIn(30):
		s.resign()
	case s.mayVote() && s.oneIn(10):
		s.campaign(false)
	case s.mayVote() && s.led.Term != 0:
		s.release()
	}
	if s.lead != nil && s.oneIn(2) {
		s.replicate()
	}
}

func (c *cluster) anyStore() *store { return c.stores[c.IntN(len(c.stores))] }

// fault mostly hits a leader.
func (c *cluster) fault() {
	if c.calm {
		return
	}
	s, length := c.anyStore(), c.upTo(5*time.Second)
	if i := slices.IndexFunc(c.stores, func(s *store) bool { return s.lead != nil }); i >= 0 && c.oneIn(2) {
		s = c.stores[i]
	}
	switch c.IntN(4) {
	case 0:
		c.note("crash", s.id)
		s.down = true
		c.after(length>>c.IntN(10), s.boot)
	case 1:
		s.jump(2 * length)
	default:
		c.cut(s, length)
		if c.oneIn(2) {
			s.jump(length)
		}
		if c.freezing && !s.frozen && c.oneIn(2) {
			s.freeze(length)
		}
	}
}

func (s *store) jump(length time.Duration) {
	by := s.upTo(8*time.Second) - 4*time.Second
	s.note("clock jump", s.id, by)
	s.skew += by
	s.after(length, func() { s.skew -= by })
}

func (c *cluster) cut(s *store, length time.Duration) {
	whole := c.oneIn(2)
	for _, other := range c.stores {
		for _, path := range [][2]wire.StoreID{{s.id, other.id}, {other.id, s.id}} {
			if whole || c.oneIn(2) {
				c.cuts[path]++
				c.after(length, func() { c.cuts[path]-- })
			}
		}
	}
	c.note("cut", s.id, whole, length)
}

// freeze stops the monotonic clock, and half the time holds the wall clock back too.
func (s *store) freeze(length time.Duration) {
	s.note("freeze", s.id)
	behind := length * time.Duration(s.IntN(2))
	s.frozen, s.frozenAt, s.skew = true, s.now, s.skew-behind
	s.after(length, func() { s.frozen, s.lost, s.skew = false, s.lost+length, s.skew+behind })
}

// send may lose, repeat, delay and reorder. A store ignores the incarnations of a peer before the latest it knows.
func (s *store) send(to *store, deliver func()) {
	if to == s || s.cuts[[2]wire.StoreID{s.id, to.id}] > 0 || !s.calm && s.oneIn(20) {
		return
	}
	delay, incarnation := 10*time.Millisecond, s.incarnation
	if !s.calm && s.oneIn(30) {
		delay = 4 * time.Second
		s.send(to, deliver)
	}
	s.after(s.upTo(delay), func() {
		if known := to.peers[s.id-1]; !to.down && incarnation >= known.incarnation {
			if incarnation > known.incarnation {
				known.end()
			}
			known.incarnation = incarnation
			deliver()
		}
	})
}

func (s *store) broadcast(deliver func(to *store)) {
	for _, to := range s.stores {
		s.send(to, func() { deliver(to) })
	}
}

// agree checks that each entry leaves every replica in the same state.
func (c *cluster) agree(p *command.Progress, newest hlc.Timestamp) {
	state, i := string(command.Encode(p)), int(p.Index)-2
	if i < len(c.states) {
		c.check(c.states[i] == state, "replicas differ at entry %d", p.Index)
		return
	}
	c.states = append(c.states, state)
	if last := c.versions[len(c.versions)-1]; newest != last {
		c.note("write", newest)
		c.check(newest > last, "version %d follows version %d", newest, last)
		c.versions = append(c.versions, newest)
	}
}

func (c *cluster) served(by wire.StoreID, at, version hlc.Timestamp) {
	c.reads = append(c.reads, servedRead{at, version})
	if version < c.acknowledged {
		c.note("stale read", by, at)
		c.check(c.freezing, "store %d served version %d after %d was acknowledged", by, version, c.acknowledged)
	}
}
