package server_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// T3
func TestNodeWhoseClockIsAheadFoundsNoCluster(t *testing.T) {
	t.Parallel()
	var skews [3]atomic.Int64
	launched := 0
	c := servertest.New(t, 3, func(cfg *server.Config) {
		skew := &skews[launched]
		cfg.Wall, launched = func() time.Time { return time.Now().Add(time.Duration(skew.Load())) }, launched+1
	})
	skews[0].Store(int64(2 * time.Hour))
	for i := range 3 {
		c.Launch(i)
	}
	require.Regexp(t, "clock is (1h59m|2h0m).* ahead of most others", c.Init(0))

	// One other clock that is behind does not stand in the way.
	skews[0].Store(0)
	skews[2].Store(int64(-2 * time.Hour))
	founded := make(chan error)
	go func() { founded <- c.Init(0) }()
	c.AwaitReady(0)
	skews[2].Store(0)
	require.NoError(t, <-founded)
	connect(t, c).put("v")
}
