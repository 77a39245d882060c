package restore_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/node/server"
)

// copies is what some nodes' disks held at one moment, and the rows then.
type copies struct {
	disks map[int]*crashfs.FS
	rows  state
}

func (c *cluster) copyDisks(nodes ...int) copies {
	saved := copies{map[int]*crashfs.FS{}, maps.Clone(c.record)}
	for _, i := range nodes {
		saved.disks[i] = c.CopyDisk(i)
	}
	return saved
}

func (c *cluster) putBack(saved copies) {
	for i, disk := range saved.disks {
		c.SetDisk(i, disk)
	}
	for i := range saved.disks {
		c.Launch(i)
	}
	for i := range saved.disks {
		c.AwaitReady(i)
	}
	c.record = saved.rows
}

// coldCopy stops all nodes to copy their disks, since copies of running nodes are from different moments.
func (c *cluster) coldCopy() copies {
	var all []int
	for i := range c.Endpoints() {
		c.Stop(i)
		all = append(all, i)
	}
	saved := c.copyDisks(all...)
	c.putBack(c.copyDisks(all...))
	return saved
}

// requireStartsAfresh backs up, and requires a new chain that leaves the times of the old one as they were.
func (c *cluster) requireStartsAfresh(o waybill.BackupOptions, old waybill.Link, lost moment) {
	before := c.now("before new writes")
	c.write(state{"k/new": "after the loss"})
	after := c.now("after new writes")
	link, err := c.db.Backup(c.t.Context(), chainURL, o)
	require.NoError(c.t, err)
	require.Equal(c.t, [2]uint32{old.Chain + 1, 0}, [2]uint32{link.Chain, link.Link})
	require.Contains(c.t, link.Reason, "the cluster has lost writes")
	require.Equal(c.t, old.End+1, link.Start)
	require.Len(c.t, c.catalog().Windows(nil), 2, "one history does not run into the other")
	require.EqualValues(c.t, 1, c.backUp().Link, "the new chain goes on")
	c.requireRestores(lost, before, after, c.at("the latest", waybill.Latest))
}

// B10.
func TestBackupStartsAfreshOnceAllDisksArePutBack(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// linksAfter are made after the writes that will be lost. The last may hold nothing at all.
		linksAfter int
		full       bool
	}{"within the last link": {1, false}, "before an empty last link": {3, false}, "and a full backup is asked for": {1, true}} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 3)
			c.backUp()
			c.write(state{"k/001": "kept"})
			saved := c.coldCopy()
			c.write(state{"k/ghost": "lost", "k/001": "lost", "k/002": ""})
			lost := c.now("a time of the lost history")
			var last waybill.Link
			for range test.linksAfter {
				last = c.backUp()
			}
			c.putBack(saved)
			c.requireStartsAfresh(waybill.BackupOptions{Full: test.full}, last, lost)
		})
	}
}

func TestChainGoesOnIfDisksArePutBackToAfterItsLastLink(t *testing.T) {
	c := seeded(t, 3)
	c.backUp()
	saved := c.coldCopy()
	c.write(state{"k/ghost": "in no link"})
	c.putBack(saved)
	link := c.backUp()
	require.Equal(t, [2]uint32{1, 1}, [2]uint32{link.Chain, link.Link})
	c.requireRestores(c.at("the latest", waybill.Latest))
}

// A job that comes back with the disks must neither delete its link's objects nor call the link sound.
func TestBackupThatRanWhenTheDisksWereCopiedKeepsItsLink(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(numbered("k/", 100, 1, "second"))
	exporting := c.gate(1, func(call blobtest.Call) bool {
		return call.Op == blobtest.OpPut && strings.HasSuffix(call.Name, ".pack")
	})
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	exporting.await(t)
	saved, during := c.copyDisks(0), c.now("during the backup")
	exporting.open()
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	c.write(state{"k/ghost": "lost"})
	lost, last := c.now("a time of the lost history"), c.backUp()

	c.putBack(saved)
	_, _ = c.db.CancelJob(t.Context(), id)
	_, err = c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	c.requireStartsAfresh(waybill.BackupOptions{}, last, lost)
	c.requireRestores(moment{during.name, link.End, during.rows})
}

// noLevelling keeps three replicas of each range where separate puts them. Their counts are level then, but gossip is slow to show that.
func noLevelling(cfg *server.Config) { cfg.Limits.NoLevelling, cfg.Limits.ThreeVoters = true, true }

// separate moves the replicas of users' ranges toward nodes 4 to 6, and the others' toward 1 to 3, and reports
// whether all are there. Nodes that share no range cannot tell that each other's disks are old.
func (c *cluster) separate() (done bool) {
	ctx, router := c.t.Context(), c.KV(0).Router()
	done = true
	for key := keys.All.Start; keys.All.Contains(key); {
		resp, err := router.Do(ctx, &wire.Request{Key: key, Describe: &wire.Describe{}})
		require.NoError(c.t, err)
		route, homes := resp.Routes[0], []wire.StoreID{wire.NewStoreID(1, 0), wire.NewStoreID(2, 0), wire.NewStoreID(3, 0)}
		if keys.Users.Contains(key) {
			homes = []wire.StoreID{wire.NewStoreID(4, 0), wire.NewStoreID(5, 0), wire.NewStoreID(6, 0)}
		}
		d := route.Range
		stray := slices.IndexFunc(d.Replicas, func(r *wire.Replica) bool { return !slices.Contains(homes, r.Store) && r.Store != route.Holder })
		free := slices.IndexFunc(homes, func(s wire.StoreID) bool { return d.ReplicaOn(s) == nil })
		req := &wire.Request{Key: key}
		switch {
		case stray >= 0 && free >= 0:
			req.ChangeReplicas = &wire.ChangeReplicas{Add: homes[free], Remove: d.Replicas[stray].Store, Generation: d.Generation}
		case free >= 0:
			req.TransferLease = &wire.TransferLease{Store: homes[(free+1)%len(homes)]}
		}
		if req.Operations() > 0 {
			_, _ = router.Do(ctx, req) // The next call sees what came of it.
		}
		key, done = d.End, done && free < 0 && len(d.Replicas) == len(homes)
	}
	return done
}

// Only a range's own log can say that it was put back: here the cluster's tables know every link.
func TestBackupStartsAfreshOnceTheDisksOfSomeRangesArePutBack(t *testing.T) {
	t.Parallel()
	c := start(t, 6, s3test.Start(t), noLevelling)
	c.split("k", "z")
	c.eventually("users' ranges alone on the last three nodes", c.separate)
	c.backUp()
	saved := c.coldCopy()
	maps.DeleteFunc(saved.disks, func(i int, _ *crashfs.FS) bool { return i < 3 })
	c.write(state{"z/ghost": "lost"})
	lost, last := c.now("a time of the lost history"), c.backUp()
	c.putBack(saved)
	c.requireStartsAfresh(waybill.BackupOptions{}, last, lost)
}

func TestSplitsAndMergesKeepTheProofOfEachChain(t *testing.T) {
	c := seeded(t, 1)
	const narrow = "s3://test/narrow"
	backUp := func(ctx context.Context, url string, s *waybill.Span) chain.ID {
		link, err := c.db.Backup(ctx, url, waybill.BackupOptions{Span: s})
		require.NoError(t, err)
		return chain.ID{Chain: link.Chain, Link: link.Link}
	}
	c.split("l")
	backUp(t.Context(), narrow, new(waybill.Prefix("k/")))
	for link := range uint32(12) {
		require.Equal(t, chain.ID{Chain: 1, Link: link}, backUp(t.Context(), chainURL, nil))
		if link%2 == 0 {
			require.NoError(t, c.db.Merge(t.Context(), []byte("l")))
		} else {
			c.split("l", "k/"+strings.Repeat("0", int(link)))
		}
	}
	require.Equal(t, chain.ID{Chain: 1, Link: 1}, backUp(t.Context(), narrow, nil))
}

// The cluster's own tables may be older than a range, as after `recover`.
func TestBackupHasTheRowsOfAnImportWhoseStatusIsLost(t *testing.T) {
	c := seeded(t, 1)
	imported := numbered("m/", 20, 1, "imported")
	_, err := c.db.CommitImport(t.Context(), c.hold(imported))
	require.NoError(t, err)
	maps.Copy(c.record, imported)
	_, err = c.KV(0).Update(t.Context(), func(tx *kv.Tx) (err error) {
		for row, failure := range c.KV(0).Scan(t.Context(), keys.Table("import"), kv.ScanOptions{}) {
			require.NoError(t, failure)
			err = errors.Join(err, tx.Delete(row.Key))
		}
		return err
	})
	require.NoError(t, err)
	c.backUp()
	c.requireLatest()
}

func TestBackupMayOutlastTheHistoryOfTheClustersOwnTables(t *testing.T) {
	c := seeded(t, 1)
	exporting := c.gate(1, calls(blobtest.OpPut, "data/", false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	exporting.await(t)
	collect := &wire.Collect{Oldest: uint64(c.now("").at)}
	_, err = c.KV(0).Router().Do(t.Context(), &wire.Request{Key: keys.Systems.Start, End: keys.Systems.End, Collect: collect})
	require.NoError(t, err)
	exporting.open()
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	require.Less(t, uint64(link.End), collect.Oldest, "it did not have to start over")
}
