package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const accounts = 24

func account(i int) []byte { return fmt.Appendf(nil, "account/%02d", i) }

// openAccounts gives each account a range of its own.
func openAccounts(ctx context.Context, db *waybill.DB) error {
	for i := range accounts {
		if err := db.Split(ctx, account(i)); err != nil {
			return err
		}
		if _, err := db.Put(ctx, account(i), []byte("0")); err != nil {
			return err
		}
	}
	return nil
}

// The steps are those of docs/tasks/upgrade.md. Each transaction adds one to two accounts in different ranges,
// so one that is lost, repeated or applied in part shows in the sum.
func TestRollingRestartFailsNoRequest(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	c, err := dev.Start(ctx, dev.Config{Binary: binary, Dir: t.TempDir(), Nodes: 3})
	require.NoError(t, err)
	defer c.Close()
	db, err := c.Open(ctx)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, openAccounts(ctx, db))

	var load restartLoad
	clients, running := errgroup.WithContext(ctx)
	for range 8 {
		clients.Go(func() error { return load.run(running, db) })
	}
	goOn := func() { load.awaitCommits(running, t) }
	for _, n := range c.Nodes {
		goOn()
		n.Stop(patience)
		goOn()
		require.NoError(t, n.Start())
		require.NoError(t, n.AwaitReady(ctx))
		eventually(t, "the cluster is healthy", func() bool {
			status, err := db.Status(ctx)
			return err == nil && len(status.Problems) == 0
		})
	}
	goOn()
	load.stop.Store(true)
	require.NoError(t, clients.Wait())
	require.NoError(t, c.Crashed())
	total, err := sumAccounts(ctx, db)
	require.NoError(t, err)
	require.Equal(t, 2*load.committed.Load(), total)
}

type restartLoad struct {
	committed atomic.Int64
	stop      atomic.Bool
}

func (l *restartLoad) awaitCommits(running context.Context, t *testing.T) {
	want := l.committed.Load() + 100
	eventually(t, "transactions commit", func() bool { return l.committed.Load() >= want || running.Err() != nil })
}

func (l *restartLoad) run(ctx context.Context, db *waybill.DB) error {
	for !l.stop.Load() {
		if err := l.round(ctx, db); err != nil {
			return err
		}
	}
	return nil
}

// round has the command line's default timeout, and no retry of its own.
func (l *restartLoad) round(ctx context.Context, db *waybill.DB) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	first := rand.N(accounts / 2)
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		for _, key := range [][]byte{account(first), account(first + 1 + rand.N(accounts/2))} {
			value, err := tx.GetForUpdate(key)
			if err != nil {
				return err
			}
			n, _ := strconv.Atoi(string(value)) // A value that is no number shows in the sum.
			if err := tx.Put(key, []byte(strconv.Itoa(n+1))); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	acknowledged := l.committed.Add(1)
	total, err := sumAccounts(ctx, db)
	if err == nil && (total%2 != 0 || total < 2*acknowledged) {
		return fmt.Errorf("the accounts add up to %d after %d transactions", total, acknowledged)
	}
	return err
}

func sumAccounts(ctx context.Context, db *waybill.DB) (total int64, err error) {
	for row, err := range db.Scan(ctx, waybill.Prefix("account/")) {
		if err != nil {
			return 0, err
		}
		n, err := strconv.ParseInt(string(row.Value), 10, 64)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}
