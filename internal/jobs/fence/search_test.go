package fence

import (
	"hash/maphash"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
)

// S12 and S16, in all of this file.

// history is the events that have led to a world.
type history struct {
	before *history
	event  string
}

func (h *history) String() string {
	var events []string
	for ; h != nil; h = h.before {
		events = append(events, h.event)
	}
	slices.Reverse(events)
	return strings.Join(events, "\n")
}

// search visits every world that can follow from one, and returns a shortest history that breaks a promise which begins with some words, or "".
func search(t *testing.T, first world, wanted string) string {
	type reached struct {
		world
		by *history
	}
	first.last, first.now, first.written = &chainpb.Word{Number: 1}, period, period+writtenAt
	first.backupEnd = first.now
	seed, visited := maphash.MakeSeed(), map[uint64]bool{}
	var found *history
	var switched int
	for queue := []reached{{world: first}}; len(queue) > 0 && found == nil; queue = queue[1:] {
		from := &queue[0]
		from.events(func(name string, change func(*world)) {
			w := from.world
			change(&w)
			if w.primaryWrites() {
				w.written = w.now + writtenAt
			}
			if w == from.world {
				return
			}
			key := w.key(seed)
			if visited[key] {
				return
			}
			visited[key] = true
			by := &history{from.by, name}
			if promise := w.broken(); promise != "" && strings.HasPrefix(promise, wanted) {
				found = &history{by, "=> " + promise}
			}
			if w.standbys[0].open && w.standbys[0].whole {
				switched++
			}
			queue = append(queue, reached{w, by})
		})
	}
	t.Logf("%d worlds, of which %d follow a switch", len(visited), switched)
	require.True(t, found != nil || switched > 0, "no switch succeeds")
	return found.String()
}

func pair(orders, faults, unfences int) world {
	w := world{orders: orders, faults: faults, unfences: unfences}
	w.standbys[0].attempt.Standby = "b"
	return w
}

func TestNoShortHistoryLosesAWriteOrLeavesTwoWriters(t *testing.T) {
	rivals := pair(2, 1, 1)
	rivals.standbys[1].attempt.Standby = "c"
	for name, w := range map[string]world{"two orders": pair(2, 2, 1), "three orders": pair(3, 1, 1), "two standbys": rivals} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if found := search(t, w, ""); found != "" {
				t.Fatal(found)
			}
		})
	}
}

func TestSearchFindsEachFlaw(t *testing.T) {
	const lost, two, stuck = "a switch has lost a write", "two clusters take writes", "writes are refused"
	for flaw, c := range map[flaw]struct {
		in     world
		breaks string
	}{
		usesOldOffer:     {pair(2, 1, 1), lost},
		usesOldFence:     {pair(2, 1, 1), lost},
		outlivesStop:     {pair(1, 1, 1), lost},
		opensUnasked:     {pair(1, 1, 1), lost},
		asksAfterFence:   {pair(2, 1, 0), two},
		confirmsFromAfar: {pair(2, 2, 1), two},
		advisesUnfence:   {pair(1, 0, 1), two},
		sweepsByClock:    {pair(1, 1, 0), stuck},
		keepsSighting:    {pair(1, 2, 1), stuck},
	} {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			c.in.flaw = flaw
			found := search(t, c.in, c.breaks)
			t.Log(found)
			require.Contains(t, found, "=> "+c.breaks)
		})
	}
}
