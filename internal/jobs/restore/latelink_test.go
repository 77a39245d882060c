package restore_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// dial connects to one node, which runs the jobs that it is asked for.
func (c *cluster) dial(i int) grpc.ClientConnInterface {
	conn, err := rpc.Dial(c.Endpoints()[i], rpc.Options{})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	return conn
}

// gates holds up the first blob call of each of several kinds.
type gates struct {
	c    *cluster
	held []func(context.Context, blobtest.Call) error
}

func (gs *gates) add(match func(blobtest.Call) bool) *gate {
	g := &gate{reached: make(chan struct{}), opened: make(chan struct{})}
	gs.held = append(gs.held, func(ctx context.Context, call blobtest.Call) error {
		if !match(call) || g.seen.Add(1) > 1 {
			return nil
		}
		close(g.reached)
		select {
		case <-g.opened:
			return nil
		case <-ctx.Done():
			return blobtest.Unreachable()
		}
	})
	held := gs.held
	gs.c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		for _, hold := range held {
			if err := hold(ctx, call); err != nil {
				return err
			}
		}
		return nil
	})
	return g
}

// expireSlowlyOn has a node start an expiry of all that can go, and holds up one chain's marker until finish is called.
func (gs *gates) expireSlowlyOn(node int, number uint32) (finish func()) {
	c := gs.c
	marking := gs.add(calls(blobtest.OpPutIfAbsent, chain.ExpiredName(number), false))
	id := api.NewJobID()
	_, err := api.NewBackupsClient(c.dial(node)).StartExpiry(c.t.Context(), &api.StartExpiryRequest{Job: id, Url: chainURL, Before: uint64(c.now("").at), Apply: true})
	require.NoError(c.t, err)
	marking.await(c.t)
	return func() {
		marking.open()
		_, err := c.db.WaitExpiry(c.t.Context(), waybill.JobID(id), nil)
		require.NoError(c.t, err)
	}
}

// B9: a backup loses a place in chain 1, chooses one in chain 2 as that expires, and loses its node before it looks for heirs.
func TestBackupThatLostARaceAndItsNodeStillLooksForHeirs(t *testing.T) {
	c := seeded(t, 3)
	c.awaitProblem("")
	c.backUp()
	gs := &gates{c: c}
	sending := gs.add(calls(blobtest.OpPutIfAbsent, chain.ID{Chain: 1, Link: 1}.ManifestName(), false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	sending.await(t)
	c.backUp()
	c.backUpInFull()
	reading := gs.add(calls(blobtest.OpGet, chain.ID{Chain: 2}.ManifestName(), false))
	sending.open()
	reading.await(t)
	c.backUpInFull()
	job, err := c.db.Job(t.Context(), id)
	require.NoError(t, err)
	finish := gs.expireSlowlyOn(job.Node%3, 2)

	c.write(state{"late": "committed during the expiry"})
	pinning := gs.add(calls(blobtest.OpPut, chain.PinsPrefix, false))
	reading.open()
	pinning.await(t)
	c.crashOwner(id)
	_, err = c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	finish()
	c.requireLatest()
}

// B9: the heir that an expiry has seen is away when a backup looks for it.
func TestBackupAddsNothingToAChainWhoseHeirIsAway(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.backUpInFull()
	finish := (&gates{c: c}).expireSlowlyOn(0, 1)
	store, away := c.store(chainURL), map[string][]byte{}
	for _, name := range []string{chain.ID{Chain: 2}.ManifestName(), chain.ID{Chain: 2}.HeadName()} {
		content, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		away[name] = content
		c.remove(name)
	}
	c.write(state{"late": "committed during the expiry"})
	id, err := c.startBackupTo(chainURL, 1)
	require.NoError(t, err)
	_, failure := c.db.WaitBackup(t.Context(), id, nil)
	for name, content := range away {
		require.NoError(t, store.Put(t.Context(), name, content))
	}
	finish()
	if failure != nil {
		require.ErrorIs(t, failure, waybill.ErrDamaged)
		c.backUp()
	}
	c.requireLatest()
}

// B8: the hold on history has moved on with chain 1 by the time that a cancelled full backup's manifest arrives.
func TestBackupsGoOnAfterAFullLinkThatArrivedLate(t *testing.T) {
	c := seeded(t, 1)
	_, err := c.db.SetSetting(t.Context(), "history", "2s")
	require.NoError(t, err)
	first := c.backUp()
	name, store := chain.ID{Chain: 2}.ManifestName(), c.store(chainURL)
	sent := c.holdFirst(calls(blobtest.OpPutIfAbsent, name, true))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	sent.await(t)
	manifest, err := store.Get(t.Context(), name)
	require.NoError(t, err)
	c.remove(name)
	_, _ = c.db.CancelJob(t.Context(), id)
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	between := c.now("between the two chains' ends")
	c.write(state{"k/000": "overwritten"})
	time.Sleep(time.Second) // A collection takes no smaller step.
	c.backUp()
	c.write(state{"k/000": "kept for the chain"})
	held := c.now("held")
	c.collectedPast("k/000", between.at)

	require.NoError(t, store.Put(t.Context(), name, manifest))
	last := c.backUp()
	c.requireRestores(between, held, c.at("the end", last.End))
	windows := c.catalog().Windows(nil)
	require.Len(t, windows, 1)
	require.EqualValues(t, first.Start, windows[0].Start)
}

// B10: the disks go back to when a backup was sending a manifest, whose place a rival then took.
func TestBackupThatLostItsPlaceInLostHistoryStartsANewChain(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	sending := c.holdManifest(chain.ID{Chain: 1, Link: 1})
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	sending.await(t)
	saved := c.copyDisks(0)
	c.write(state{"lost": "only in the rival's link"})
	c.backUp()

	c.putBack(saved)
	link, err := c.db.WaitBackup(c.patience(), id, nil)
	require.NoError(t, err)
	require.EqualValues(t, 2, link.Chain)
	c.requireLatest()
}

// A refusal answers only the last try. The one before it may still be on its way.
func TestBackupThatIsRefusedAfterItSentItsManifestHasAnUnknownOutcome(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"same owner": false, "next owner": true} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			var sent atomic.Bool
			c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
				switch {
				case !calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false)(call):
					return nil
				case sent.Swap(true):
					return api.Errorf(api.Code_PERMISSION_DENIED, "the credentials have ended")
				case restart:
					<-ctx.Done()
				}
				return blobtest.Unreachable()
			})
			id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
			require.NoError(t, err)
			c.eventually("the first try", sent.Load)
			if restart {
				c.putBack(c.copyDisks(0))
			}
			_, err = c.db.WaitBackup(c.patience(), id, nil)
			require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
			require.ErrorContains(t, err, "the credentials have ended")
		})
	}
}
