package kv_test

import (
	"context"
	"net"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/network/socket"
)

type watchedConn struct {
	net.Conn
	wrote func(int)
}

func (c watchedConn) Write(b []byte) (int, error) {
	c.wrote(len(b))
	return c.Conn.Write(b)
}

// A time such as -10m may lie after the mistake by the second run, which would then put the mistake back.
func TestRevertInDoubtNamesItsTimestamp(t *testing.T) {
	const size = 10 << 10
	f := start(t, 1, nil)
	then := f.put("k", string(make([]byte, size)))
	f.put("k", "a mistake")
	ctx, interrupt := context.WithCancel(f.ctx)
	defer interrupt()
	db := f.connect(waybill.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, addr)
		return watchedConn{conn, func(n int) {
			if n >= size {
				interrupt()
				conn.Close()
			}
		}}, err
	}))
	_, err := db.Revert(ctx, waybill.Span{}, then)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "the timestamp "+then.String())
}

func TestLargeRevertAppliesAtOneTimestampOrNotAtAll(t *testing.T) {
	f := start(t, 1, nil)
	var then waybill.Timestamp
	drop := waybill.NewTxn()
	for i := range 10 {
		then = f.put(strconv.Itoa(i), string(make([]byte, waybill.MaxValueBytes)))
		drop.Delete([]byte(strconv.Itoa(i)))
	}
	_, err := f.Exec(f.ctx, drop)
	require.NoError(t, err)
	held, err := f.Purge(f.ctx, waybill.Prefix("9"), waybill.PurgeOptions{Hold: true})
	require.NoError(t, err)
	_, err = f.Revert(f.ctx, waybill.Span{}, then)
	require.ErrorIs(t, err, waybill.ErrSpanBusy)
	require.NoError(t, f.AbortImport(f.ctx, held.Job))
	left, err := f.Count(f.ctx, waybill.Span{})
	require.NoError(t, err)
	require.Zero(t, left)

	f.put("added", "later")
	done, err := f.Revert(f.ctx, waybill.Span{}, then)
	require.NoError(t, err)
	require.Equal(t, waybill.Reverted{Puts: 10, Deletes: 1, Timestamp: done.Timestamp}, done)
	for at, want := range map[waybill.Timestamp]uint64{done.Timestamp - 1: 1, done.Timestamp: 10} {
		rows, err := f.AsOf(at).Count(f.ctx, waybill.Span{})
		require.NoError(t, err)
		require.Equal(t, want, rows)
	}
}

// Ranges collect their history at different moments, and such a revert could never be finished.
func TestRevertToATimeThatOneRangeHasGivenUpChangesNothing(t *testing.T) {
	f := start(t, 1, []string{"z"})
	add := waybill.NewTxn()
	for i := range 25_000 {
		add.Put([]byte(strconv.Itoa(i)), nil)
	}
	_, err := f.Exec(f.ctx, add)
	require.NoError(t, err)
	then := f.put("z", "old")
	for i := range 25_000 {
		add.Writes[i].Value = []byte("new")
	}
	_, err = f.Exec(f.ctx, add)
	require.NoError(t, err)
	collect := &wire.Collect{Oldest: uint64(f.put("z", "new"))}
	_, err = f.cluster.KV(0).Router().Do(f.ctx, &wire.Request{Key: keys.User([]byte("z")), End: keys.Users.End, Collect: collect})
	require.NoError(t, err)

	done, err := f.Revert(f.ctx, waybill.Span{}, then)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.Zero(t, done.Timestamp)
	require.Equal(t, "new", f.text(f.Get(f.ctx, []byte("0"))))
}
