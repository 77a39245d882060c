package restore_test

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/node/server"
)

func (c *cluster) requireProves(head string) {
	parsed, err := chain.ParseHead(head)
	require.NoError(c.t, err)
	report, err := archive.Verify(c.t.Context(), c.store(chainURL), parsed)
	require.NoError(c.t, err)
	require.Empty(c.t, report.Unproven)
}

// B13.
func TestKeptHeadProvesAllThatTheClusterAddsLater(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) {
		cfg.Limits.Backup.MaxLinks, cfg.Limits.Backup.KeepJoined = 10, time.Nanosecond
	})
	var links []waybill.Link
	for i := range 70 {
		c.write(state{"k/000": fmt.Sprint(i)})
		links = append(links, c.backUp())
	}
	compacted, err := c.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)
	require.Equal(t, 64, compacted.Joined)
	c.requireProves(links[30].Head)
	c.requireProves(links[69].Head)

	full := c.backUpInFull()
	require.NotNil(t, c.expire(links[66].End, true).Base)
	published, err := c.db.BackupHead(t.Context(), chainURL)
	require.NoError(t, err)
	require.Equal(t, full.Head, published)
	for _, head := range []string{links[66].Head, links[69].Head, full.Head, full.Head[:64]} {
		c.requireProves(head)
	}
}

// B13: the cluster would otherwise sign, and keep in place of the originals, what a stranger has added.
func TestNothingIsMadeFromAManifestThatTheClusterHasNotSigned(t *testing.T) {
	c := seeded(t, 1)
	moments := c.extend(3)
	merged, _ := c.catalog()[0].DraftMerged(chain.Run{First: 1, Last: 2})
	require.NoError(t, c.store(chainURL).Put(t.Context(), chain.MergedName(merged), chain.Encode(merged)))
	_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	require.ErrorContains(t, err, chain.MergedName(merged))
	c.remove(chain.MergedName(merged))
	c.requireRestores(moments[5])
}

// B13.
func TestKeptHeadStillCountsOnceTheClusterHasLostItsKey(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Backup.MaxLinks = 10 })
	saved := c.coldCopy()
	var links []waybill.Link
	for range 70 {
		links = append(links, c.backUp())
	}
	head := links[69].Head
	c.putBack(saved)

	_, err := c.db.CompactBackup(t.Context(), chainURL)
	c.requireProves(head)
	require.ErrorIs(t, err, waybill.ErrRefused)

	renewed := c.backUp()
	require.NotEqual(t, head[64:], renewed.Head[64:])
	require.Nil(t, c.expire(links[30].End, true).Base)
	c.requireProves(head)
	c.requireProves(renewed.Head)
	require.Equal(t, []uint32{1}, c.expire(renewed.End, true).Chains)
}

// B13.
func TestKeptHeadTellsAnExpiryFromADeletion(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.expire(c.backUpInFull().End, true)
	c.backUpInFull()
	head, err := chain.ParseHead(c.backUp().Head)
	require.NoError(t, err)
	store := c.store(chainURL)
	_, err = archive.Verify(t.Context(), store, head)
	require.NoError(t, err)

	c.remove(chain.ID{Chain: 2}.ManifestName(), chain.ID{Chain: 2}.HeadName())
	require.NoError(t, store.Put(t.Context(), chain.ExpiredName(2), chain.Encode(&chainpb.Expired{})))
	_, err = archive.Verify(t.Context(), store, head)
	require.ErrorContains(t, err, chain.ExpiredName(2)+" is not signed")
}

// withoutSignedMarkers writes the last link again as release c0f6c2cb signed it, with no promise about markers.
func (c *cluster) withoutSignedMarkers() {
	row, err := c.KV(0).Get(c.t.Context(), keys.System("signing", nil), 0)
	key, err := systable.Decode[wire.SigningKey](row, err, 1)
	require.NoError(c.t, err)
	links := c.catalog().Links()
	last := links[len(links)-1]
	m := last.CloneVT()
	m.MarkersSignedFrom = 0
	chain.Signer(ed25519.NewKeyFromSeed(key.Seed)).Sign(m)
	c.remove(last.ID().ManifestName(), last.ID().HeadName())
	_, err = archive.Publish(c.t.Context(), c.store(chainURL), m)
	require.NoError(c.t, err)
}

func TestKeptHeadTellsTheDeletionOfAChainFromBeforeTheUpgrade(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.expire(c.backUpInFull().End, true)
	c.withoutSignedMarkers()
	store, unsigned := c.store(chainURL), chain.Encode(&chainpb.Expired{})
	require.NoError(t, store.Put(t.Context(), chain.ExpiredName(1), unsigned))
	head, err := chain.ParseHead(c.backUpInFull().Head)
	require.NoError(t, err)
	require.NoError(t, failureOf(archive.Verify(t.Context(), store, head)))

	c.remove(chain.ID{Chain: 2}.ManifestName(), chain.ID{Chain: 2}.HeadName())
	require.NoError(t, store.Put(t.Context(), chain.ExpiredName(2), unsigned))
	require.ErrorContains(t, failureOf(archive.Verify(t.Context(), store, head)), chain.ExpiredName(2)+" is not signed")
}
