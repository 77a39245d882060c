package e2e

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"strings"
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

// P9: pools of idle connections, which have or have not asked for rows, fill every place that they can get.
func TestIdleClientsKeepOutNeitherARestartedNodeNorAnOperator(t *testing.T) {
	t.Parallel()
	const limit = 512
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c := startCluster(t)
	c.Nodes[2].Stop(patience)
	for _, n := range c.Nodes[:2] {
		require.NoError(t, unix.Prlimit(n.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		for i := range limit {
			pool := &http.Transport{}
			defer pool.CloseIdleConnections()
			req, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+n.HTTP+[]string{"/v1/get", "/ready"}[i%2], strings.NewReader("{}"))
			require.NoError(t, err)
			if resp, err := pool.RoundTrip(req); err == nil {
				_, _ = io.Copy(io.Discard, resp.Body)
				resp.Body.Close()
			}
		}
	}
	require.NoError(t, c.Nodes[2].Start())
	require.NoError(t, c.Nodes[2].AwaitReady(ctx))
	for exec.CommandContext(ctx, binary, "status", "--endpoints", c.Nodes[0].Address).Run() != nil {
		require.NoError(t, ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
}
