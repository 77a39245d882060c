package restore_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B9, in all of this file.

// spoil changes one bit of a file, and returns what puts it back.
func (c *cluster) spoil(name string) (putBack func()) {
	store := c.store(chainURL)
	data, err := store.Get(c.t.Context(), name)
	require.NoError(c.t, err)
	spoilt := bytes.Clone(data)
	spoilt[len(spoilt)/2] ^= 1
	require.NoError(c.t, store.Put(c.t.Context(), name, spoilt))
	return func() { require.NoError(c.t, store.Put(c.t.Context(), name, data)) }
}

func (c *cluster) tryExpiry(before waybill.Timestamp) error {
	_, err := c.db.ExpireBackup(c.t.Context(), chainURL, waybill.ExpireOptions{Before: before, Apply: true})
	return err
}

func TestLinksThatWereJoinedStayWhileTheirChainIsDamaged(t *testing.T) {
	c, moments := longChain(t, time.Nanosecond)
	store := c.store(chainURL)
	stop, err := archive.Pin(t.Context(), store, 1, chain.ID{Chain: 1}, uint64(moments[0].at))
	stop()
	require.NoError(t, err)
	compact := func() error {
		_, err := c.db.CompactBackup(t.Context(), chainURL)
		return err
	}
	require.NoError(t, compact())
	archive.Unpin(t.Context(), store, 1)
	links, objects := c.catalog().Links(), c.objects(chain.ObjectsPrefix)

	putBack := c.spoil(links[1].Root[0].Object)
	require.ErrorIs(t, compact(), waybill.ErrDamaged, "nobody has met the damage to the joined link")
	require.ErrorIs(t, compact(), waybill.ErrDamaged, "it has been noted")
	putBack()
	putBack = c.spoil(links[2].Root[0].Object)
	require.ErrorIs(t, c.verify(), waybill.ErrDamaged)
	require.ErrorIs(t, compact(), waybill.ErrDamaged, "another link is known to be damaged")
	require.Equal(t, objects, c.objects(chain.ObjectsPrefix))

	putBack()
	require.NoError(t, compact())
	require.Len(t, c.objects(chain.LinksPrefix), 2)
	c.requireRestores(moments[3])
}

func TestExpiryKeepsTheOldChainWhileTheNextHasLostAManifest(t *testing.T) {
	c := seeded(t, 1)
	old := c.threeLinks()
	c.backUpInFull()
	later := c.threeLinks()
	all := c.objects("")
	for link := range uint32(4) {
		for _, harm := range []func(string) func(){c.lose, c.spoil} {
			putBack := harm(chain.ID{Chain: 2, Link: link}.ManifestName())
			require.ErrorIs(t, c.tryExpiry(later[1].at), waybill.ErrDamaged, "link %d", link)
			putBack()
			require.Equal(t, all, c.objects(""))
		}
	}
	c.requireRestores(old[1])
	require.Equal(t, []uint32{1}, c.expire(later[1].at, true).Chains)
}

func TestExpiryKeepsTheOldChainIfAManifestGoesWhileItReadsBack(t *testing.T) {
	c := seeded(t, 1)
	old := c.at("the old chain", c.backUp().End)
	full, store := c.backUpInFull(), c.store(chainURL)
	c.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpGetRange {
			return store.Delete(ctx, chain.ID{Chain: 2}.ManifestName())
		}
		return nil
	})
	require.ErrorIs(t, c.tryExpiry(full.End), waybill.ErrDamaged)
	c.blobs.SetFault(nil)
	c.requireRestores(old)
}

func TestExpiryFinishesAnEarlierOnesWorkOnlyWithANewProof(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	full := c.backUpInFull()
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpDelete {
			return waybill.ErrPermissionDenied
		}
		return nil
	})
	require.Error(t, c.tryExpiry(full.End))
	c.blobs.SetFault(nil)
	require.Len(t, c.objects(chain.ExpiredPrefix), 1)

	objects := c.objects(chain.ObjectsPrefix)
	putBack := c.spoil(c.catalog().Links()[0].Root[0].Object)
	require.ErrorIs(t, c.tryExpiry(full.End), waybill.ErrDamaged)
	require.Equal(t, objects, c.objects(chain.ObjectsPrefix))
	putBack()
	c.expire(full.End, true)
	c.requireNoWaste()
}

func TestExpiryUnderAQuotaListsNoTimeWhoseObjectsAreGone(t *testing.T) {
	c := seeded(t, 1)
	c.threeLinks()
	full := c.backUpInFull()
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent {
			return waybill.ErrDiskFull
		}
		return nil
	})
	before := len(c.objects(chain.ObjectsPrefix))
	require.ErrorIs(t, c.tryExpiry(full.End), waybill.ErrOutcomeUnknown)
	require.Less(t, len(c.objects(chain.ObjectsPrefix)), before)
	require.EqualValues(t, full.Start, c.catalog().Windows(nil)[0].Start)

	c.blobs.SetFault(nil)
	c.expire(full.End, true)
	c.requireNoWaste()
}

// The job comes back with old disks, and does not see the link that it has published.
func TestRevivedBackupDeletesNothingOfALinkBehindALostManifest(t *testing.T) {
	for name, fullEvery := range map[string]time.Duration{"and fails": 0, "and starts a new chain": time.Hour} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			c.backUp()
			c.backUp()
			c.write(numbered("k/", 100, 1, "second"))
			exporting := c.gate(1, func(call blobtest.Call) bool {
				return call.Op == blobtest.OpPut && strings.HasSuffix(call.Name, ".pack")
			})
			req := &api.StartBackupRequest{Job: api.NewJobID(), Url: chainURL, FullEvery: int64(fullEvery)}
			conn, err := c.KV(0).Router().Conn(t.Context(), c.KV(0).Router().Node().Self)
			require.NoError(t, err)
			_, err = api.NewBackupsClient(conn).StartBackup(t.Context(), req)
			require.NoError(t, err)
			exporting.await(t)
			saved := c.copyDisks(0)
			exporting.open()
			_, err = c.db.WaitBackup(t.Context(), waybill.JobID(req.Job), nil)
			require.NoError(t, err)
			c.write(state{"k/ghost": "lost"})
			lost := c.at("the end of the lost history", c.backUp().End)

			putBack := c.lose(chain.ID{Chain: 1, Link: 1}.ManifestName())
			c.putBack(saved)
			_, err = c.db.WaitBackup(t.Context(), waybill.JobID(req.Job), nil)
			require.Equal(t, fullEvery == 0, errors.Is(err, waybill.ErrDamaged), err)
			c.expire(0, true)
			putBack()
			require.NoError(t, c.verify())
			c.requireRestores(lost)
		})
	}
}
