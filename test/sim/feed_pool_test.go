package sim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// An audience is followers of one prefix each, in one program.
type audience struct {
	mu   sync.Mutex
	seen map[string]watched
	stop func()
}

// watched is what a follower has been given.
type watched struct {
	commits  []waybill.Timestamp
	resolved waybill.Timestamp
	cursor   waybill.Cursor
	err      error
}

// followEach starts an audience. pause, if set, is how long a follower takes over each resolved time.
func (s stage) followEach(prefixes []string, pause func(i int) time.Duration) *audience {
	ctx, cancel := context.WithCancel(context.Background())
	var followers sync.WaitGroup
	c := &audience{seen: map[string]watched{}, stop: func() { cancel(); followers.Wait() }}
	for i, prefix := range prefixes {
		followers.Go(func() {
			var w watched
			for event, err := range s.db.Follow(ctx, waybill.Prefix(prefix), 0) {
				w.err = err
				switch {
				case event.Resolved != 0:
					w.resolved, w.cursor = event.Resolved, event.Cursor
				case err == nil && event.Key[0] != 0:
					w.commits = append(w.commits, event.Timestamp)
					clear(event.Key) // It is the consumer's own.
				}
				c.mu.Lock()
				c.seen[prefix] = w
				c.mu.Unlock()
				if pause != nil && event.Resolved != 0 {
					time.Sleep(pause(i))
				}
			}
		})
	}
	time.Sleep(3 * time.Second)
	return c
}

func (c *audience) of(prefix string) watched {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.seen[prefix]
}

func numberedKeys(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprintf("%s%03d", prefix, i))
	}
	return names
}

func TestFollowersOfOneProgramShareTheirRequests(t *testing.T) {
	onStillStage(t, 3, func(s stage) {
		names := numberedKeys("k", 300)
		for i := 0; i < len(names); i += 30 {
			require.NoError(t, s.db.Split(s.within(patience), []byte(names[i])))
		}
		c := s.followEach(names, nil)
		defer c.stop()
		before := probe.Counts()["export_skipped_idle_range"]
		want := map[string][]waybill.Timestamp{}
		for i := range 30 {
			name := names[i*i%len(names)]
			want[name] = append(want[name], s.written(name))
			time.Sleep(700 * time.Millisecond)
			require.Equal(t, want[name], c.of(name).commits)
		}
		require.Less(t, probe.Counts()["export_skipped_idle_range"]-before, uint64(len(names)), "in 40 periods")
		for _, name := range names {
			require.Equal(t, want[name], c.of(name).commits)
		}
	})
}

// F1. Some miss a round, some are far behind, two overlap with others, and some values are too large to share.
func TestFollowersOfOneProgramEachKeepTheirOwnPace(t *testing.T) {
	onStage(t, 3, func(s stage) {
		names := numberedKeys("k", 12)
		pause := func(i int) time.Duration {
			return [...]time.Duration{0, 0, 700 * time.Millisecond, 0, 3 * time.Second}[i%5]
		}
		c := s.followEach(append(names, "k01", "k"), pause)
		defer c.stop()
		want := map[string][]waybill.Timestamp{}
		for i := range 120 {
			name, value := names[i%len(names)], []byte("v")
			if i%50 == 0 {
				value = make([]byte, 200<<10)
			}
			at, err := s.db.Put(s.within(patience), []byte(name), value)
			require.NoError(t, err)
			want[name] = append(want[name], at)
			time.Sleep(100 * time.Millisecond)
		}
		time.Sleep(7 * time.Second)
		for _, name := range names {
			require.Equal(t, want[name], c.of(name).commits, name)
		}
		require.Len(t, c.of("k01").commits, 20)
		require.Len(t, c.of("k").commits, 120)
	})
}

// followBothSides follows keys from "z" on the last three of six nodes, and from "a" on the first three.
func (s stage) followBothSides() *audience {
	require.NoError(s.t, s.db.Split(s.within(patience), []byte("m")))
	s.place(func(d *wire.Descriptor) []wire.StoreID {
		if d.Span().Contains(keys.User([]byte("z"))) {
			return []wire.StoreID{4, 5, 6}
		}
		return []wire.StoreID{1, 2, 3}
	})
	return s.followEach(append(numberedKeys("z", 6), numberedKeys("a", 6)...), nil)
}

func TestUnavailableRangeHoldsUpOnlyItsOwnFollowers(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		c := s.followBothSides()
		defer c.stop()
		early := s.written("z001")
		for node := 4; node <= 6; node++ {
			s.node(node).crash()
		}
		time.Sleep(3 * time.Second)
		for range 20 {
			at := s.written("a001")
			time.Sleep(700 * time.Millisecond)
			require.Contains(t, c.of("a001").commits, at)
			require.Less(t, c.of("z001").resolved, at)
		}
		for node := 4; node <= 6; node++ {
			s.node(node).start(0)
		}
		late := s.written("z001")
		time.Sleep(10 * time.Second)
		require.Equal(t, []waybill.Timestamp{early, late}, c.of("z001").commits)
	})
}

// F5.
func TestLossEndsOnlyTheFollowersOfItsKeys(t *testing.T) {
	onStillStage(t, 6, func(s stage) {
		c := s.followBothSides()
		defer c.stop()
		putBack := s.copyRunning(4, 5, 6)
		for lost := s.written("z001"); c.of("z001").resolved < lost; {
			time.Sleep(time.Millisecond)
		}
		for _, m := range s.machines[:3] {
			m.crash() // before gossip can tell them
		}
		putBack()
		time.Sleep(30 * time.Second)
		require.ErrorIs(t, c.of("z001").err, waybill.ErrNotCovered)
		_, err := s.resume(waybill.Prefix("z001"), c.of("z001").cursor)
		require.ErrorIs(t, err, waybill.ErrNotCovered)

		at := s.written("a001")
		time.Sleep(time.Second)
		require.Equal(t, []waybill.Timestamp{at}, c.of("a001").commits)
	})
}

// With so many ranges, the present takes a call that the node holds for a while, and it has room for only 10,000.
func TestMoreFollowersStartAtOnceThanANodeTakesCalls(t *testing.T) {
	onStage(t, 1, func(s stage) {
		for _, name := range numberedKeys("k", 80) {
			require.NoError(t, s.db.Split(s.within(patience), []byte(name)))
		}
		s.scanned()
		names := numberedKeys("k", 11_000)
		c := s.followEach(names, nil)
		defer c.stop()
		for _, name := range names {
			require.NoError(t, c.of(name).err)
			require.NotZero(t, c.of(name).resolved)
		}
	})
}
