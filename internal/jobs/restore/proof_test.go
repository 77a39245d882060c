package restore_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/node/server"
)

// Deleting takes proof (B9).

// B11. A file that is lost may be put back.
func TestExpiryKeepsTheObjectsOfABaseWhoseFilesAreAway(t *testing.T) {
	c := seeded(t, 1)
	for i := range 3 {
		c.write(state{"k/000": fmt.Sprint("link ", i)})
		c.backUp()
	}
	_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	require.NoError(t, err)

	store, away := c.store(chainURL), map[string][]byte{}
	for _, name := range append(c.objects(chain.BasesPrefix), c.objects(chain.HeadsPrefix)...) {
		away[name], err = store.Get(t.Context(), name)
		require.NoError(t, err)
		require.NoError(t, store.Delete(t.Context(), name))
	}
	require.Zero(t, c.expire(1, true).Objects)
	_, err = c.db.ReleaseBackup(t.Context(), chainURL)
	require.NoError(t, err)
	require.Zero(t, c.expire(1, true).Objects, "nor without the cluster's record")
	for name, file := range away {
		require.NoError(t, store.Put(t.Context(), name, file))
	}
	require.Equal(t, c.record, c.restored(chainURL, waybill.Latest))
}

// A job removes its own unused objects when it ends, and a later expiry does that for one that failed.
func TestObjectsOfAManifestThatIsAwayJustAfterItsPublicationStay(t *testing.T) {
	for _, fails := range []bool{false, true} {
		t.Run(fmt.Sprint(fails), func(t *testing.T) {
			c := seeded(t, 1)
			moments := c.extend(3)
			store, name := c.store(chainURL), chain.ID{Chain: 1, Link: 2}.BaseName()
			var manifest []byte
			c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) (err error) {
				switch {
				case calls(blobtest.OpPutIfAbsent, name, true)(call):
					manifest, _ = store.Get(ctx, name)
					return store.Delete(ctx, name)
				case fails && manifest != nil && calls(blobtest.OpList, chain.PinsPrefix, false)(call):
					return waybill.ErrRefused
				}
				return nil
			})
			_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
			require.Equal(t, fails, err != nil, "%v", err)
			c.blobs.SetFault(nil)
			c.expire(1, true)
			require.NoError(t, store.Put(t.Context(), name, manifest))
			c.requireRestores(moments[5])
		})
	}
}

func TestOnlyItsOwnClusterExpiresABackupUnlessThatIsGone(t *testing.T) {
	c := seeded(t, 1)
	moments := c.extend(2)
	c.backUpInFull()
	other, options := start(t, 1, c.blobs), waybill.ExpireOptions{Before: c.now("").at, Apply: true}
	for range 2 {
		_, err := other.db.ExpireBackup(t.Context(), chainURL, options)
		require.ErrorIs(t, err, waybill.ErrRefused)
		require.ErrorContains(t, err, "--cluster-gone")
		other.requireRestores(moments[0])
		c.remove(chain.OwnerName)
	}
	options.ClusterGone = true
	expired, err := other.db.ExpireBackup(t.Context(), chainURL, options)
	require.NoError(t, err)
	require.Equal(t, []uint32{1}, expired.Chains)
	require.Equal(t, c.record, other.restored(chainURL, waybill.Latest))
}

// B12. An expiry picks the place of its base long before it pins the chain. If that place is joined meanwhile, a
// base there would make readers ignore the joined link, whose originals a compaction is free to delete.
func TestBaseNeverCutsThroughAJoinedLinkWhoseOriginalsAreGoing(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewMemory().Faulty, func(cfg *server.Config) {
		cfg.Limits.Backup.MaxLinks, cfg.Limits.Backup.KeepJoined = 10, time.Nanosecond
	})
	var ends []waybill.Timestamp
	for i := range 66 {
		c.write(state{fmt.Sprint("k/", i%7): fmt.Sprint("link ", i)})
		ends = append(ends, c.backUp().End)
	}
	links := c.catalog().Links()

	listing := c.gate(1, func(call blobtest.Call) bool { return call.Op == blobtest.OpList && call.Name == chain.ObjectsPrefix })
	expiry, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: ends[30], Apply: true})
	require.NoError(t, err)
	listing.await(t)
	pruning := c.gate(1, func(call blobtest.Call) bool {
		return call.Op == blobtest.OpList && slices.ContainsFunc(links, func(l chain.Link) bool { return call.Name == chain.DataPrefix(l.Job) })
	})
	compaction, err := c.db.StartCompaction(t.Context(), chainURL)
	require.NoError(t, err)
	pruning.await(t)

	listing.open()
	_, err = c.db.WaitExpiry(t.Context(), expiry, nil)
	require.NoError(t, err)
	pruning.open()
	compacted, err := c.db.WaitCompaction(t.Context(), compaction, nil)
	require.NoError(t, err)
	require.Equal(t, 64, compacted.Joined)
	require.Empty(t, c.catalog().Damage())
	c.requireLatest()
}

// Another backup's files are copied into the folder.
func TestAnotherBackupsMarkerHidesNoChain(t *testing.T) {
	c := seeded(t, 1)
	const other = "s3://test/other"
	for range 2 {
		_, err := c.db.Backup(t.Context(), other, waybill.BackupOptions{Full: true})
		require.NoError(t, err)
	}
	_, err := c.db.ExpireBackup(t.Context(), other, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	require.NoError(t, err)
	moments, name := c.extend(2), chain.ExpiredName(1)
	c.backUpInFull()
	foreign, err := c.store(other).Get(t.Context(), name)
	require.NoError(t, err)

	for _, marker := range [][]byte{foreign, chain.Encode(&chainpb.Expired{Jobs: []uint64{1}}), []byte("no marker")} {
		require.NoError(t, c.store(chainURL).Put(t.Context(), name, marker))
		_, err = archive.Verify(t.Context(), c.store(chainURL))
		require.ErrorContains(t, err, name)
		_, err = c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: 1, Apply: true})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		c.requireRestores(moments[0])
	}
	c.remove(name)
	require.Equal(t, []uint32{1}, c.expire(c.now("").at, true).Chains)
}
