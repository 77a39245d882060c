package restore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// F5.
func TestFeedIsToldThatAllDisksWerePutBack(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty)
	ctx, cancel := context.WithCancel(c.patience())
	defer cancel()
	seen, ended := make(chan struct{}), make(chan error, 1)
	kept := c.scanned()
	go func() {
		ghost := false
		for event, err := range c.db.Feed(ctx, waybill.Span{}, waybill.FeedOptions{Cursor: kept, Follow: true}) {
			if err != nil {
				ended <- err
			} else if ghost && event.Resolved != 0 {
				close(seen)
			}
			ghost = string(event.Key) == "ghost"
		}
	}()
	saved := c.coldCopy()
	c.write(state{"ghost": "lost"})
	select {
	case <-seen:
	case err := <-ended:
		require.NoError(t, err, "a restart loses nothing")
	}
	lost, err := c.resume(kept)
	require.NoError(t, err)

	given := c.now("").at
	chosen := waybill.At(given.Time().Truncate(time.Millisecond))
	c.putBack(saved)
	require.ErrorIs(t, <-ended, waybill.ErrNotCovered)
	for range 2 {
		_, err = c.resume(lost)
		require.ErrorIs(t, err, waybill.ErrNotCovered)
		require.ErrorIs(t, failureOf(c.resume(given)), waybill.ErrNotCovered)
		require.ErrorIs(t, failureOf(c.resume(chosen)), waybill.ErrNotCovered)
		c.coldCopy()
	}
	for _, since := range []any{kept, unproven(chosen), c.now("").at} {
		_, err = c.resume(since)
		require.NoError(t, err)
	}
}

// F5 and T3.
func TestClockThatIsAheadAtAStartRefusesNoFeed(t *testing.T) {
	t.Parallel()
	var ahead *atomic.Int64
	c := start(t, 3, blobtest.NewMemory().Faulty, func(cfg *server.Config) {
		if by := ahead; by != nil {
			cfg.Wall = func() time.Time { return time.Now().Add(time.Duration(by.Load())) }
		}
	})
	for i := range c.Endpoints() {
		c.Stop(i)
		ahead = new(atomic.Int64)
		ahead.Store(int64(2 * time.Hour))
		c.Launch(i)
		c.eventually("a store that runs", func() bool { return c.KV(i) != nil })
		ahead.Store(0)
		c.AwaitReady(i)
	}
	position := c.scanned()
	for range 2 {
		_, err := c.resume(position)
		require.NoError(t, err)
		c.coldCopy()
	}
}

// F5.
func TestFeedIsToldOfAWriteThatWasLostMomentsAfterTheCopy(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	var saved copies
	var lost waybill.Cursor
	for quick := false; !quick; {
		kept, began := c.now("").at, time.Now()
		saved = c.copyDisks(0)
		c.write(state{"m": began.String()})
		var err error
		lost, err = c.resume(kept)
		require.NoError(t, err)
		quick = time.Since(began) < time.Second
	}
	c.putBack(saved)
	_, err := c.resume(lost)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}
