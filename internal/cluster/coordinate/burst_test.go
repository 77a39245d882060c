package coordinate_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// racing says that the race detector is on. Its cost for each step grows with the number of goroutines.
var racing bool

// P10: commits across the same two ranges that share no key all succeed, however many come at once, and
// take CPU time in proportion to their number.
func TestBurstOfCommitsAcrossRanges(t *testing.T) {
	c := servertest.Start(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), 4*servertest.Patience)
	defer cancel()
	db, err := waybill.Open(ctx, c.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Split(ctx, []byte("a"), []byte("z")))

	sent := 0
	burst := func(n int) time.Duration {
		var group errgroup.Group
		began, start := cpuTime(t), make(chan struct{})
		for i := sent; i < sent+n; i++ {
			txn := waybill.NewTxn().Add(fmt.Appendf(nil, "a%d", i), 1).Add(fmt.Appendf(nil, "z%d", i), 1)
			group.Go(func() error {
				<-start
				_, err := db.Exec(ctx, txn)
				return err
			})
		}
		close(start)
		require.NoError(t, group.Wait())
		sent += n
		return cpuTime(t) - began
	}
	// Many small bursts on both sides of the large one meet the same machine as it does.
	few, many := 1000, 16_000
	if racing {
		few, many = 64, 1024
	}
	var apart time.Duration
	for range many / few / 2 {
		apart += burst(few)
	}
	together := burst(many)
	for range many / few / 2 {
		apart += burst(few)
	}
	t.Logf("%d commits took %v of CPU at once, and %v in bursts of %d", many, together, apart, few)
	require.True(t, together < 2*apart || racing)

	rows := 0
	for row, err := range db.Scan(ctx, waybill.Span{}) {
		require.NoError(t, err)
		require.Equal(t, "1", string(row.Value))
		rows++
	}
	require.Equal(t, 2*sent, rows)
}

func cpuTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
