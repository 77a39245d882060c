package store_test

import (
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/bubble"
)

var searchDepth = flag.Int("search-depth", 1, "how many moves a history with an old disk has at most, where an interruption counts as one")

var searchPermits = flag.Bool("search-permits", false, "have permits in all histories, and not only in those that end with an ousted holder")

// R4, R6, R14 to R16, L11. A history is an opening, some moves, and an ending that puts one disk back. One move may be interrupted:
// what follows then begins at each of its messages and syncs in turn. journal/decisions/search.md says what that covers.
func TestNoShortHistoryWithOneOldDiskLosesAWrite(t *testing.T) {
	openings, depth := openings, *searchDepth
	if bubble.Raced {
		openings, depth = openings[:1], 0
	}
	for _, o := range openings {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			history{opening: o, interrupted: -1, whereabouts: o.whereabouts}.search(t, depth)
		})
	}
}

type history struct {
	opening opening
	moves   []move
	// interrupted is the index of a move, or -1.
	interrupted int
	whereabouts whereabouts
}

// search plays the history with each ending, and then each longer one.
func (h history) search(t *testing.T, depth int) {
	interrupting := len(h.moves) > 0 && h.interrupted == len(h.moves)-1
	for _, e := range endings(h.whereabouts) {
		t.Run(e.String(), func(t *testing.T) {
			moment := 1
			for h.play(t, e, moment) {
				moment++
			}
			t.Log("histories:", moment)
		})
	}
	for _, m := range moves(h.whereabouts) {
		if depth == 0 || interrupting && m.kind == startsOrStops && h.moves[h.interrupted].kind == startsOrStops {
			continue
		}
		longer := h
		longer.moves, longer.whereabouts = append(slices.Clip(h.moves), m), m.leaves
		longer.branch(t, m.name, depth-1)
		if depth > 1 && h.interrupted < 0 && m.kind != passive {
			longer.interrupted = len(h.moves)
			longer.branch(t, "amid "+m.name, depth-2)
		}
	}
}

func (h history) branch(t *testing.T, name string, depth int) {
	t.Run(name, func(t *testing.T) {
		if len(h.moves) == 1 {
			t.Parallel()
		}
		h.search(t, depth)
	})
}

// play reports whether the interrupted move lasted until the given one of its moments.
func (h history) play(t *testing.T, e ending, moment int) (reached bool) {
	RunOnSupport(t, h.opening.stores, func(c *Cluster) {
		c.T.Cleanup(func() {
			if c.T.Failed() && h.interrupted >= 0 {
				c.T.Log("interrupted at moment", moment)
			}
		})
		if e.hedges() {
			c.AllowHedges()
		}
		permits := *searchPermits || e.plot == ousted
		c.SetPermits(permits)
		h.opening.make(c)
		s := newStage(c, h.whereabouts.stores())
		s.hedges, s.permits = e.hedges(), permits
		defer s.moving.Wait()
		for i, m := range h.moves {
			if i == h.interrupted {
				reached = s.interrupt(m, moment)
				continue
			}
			m.make(s)
			s.moving.Wait()
			s.write(time.Second)
		}
		e.play(s, h.whereabouts)
	})
	return reached
}

// stage is a cluster in which messages and syncs take time, so that a fault can come between any two.
type stage struct {
	*Cluster
	// stores leaves out those that are only keepers.
	stores []wire.StoreID
	// moments has a value offered at each range message, call and sync.
	moments chan struct{}
	moving  sync.WaitGroup
	// hedges says that every write and read is also asked for by a hedged read.
	hedges bool
	// permits says that the followers are asked to replace the holder of each write that is late.
	permits bool
	// writes counts the rounds of writes, and acknowledged has the keys that each range took.
	writes       int
	acknowledged [len(searchKeys)][]string
}

func newStage(c *Cluster, stores []wire.StoreID) *stage {
	s := &stage{Cluster: c, stores: stores, moments: make(chan struct{})}
	pass := func(after time.Duration) bool {
		select {
		case s.moments <- struct{}{}:
		default:
		}
		time.Sleep(after)
		return true
	}
	c.Delay(time.Millisecond)
	c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool { return pass(0) })
	c.SetSealFilter(func(*wire.SealRequest) bool { return pass(time.Millisecond) })
	c.OnSync(func() { pass(100 * time.Microsecond) })
	return s
}

// interrupt begins a move, and returns at the given one of its moments, or else false at its end.
func (s *stage) interrupt(m move, moment int) bool {
	ended := make(chan struct{})
	s.moving.Go(func() {
		defer close(ended)
		time.Sleep(time.Nanosecond) // until the loop below listens
		m.make(s)
	})
	for range moment {
		select {
		case <-s.moments:
			time.Sleep(time.Nanosecond) // All that happens at one time is one moment.
		case <-ended:
			return false
		}
	}
	return true
}
