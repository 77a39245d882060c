package restore_test

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B9.
func TestExpiryPreviewsKeepsEveryLaterTimeAndFinishesAfterAFailure(t *testing.T) {
	c := seeded(t, 1)
	old := c.backUp()
	c.write(numbered("k/", 200, 1, "overwritten by a longer value"))
	c.backUp()
	_, err := c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	c.backUpInFull()
	c.write(state{"k/000": "in the second chain"})
	kept := c.now("the oldest time kept")
	c.backUp()
	c.backUpInFull()

	all := c.objects("")
	preview := c.expire(kept.at, false)
	require.Equal(t, []uint32{1}, preview.Chains)
	require.Equal(t, all, c.objects(""))

	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpDelete && call.Name == (chain.ID{Chain: 1, Link: 1}).ManifestName() {
			return blobtest.Unreachable()
		}
		return nil
	})
	_, err = c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: kept.at, Apply: true})
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	require.ErrorContains(t, err, "does not answer")
	require.Empty(t, c.catalog().Damage(), "a chain that is half deleted is not seen at all")
	c.blobs.SetFault(nil)
	require.Equal(t, preview.Windows, c.expire(kept.at, true).Windows)
	require.Len(t, c.objects(""), len(all)-int(preview.Objects)+1, "and the marker")
	c.requireNoWaste()
	c.requireRestores(kept)
	_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: old.End, IntoPrefix: []byte("gone/")})
	require.ErrorIs(t, err, waybill.ErrNotCovered)
}

// B9.
func TestExpirySparesWhatARestoreInAnotherClusterOrABackupIsUsing(t *testing.T) {
	c := seeded(t, 1)
	old := c.at("the old chain", c.backUp().End)
	c.backUpInFull()
	c.write(state{"k/000": "for the slow backup"})
	publishing := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	slow, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	publishing.await(t)
	reading := c.gate(1, calls(blobtest.OpGetRange, "data/", false))
	other := start(t, 1, c.blobs)
	restore, err := other.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: old.at})
	require.NoError(t, err)
	reading.await(t)
	c.blobs.SetFault(nil)

	end := c.backUpInFull().End
	spared := c.expire(end, true)
	require.Equal(t, waybill.Expired{InUse: []uint32{1, 2}, Windows: spared.Windows}, spared)
	publishing.open()
	reading.open()
	_, err = other.db.WaitRestore(t.Context(), restore, nil)
	require.NoError(t, err)
	require.Equal(t, old.rows, other.scan(""))
	_, err = c.db.WaitBackup(t.Context(), slow, nil)
	require.NoError(t, err)
	c.requireNoWaste()
	require.Equal(t, []uint32{1, 2}, c.expire(end, true).Chains)
}

func TestExpiryRemovesFailedAttemptsButNothingThatAManifestMayYetNeed(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(numbered("k/", 200, 1, "changed"))
	failAt := func(point func(blobtest.Call) bool) string {
		c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
			if call.Op == blobtest.OpDelete || point(call) {
				return blobtest.Unreachable()
			}
			return nil
		})
		defer c.blobs.SetFault(nil)
		id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
		require.NoError(t, err)
		_, err = c.db.WaitBackup(t.Context(), id, nil)
		require.Error(t, err)
		require.NotEmpty(t, c.objects(chain.DataPrefix(uint64(id))))
		return chain.DataPrefix(uint64(id))
	}
	early := failAt(func(call blobtest.Call) bool { return strings.Contains(call.Name, "index") })
	inDoubt := failAt(calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	c.expire(0, true)
	require.Empty(t, c.objects(early))
	require.NotEmpty(t, c.objects(inDoubt), "its manifest may still arrive")

	c.backUp()
	store, name := c.store(chainURL), chain.ID{Chain: 1, Link: 1}.ManifestName()
	manifest, err := store.Get(t.Context(), name)
	require.NoError(t, err)
	require.NoError(t, store.Delete(t.Context(), name))
	require.Zero(t, c.expire(0, true).Objects, "a lost manifest may be put back")
	require.NoError(t, store.Put(t.Context(), name, manifest))
	c.expire(0, true)
	c.requireNoWaste()
}

// extend adds links that overwrite and delete rows, and returns a time within each and the end of each.
func (c *cluster) extend(links int) (moments []moment) {
	for i := range links {
		c.write(numbered("k/", 200, 2+i, []string{"", fmt.Sprint("a value written for link ", i)}[min(i%3, 1)]))
		moments = append(moments, c.now(fmt.Sprint("within link ", i)), c.at(fmt.Sprint("the end of link ", i), c.backUp().End))
	}
	return moments
}

// B9.
func TestExpiryWithinAChainFreesItsEarlyLinksAndTheChainGoesOn(t *testing.T) {
	c := seeded(t, 3)
	moments := c.extend(10)
	_, err := c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	kept := moments[12:]
	preview := c.expire(kept[0].at, false)
	require.Equal(t, moments[11].at, preview.Windows[0].Start)

	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.BasesPrefix, false))
	id, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: kept[0].at, Apply: true})
	require.NoError(t, err)
	gate.await(t)
	c.blobs.SetFault(nil)
	c.crashOwner(id)
	result, err := c.db.WaitExpiry(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, []any{preview.Windows, preview.Objects, preview.Bytes}, []any{result.Windows, result.Objects, result.Bytes})
	require.Len(t, c.objects(chain.LinksPrefix), 4)
	c.requireNoWaste()
	other := start(t, 1, c.blobs)
	other.requireRestores(moments[11], kept[0], kept[len(kept)-1])
	_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: moments[10].at, IntoPrefix: []byte("gone/")})
	require.ErrorIs(t, err, waybill.ErrNotCovered)

	later := c.extend(2)
	_, err = c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	other.requireRestores(kept[1], later[3])
	require.EqualValues(t, 11, c.expire(c.now("").at, true).Base.Link)
	require.Empty(t, c.objects(chain.LinksPrefix))
	c.requireNoWaste()
	require.Equal(t, later[3].rows, other.restored(chainURL, waybill.Latest))
}

// B9: a manifest is still on its way when its job ends, with the server reachable again or not.
func TestLateMergedLinkOrBaseNeverRefersToDeletedObjects(t *testing.T) {
	for _, prefix := range []string{chain.MergedPrefix, chain.BasesPrefix} {
		for _, staysDown := range []bool{false, true} {
			t.Run(fmt.Sprint(prefix, staysDown), func(t *testing.T) {
				c := seeded(t, 1)
				moments := c.extend(3)
				var name string
				var late []byte
				c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
					if !calls(blobtest.OpPutIfAbsent, prefix, false)(call) {
						return nil
					}
					name, late = call.Name, call.Data
					if !staysDown {
						c.blobs.SetFault(nil)
					}
					return waybill.ErrRefused
				})
				_, err := c.db.CompactBackup(t.Context(), chainURL)
				if prefix == chain.BasesPrefix {
					_, err = c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: moments[3].at, Apply: true})
				}
				require.Error(t, err)
				c.blobs.SetFault(nil)
				c.expire(0, true)

				_ = c.store(chainURL).PutIfAbsent(t.Context(), name, late)
				c.expire(0, true)
				c.requireNoWaste()
				c.requireRestores(moments[3], moments[5])
			})
		}
	}
}

// B9: two of each kind of upkeep race with backups, on a server that stalls calls and loses replies.
func TestRacingUpkeepLeavesAChainThatVerifiesAndHasEveryKeptTime(t *testing.T) {
	c := seeded(t, 3)
	ctx := t.Context()
	moments := c.extend(2)
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if rand.N(20) == 0 {
			time.Sleep(rand.N(30 * time.Millisecond))
		}
		if call.Op == blobtest.OpPutIfAbsent && rand.N(4) == 0 {
			return blobtest.Unreachable()
		}
		return nil
	})
	var before atomic.Uint64
	var done atomic.Bool
	var upkeep sync.WaitGroup
	for i := range 4 {
		upkeep.Go(func() {
			for !done.Load() {
				var id waybill.JobID
				var err error
				if i%2 == 0 {
					id, err = c.db.StartCompaction(ctx, chainURL)
				} else {
					id, err = c.db.StartExpiry(ctx, chainURL, waybill.ExpireOptions{Before: waybill.Timestamp(before.Load()), Apply: true})
				}
				if assert.NoError(t, err) && rand.N(4) == 0 {
					time.Sleep(rand.N(100 * time.Millisecond))
					_, _ = c.db.CancelJob(ctx, id)
				}
				_, _ = c.db.WaitJob(ctx, id, nil)
				time.Sleep(rand.N(300 * time.Millisecond))
			}
		})
	}
	for i := 0; len(moments) < 30; i++ {
		c.write(numbered("k/", 200, 20+i, fmt.Sprint("round ", i)))
		if link, err := c.db.Backup(ctx, chainURL, waybill.BackupOptions{Full: rand.N(15) == 0}); err == nil {
			moments = append(moments, c.at(fmt.Sprint("round ", i), link.End))
			before.Store(uint64(moments[len(moments)-3].at))
		}
	}
	done.Store(true)
	upkeep.Wait()
	c.blobs.SetFault(nil)
	_, err := archive.Verify(ctx, c.store(chainURL))
	require.NoError(t, err)
	c.requireRestores(moments[len(moments)-3:]...)
}

// B9: the server takes an object and alters it, which nothing but reading it back can show.
func TestExpiryGivesUpNothingUnlessWhatTakesItsPlaceReadsBack(t *testing.T) {
	c := seeded(t, 1)
	moments := c.extend(3)
	store := c.store(chainURL)
	lose := func(work func()) {
		var lost atomic.Bool
		c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			if calls(blobtest.OpPut, "data/", true)(call) && strings.HasSuffix(call.Name, "-0.pack") && !lost.Swap(true) {
				data, err := store.Get(ctx, call.Name)
				return cmp.Or(err, store.Put(ctx, call.Name, make([]byte, len(data))))
			}
			return nil
		})
		defer c.blobs.SetFault(nil)
		work()
	}
	refused := func(before waybill.Timestamp) {
		_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: before, Apply: true})
		require.ErrorIs(t, err, waybill.ErrDamaged)
		require.Equal(t, moments[1].rows, c.restored(chainURL, moments[1].at))
	}
	lose(func() { refused(moments[3].at) })
	c.requireNoWaste()

	var full waybill.Link
	lose(func() { full = c.backUpInFull() })
	refused(full.End)
}
