package restore_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// One node holds all the rows' leases and serves all clients. The others take over some of its exports, and pay for them too.
func TestIdleNodesShareTheBackupOfABusyOneAtItsRate(t *testing.T) {
	t.Parallel()
	const ranges, rate, alone = 48, 64 << 10, 12 * time.Second
	c := start(t, 3, blobtest.NewMemory().Faulty, usualLimits)
	_, err := c.db.SetSetting(t.Context(), "backup_rate", fmt.Sprint(rate))
	require.NoError(t, err)
	key := func(i int) []byte { return fmt.Appendf(nil, "k/%02d", i) }
	value := []byte(strings.Repeat("v", int(alone.Seconds())*rate*cores.Available()/ranges))
	for i := range ranges {
		require.NoError(t, c.db.Split(t.Context(), key(i)))
		_, err := c.db.Put(t.Context(), key(i), value)
		require.NoError(t, err)
	}
	for i := range ranges {
		require.NoError(t, c.db.TransferLease(t.Context(), key(i), 1))
	}
	ctx, stop := context.WithCancel(t.Context())
	var client sync.WaitGroup
	defer client.Wait()
	defer stop()
	client.Go(func() { pace.Every(ctx, 5*time.Millisecond, func() { _, _ = c.db.Get(ctx, []byte("k/00-absent")) }) })
	began := time.Now()
	c.backUp()
	t.Log(time.Since(began))
	require.Less(t, time.Since(began), alone*2/3)
	require.Greater(t, time.Since(began), alone/4)
}
