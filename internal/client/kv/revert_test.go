package kv_test

import (
	"context"
	"net"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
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
func TestRevertThatStopsPartWayNamesItsTimestamp(t *testing.T) {
	f := start(t, 1, nil)
	var then waybill.Timestamp
	drop := waybill.NewTxn()
	for i := range 10 {
		then = f.put(strconv.Itoa(i), string(make([]byte, waybill.MaxValueBytes)))
		drop.Delete([]byte(strconv.Itoa(i)))
	}
	_, err := f.Exec(f.ctx, drop)
	require.NoError(t, err)
	ctx, interrupt := context.WithCancel(f.ctx)
	defer interrupt()
	var sent atomic.Int64
	db := f.connect(waybill.WithDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return watchedConn{conn, func(n int) {
			if sent.Add(int64(n)) > 5*waybill.MaxValueBytes {
				interrupt()
			}
		}}, err
	}))
	_, err = db.Revert(ctx, waybill.Span{}, then)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "the timestamp "+then.String())
}
