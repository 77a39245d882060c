package kv_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
)

// A caller that named no time must not be told that a time is not covered.
func TestTransactionThatOutlivesHistoryRunsAgain(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "1", "b", "2")
	runs := 0
	_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
		if _, err := tx.Get([]byte("a")); err != nil {
			return err
		}
		runs++
		if runs == 1 {
			collect := &wire.Collect{Oldest: uint64(f.put("c", "3"))}
			_, err := f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: collect})
			require.NoError(t, err)
		}
		_, err := tx.Get([]byte("b"))
		return err
	})
	require.NoError(t, err)
	require.Equal(t, 2, runs)
}

// Nor if its snapshot came from a holder whose clock was far ahead, and the next holder refuses it.
func TestSnapshotFromAClockFarAheadIsNotTheCallersFault(t *testing.T) {
	var ahead atomic.Int64
	f := start(t, 1, []string{"m"}, func(c *server.Config) {
		c.Wall = func() time.Time { return time.Now().Add(time.Duration(ahead.Load())) }
	})
	f.put("a", "1", "z", "2")
	// On a slow machine, the true time may catch up between the two reads.
	for runs := 0; runs < 2; {
		runs = 0
		_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
			runs++
			if runs == 1 {
				ahead.Store(int64(time.Second))
			}
			_, err := tx.Get([]byte("a"))
			ahead.Store(0)
			if err == nil {
				_, err = tx.Get([]byte("z"))
			}
			return err
		})
		require.NoError(t, err)
	}
	require.NotErrorIs(t, scanError(f.Scan(f.ctx, waybill.Prefix(""))), waybill.ErrNotCovered)
}

// hookedConn shows each write to a function before it is sent.
type hookedConn struct {
	net.Conn
	before func([]byte)
}

func (c hookedConn) Write(b []byte) (int, error) {
	c.before(b)
	return c.Conn.Write(b)
}

// A deletion that has been collected has no timestamp left to show that other keys were read before it.
func TestGetManyIsOneSnapshotThoughADeletionIsCollectedMeanwhile(t *testing.T) {
	f := start(t, 1, nil)
	early, late := []byte("early"), []byte("read-late")
	f.put(string(early), "before", string(late), "before")
	overtake := sync.OnceFunc(func() {
		moved, err := f.Exec(f.ctx, waybill.NewTxn().Put(early, []byte("after")).Delete(late))
		assert.NoError(t, err)
		collect := &wire.Collect{Oldest: uint64(moved.Timestamp)}
		_, err = f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: collect})
		assert.NoError(t, err)
	})
	slow := f.connect(waybill.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, addr)
		return hookedConn{conn, func(sent []byte) {
			if bytes.Contains(sent, late) {
				overtake()
			}
		}}, err
	}))
	// The last key has a round of requests to itself.
	rows, err := slow.GetMany(f.ctx, append(slices.Repeat([][]byte{early}, 1024), late))
	require.NoError(t, err)
	require.True(t, rows[1024].Deleted)
	require.Equal(t, "after", string(rows[0].Value))
}

// View runs its function five times at most, also if each run takes longer than the history is kept.
func TestViewThatAlwaysOutlivesHistoryEnds(t *testing.T) {
	f := start(t, 1, nil)
	f.put("a", "1", "b", "2")
	runs := 0
	_, err := f.View(f.ctx, func(tx *waybill.Tx) error {
		runs++
		if runs > 12 {
			return errors.New("the test has given up")
		}
		if _, err := tx.Get([]byte("a")); err != nil {
			return err
		}
		collect := &wire.Collect{Oldest: max(uint64(f.put("c", "3")), uint64(tx.ReadTimestamp())+1)}
		require.Eventually(t, func() bool {
			_, err := f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: collect})
			return err == nil
		}, patience, patience/6000)
		_, err := tx.Get([]byte("b"))
		return err
	})
	require.ErrorIs(t, err, waybill.ErrConflict)
	require.LessOrEqual(t, runs, 5)
}
