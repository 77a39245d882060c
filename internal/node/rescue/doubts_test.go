package rescue_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

func startWithFirstHolding(t *testing.T) *cluster {
	c := start(t, 3, servertest.HoldLeases)
	c.stopThird()
	return c
}

// stopThird leaves two nodes of three running. The first holds the users' keys and own IDs, since a follower learns only later
// what has committed, and its whole time would be earlier for that reason alone.
func (c *cluster) stopThird() {
	c.holdAtFirst()
	c.Stop(2)
	c.holdAtFirst() // A lease may have gone to the third just before it stopped.
}

func (c *cluster) holdAtFirst() { c.GiveLeases(0, keys.User(key(0)), keys.Txn("kept")) }

// alter cuts the first node's power, and changes its replicas of some keys.
func (c *cluster) alter(s span.Span, change func(*server.Stopped, command.Machine)) {
	c.cutPower(0)
	store := must(server.OpenStopped(c.Disk(0), servertest.Dir))
	for _, id := range must(replica.Stored(store.Engine)) {
		if m := must(replica.Load(store.Engine.Local, id)); m.State.Range.Span().Overlaps(s) {
			change(store, m)
		}
	}
	require.NoError(c.t, store.Close())
}

// lag cuts the first node's power, and makes it seem that a key's replica there got nothing after a time, nor that key.
func (c *cluster) lag(missed []byte, floor waybill.Timestamp) {
	c.sum() // It waits until the parts are resolved.
	c.alter(span.Key(missed), func(store *server.Stopped, m command.Machine) {
		d := m.State.Range
		log := store.Log.Group(raftlog.GroupID{Range: d.Id, Serial: d.ReplicaOn(store.Identity.Store).Serial})
		require.NoError(c.t, replica.Replay(store.Engine, log, &m, func(cmd *command.Command) error {
			return replica.WriteStopped(c.ctx, store.Engine, m, cmd)
		}))
		m.Progress.Floor = uint64(floor)
		require.NoError(c.t, store.Engine.Remove(span.Key(missed), replica.Locals(m)...))
	})
}

// X6: the lost nodes may have barred the attempt and dropped its writes. Its outcome would then acknowledge a repeat that never applies.
func TestWholeTimeIsBeforeAnOutcomeThatMayNotHaveCommitted(t *testing.T) {
	c := startWithFirstHolding(t)
	paid := must(c.db.Exec(c.ctx, waybill.NewTxn().WithID("payment").Put(key(1), nil))).Timestamp
	for range 3 {
		c.put(key(2), "later")
	}
	c.alter(keys.Txns, func(store *server.Stopped, m command.Machine) {
		d := m.State.Range
		group := store.Log.Group(raftlog.GroupID{Range: d.Id, Serial: d.ReplicaOn(store.Identity.Store).Serial})
		state, synced := group.State(), make(chan struct{})
		state.Commit = m.Progress.Index
		store.Log.Append([]raftlog.Write{{Group: group, State: &state, Sync: true}}, func() { close(synced) })
		<-synced
	})
	require.EqualValues(t, paid-1, c.planFor(2, 3).Whole)
}

// X7: the survivor has the outcome, but its replica of the key never got the write.
func TestPartialRecoveryAcknowledgesNoRepeatWhoseWritesMayBeLost(t *testing.T) {
	c := startWithFirstHolding(t)
	kept, lost := waybill.NewTxn().WithID("kept").Add(key(0), 1), waybill.NewTxn().WithID("lost").Add(key(1), 1)
	whole := must(c.db.Exec(c.ctx, kept)).Timestamp
	paid := must(c.db.Exec(c.ctx, lost)).Timestamp
	c.lag(keys.User(key(1)), whole)
	require.EqualValues(t, whole, c.rescue(2, 3).Whole)

	_, err := c.db.Exec(c.ctx, lost)
	require.ErrorIs(t, err, waybill.ErrTooOld)
	_, err = c.db.Get(c.ctx, key(1))
	require.ErrorIs(t, err, waybill.ErrNotFound)
	outcome := must(c.db.TxnStatus(c.ctx, "lost"))
	require.Equal(t, waybill.TxnUnknown, outcome.State)
	require.Greater(t, outcome.KnownSince, paid)

	require.Equal(t, whole, must(c.db.Exec(c.ctx, kept)).Timestamp)
	require.Equal(t, "1", string(must(c.db.Get(c.ctx, key(0)))))
}

// I9: the import fails after the recovery, though it may have committed at any time since its promise.
func TestWholeTimeIsBeforeAnImportWhoseCommitMayBeLost(t *testing.T) {
	c := startWithFirstHolding(t)
	promised := uint64(must(c.db.Put(c.ctx, key(1), nil)))
	for range 3 {
		c.put(key(2), "later")
	}
	c.Stop(0)
	c.alter(keys.Users, func(store *server.Stopped, m command.Machine) {
		m.State = m.State.WithImport(7, func(imp *command.Import) { imp.Enter(command.Import_PROMISED, promised) })
		require.NoError(t, replica.CommitLocals(store.Engine, replica.Locals(m)))
	})
	require.Equal(t, promised-1, c.planFor(2, 3).Whole)
}

// R20, I13: the cluster's own tables have lost nothing, so nothing else would end the job.
func TestHeldReplacementDoesNotHoldUpARevert(t *testing.T) {
	c := start(t, 1)
	whole := must(c.db.Put(c.ctx, key(1), []byte("kept")))
	c.put(key(1), "undone")
	must(c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: key(2)}, nil) },
		waybill.ImportOptions{ReplaceSpan: new(waybill.Prefix("k/")), Hold: true}))
	c.applyWhole(*c.planFor(), whole)
	c.Restart(0)
	require.Equal(t, "kept", string(must(c.db.Get(c.ctx, key(1)))))
}

// X6, X7: the revert brings back the writes of transactions whose outcomes the restore had replaced.
func TestRevertOfARestoreBringsItsOutcomesBack(t *testing.T) {
	c := start(t, 1)
	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	pay := func(id string) { must(c.db.Exec(c.ctx, waybill.NewTxn().WithID(id).Add(key(1), 1))) }
	pay("restored")
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	pay("dropped")
	large := waybill.NewTxn().WithID("large").Put(key(0), nil)
	for i := range 2 {
		c.put(key(2+i), strings.Repeat("x", api.MaxValueBytes/2))
		large = large.Get(key(2 + i))
	}
	whole := must(c.db.Exec(c.ctx, large)).Timestamp
	must(c.db.Purge(c.ctx, waybill.Prefix("k/"), waybill.PurgeOptions{}))
	must(c.db.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest}))
	c.Stop(0)
	c.applyWhole(*c.planFor(), whole)
	c.Restart(0)

	pay("restored")
	pay("dropped")
	require.Equal(t, "2", string(must(c.db.Get(c.ctx, key(1)))))
	require.Equal(t, waybill.TxnUnknown, must(c.db.TxnStatus(c.ctx, "large")).State)
}
