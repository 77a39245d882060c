package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// P10: a program that opens handles and never closes them loses its new connections, and the others' calls go on.
func TestLeakedConnectionsLeaveTheStoreItsDescriptors(t *testing.T) {
	t.Parallel()
	const limit = 256
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c := startCluster(t)
	db, err := c.Open(ctx)
	require.NoError(t, err)
	defer db.Close()
	value := make([]byte, 512<<10)
	_, _ = rand.Read(value)
	_, err = db.Put(ctx, []byte("k"), value)
	require.NoError(t, err)
	for _, n := range c.Nodes {
		require.NoError(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	}
	leaking, stop := context.WithCancel(ctx)
	defer stop()
	for _, address := range c.Endpoints() {
		for range limit {
			conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			require.NoError(t, err)
			context.AfterFunc(leaking, func() { conn.Close() })
		}
	}

	// That is enough for the log to begin a segment, and for a flush.
	for i := range 160 {
		brief, cancel := context.WithTimeout(ctx, 30*time.Second)
		_, err = db.Put(brief, fmt.Append(nil, i), value)
		cancel()
		require.NoError(t, errors.Join(err, c.Crashed()))
	}
	stop()
	another, err := c.Open(ctx)
	require.NoError(t, err)
	defer another.Close()
	_, err = another.Get(ctx, []byte("k"))
	require.NoError(t, err)
}
