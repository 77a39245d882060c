package restore_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// X6. This is a restore of all keys, to a time before the payment, whose job has got no further than its commit.
func TestRepeatAppliesAsSoonAsARestoreHasCommitted(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
	c.exec(pay("invoice"))
	c.write(state{"paid": ""})
	protocol, id := ingest.New(c.KV(0), ingest.Limits{}), api.NewJobID()
	require.NoError(t, protocol.Begin(t.Context(), id, keys.BackedUp, wire.ImportStep_RESERVE))
	_, err := protocol.Commit(t.Context(), id)
	require.NoError(t, err)

	for range 2 {
		c.exec(pay("invoice"))
		require.Equal(t, state{"paid": "100"}, c.scan(""))
	}
}

// recordOutcomes gives the IDs "early" and "late" their outcomes as the first release did.
func (c *cluster) recordOutcomes() (early, late waybill.Timestamp) {
	t := c.t
	c.exec(pay("model"))
	row, err := c.KV(0).Get(t.Context(), keys.Txn("model"), 0)
	require.NoError(t, err)
	early, late = c.now("").at, c.exec(waybill.NewTxn().Put([]byte("paid"), []byte("200"))).Timestamp
	c.Stop(0)
	store, err := server.OpenStopped(c.Disk(0), servertest.Dir)
	require.NoError(t, err)
	batch := store.Engine.NewBatch()
	for id, at := range map[string]waybill.Timestamp{"early": early, "late": late} {
		outcome := &command.Outcome{}
		require.NoError(t, outcome.UnmarshalVT(row.Value))
		outcome.Timestamp = uint64(at)
		txn.Store(command.OutcomeRecord(&wire.TxnID{Anchor: keys.Txn(id)}).With(outcome), batch)
	}
	require.NoError(t, batch.Commit())
	batch.Close()
	require.NoError(t, store.Close())
	c.Restart(0)
	return early, late
}

// X6, U3. A range notes the time that a restore goes back to, also before the cluster version has risen.
func TestRestoreDuringAnUpgradeLeavesNoLaterOutcomeOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	var old atomic.Bool
	c := start(t, 1, blobtest.NewMemory().Faulty, lastRelease(&old))
	early, _ := c.recordOutcomes()
	c.backUp()
	c.write(state{"paid": ""})
	c.restore(waybill.RestoreOptions{AsOf: early})
	c.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, c.scan(""))
}

// X6. The first release kept outcomes as records, which no backup holds.
func TestRestoreEndsOnlyTheLaterOutcomesOfTheFirstRelease(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty)
	early, late := c.recordOutcomes()
	restore := func(asOf waybill.Timestamp) {
		c.backUp()
		c.write(state{"paid": ""})
		c.restore(waybill.RestoreOptions{AsOf: asOf})
		require.Equal(t, early, c.exec(pay("early")).Timestamp)
	}
	restore(early)
	without := c.now("").at
	restore(late)
	require.Equal(t, late, c.exec(pay("late")).Timestamp, "its write is back")
	restore(without)
	c.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, c.scan(""))
}

// X6. At a restore's commit timestamp, the later outcomes are not deleted yet.
func TestChainBringsBackNoOutcomeThatARestoreHadEnded(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	c, next := start(t, 1, blobs), start(t, 1, blobs)
	early := c.exec(pay("early")).Timestamp
	c.exec(pay("late"))
	c.backUp()
	c.write(state{"paid": ""})
	restored := c.restore(waybill.RestoreOptions{AsOf: early})
	c.backUp()

	next.restore(waybill.RestoreOptions{AsOf: restored.Timestamp})
	require.Equal(t, early, next.exec(pay("early")).Timestamp)
	next.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, next.scan(""))
}

// X6. A link of the first release has all users' keys and no outcomes, and so may the one that takes over from it.
func TestRestoreFromALinkWithoutOutcomesEndsTheLaterOnes(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	c, next := start(t, 1, blobs), start(t, 1, blobs)
	early := c.exec(pay("early")).Timestamp
	c.backUp()
	m := c.catalog()[0].Last().CloneVT()
	m.Scope, m.Introduced, m.Key, m.Signature = chainpb.Spans(span.Set{keys.Users}), chainpb.Spans(span.Set{keys.Users}), nil, nil
	c.remove(chain.ID{Chain: 1}.ManifestName(), chain.ID{Chain: 1}.HeadName())
	_, err := archive.Publish(t.Context(), c.store(chainURL), m)
	require.NoError(t, err)
	_, err = c.db.ReleaseBackup(t.Context(), chainURL)
	require.NoError(t, err)

	for range 2 {
		c.exec(pay("late"))
		require.Equal(t, state{"paid": "200"}, c.scan(""))
		c.write(state{"paid": ""})
		c.restore(waybill.RestoreOptions{AsOf: early})
		require.Equal(t, early, c.exec(pay("early")).Timestamp)
		require.Equal(t, waybill.TxnUnknown, c.status("late").State)
	}

	next.exec(pay("late"))
	next.write(state{"paid": ""})
	next.restore(waybill.RestoreOptions{AsOf: early})
	require.Equal(t, waybill.TxnUnknown, next.status("early").State)
	next.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, next.scan(""))
}
