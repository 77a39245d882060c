package restore_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// keepOnly takes all replicas off a stopped node but that of one key, as if they had moved away. It leaves no sign of
// having had the cluster's own tables, since a recovery goes on from no replica of those that is known to be outdated (M2).
func (c *cluster) keepOnly(i int, key string) {
	store, err := server.OpenStopped(c.Disk(i), servertest.Dir)
	require.NoError(c.t, err)
	ids, err := replica.Stored(store.Engine)
	require.NoError(c.t, err)
	for _, id := range ids {
		m, err := replica.Load(store.Engine.Local, id)
		require.NoError(c.t, err)
		if d := m.State.Range; !d.Span().Contains(keys.User([]byte(key))) {
			group := raftlog.GroupID{Range: id}
			if !d.Span().Overlaps(keys.Systems) {
				group.Serial = d.ReplicaOn(store.Identity.Store).Serial
			}
			require.NoError(c.t, replica.RemoveStopped(store.Engine, group, m))
		}
	}
	require.NoError(c.t, store.Close())
}

// I8. Node 3 misses all of an import, and is the only survivor of the cluster's own tables. Node 1 has the import's first range.
func TestImportThatTheClustersOwnTablesLostIsReportedIfItMayBeInPart(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		more state
		want waybill.ImportState
		old  bool
	}{
		"its end is lost":    {state{"z/1": "imported"}, waybill.ImportPartial, false},
		"it is whole":        {nil, waybill.ImportCommitted, false},
		"beyond the history": {state{"z/1": "imported"}, waybill.ImportPartial, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
			c.split("k", "z")
			c.lag(2)
			kept := numbered("m/", 20, 1, "imported")
			rows := maps.Clone(kept)
			maps.Copy(rows, test.more)
			id := c.hold(rows)
			_, err := c.db.CommitImport(t.Context(), id)
			require.NoError(t, err)
			if test.old {
				key, now := keys.User([]byte("k")), uint64(c.now("").at)
				require.NoError(t, failureOf(c.KV(0).Router().Do(c.patience(), &wire.Request{Key: key, End: keys.User([]byte("z")), Collect: &wire.Collect{Oldest: now}})))
			}
			c.Stop(0)
			c.Stop(1)
			c.keepOnly(0, "m")
			c.recoverWithout(1)

			if test.want == waybill.ImportPartial {
				require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
			}
			c.eventually("the status table's entry", func() bool {
				for _, err := range c.KV(0).Scan(c.patience(), keys.Table("import"), kv.ScanOptions{}) {
					return err == nil
				}
				return false
			})
			require.Equal(t, kept, c.scan(""))
			c.link(waybill.BackupOptions{})
			require.Equal(t, []waybill.ImportState{test.want}, c.states(id))
		})
	}
}

func TestImportThatEveryRangeLostIsListedAsLost(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
	lose := c.lag(2)
	id := c.hold(state{"m": "imported"})
	_, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)
	c.link(waybill.BackupOptions{})
	lose()
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportCommitted, waybill.ImportLost}, c.states(id))
}
