package rpc

import (
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestAnswerIsFreedOnceWhenItsConnectionEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		end, _ := net.Pipe()
		conn, freed := newCallerConn(end, end, nil, func() {}), 0
		buffers, err := codec{}.Marshal(Watched{Message: &api.KeyValue{Value: make([]byte, 1<<20)}, Conn: conn, Freed: func() { freed++ }})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		synctest.Wait()
		require.Equal(t, 1, freed)
		buffers.Free()
		require.Equal(t, 1, freed)
	})
}
