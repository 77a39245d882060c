package store

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestLoopHandlesNoEventsAfterTheStepThatStoppedItsStore(t *testing.T) {
	s := &Store{cfg: Config{Reactor: reactor.New(), Fatal: func(error) {}}}
	s.cfg.Log = &raftlog.Log{}
	s.ctx, s.cancel = context.WithCancel(t.Context())
	l, handled := newLoop(s), false
	l.inbox.urgent = []event{{run: func() { s.fatal(errors.New("a write failed")) }}}
	l.inbox.add([]event{{run: func() { handled = true }}})

	(&driver{store: s}).drive(l)
	require.Error(t, s.ctx.Err())
	require.False(t, handled)
}

func storeWithLoops(t *testing.T, n int) *Store {
	s := &Store{cfg: Config{Reactor: reactor.New(), Log: &raftlog.Log{}}, ctx: t.Context()}
	began := time.Now()
	s.env.Mono = func() time.Duration { return time.Since(began) }
	s.crew.init(s)
	for range n {
		l := newLoop(s)
		l.driver <- &driver{store: s}
		s.loops = append(s.loops, l)
	}
	return s
}

// runAndRest has a loop run a function, and waits for the iteration to end.
func (l *loop) runAndRest(fn func()) {
	done := make(chan struct{})
	l.post(event{run: func() {
		fn()
		close(done)
	}})
	<-done
	synctest.Wait()
}

func TestLoopsWorkApartOnlyAfterALongIteration(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := storeWithLoops(t, 2)
		var together bool
		look := func() { together = len(s.loops[1].driver) == 0 }

		s.loops[0].runAndRest(look)
		require.True(t, together)

		s.loops[0].runAndRest(func() { time.Sleep(longIteration) })
		s.loops[0].runAndRest(look)
		require.False(t, together)

		time.Sleep(apartTime)
		s.loops[0].runAndRest(func() {})
		s.loops[0].runAndRest(look)
		require.True(t, together)
	})
}

func TestAnEventIsNotLostWhenItsTaskFindsTheLoopTaken(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, handled := storeWithLoops(t, 2), false
		s.loops[0].runAndRest(func() {
			s.loops[1].inbox.add([]event{{run: func() { handled = true }}})
			s.crew.run(s.loops[1])
			require.False(t, handled)
		})
		require.True(t, handled)
	})
}
