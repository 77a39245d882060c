package main

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

func TestLatencyIncludesTheWaitForTheNextSend(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() { _ = serve(listener) }()
	alone, ctx, err := team.Join(t.Context(), team.Config{})
	require.NoError(t, err)

	address := listener.Addr().String()
	got, err := measure(ctx, alone, config{servers: []string{address, address}, handles: 2, rate: 2000, every: 100 * time.Millisecond, duration: time.Second})
	require.NoError(t, err)
	require.InDelta(t, 1500, got.PerSecond, 700)
	require.Greater(t, got.P99, 90.0)
}
