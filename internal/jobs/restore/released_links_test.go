package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/node/server"
)

// asReleased writes the last link again, without the fields that 6de72b7 did not have.
func (c *cluster) asReleased() {
	links := c.catalog().Links()
	last := links[len(links)-1]
	m := last.CloneVT()
	m.Earlier, m.Key, m.SignedFrom, m.Signature = nil, nil, 0, nil
	for _, outcome := range m.Ledger {
		outcome.OwnIds = false
	}
	c.remove(last.ID().ManifestName(), last.ID().HeadName())
	_, err := archive.Publish(c.t.Context(), c.store(chainURL), m)
	require.NoError(c.t, err)
}

func TestReleasedLinkBringsBackNoOutcomeThatARestoreHadEnded(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	c, next := start(t, 1, blobs), start(t, 1, blobs)
	early := c.exec(pay("early")).Timestamp
	c.exec(pay("late"))
	c.backUp()
	c.write(state{"paid": ""})
	restored := c.restore(waybill.RestoreOptions{AsOf: early})
	c.backUp()
	c.asReleased()

	next.restore(waybill.RestoreOptions{AsOf: restored.Timestamp})
	require.Equal(t, waybill.TxnCommitted, next.status("early").State)
	next.exec(pay("late"))
	require.Equal(t, state{"paid": "200"}, next.scan(""))
}

// A restore of some keys ends no outcome. A released link shows that by an older row, or by an outcome that nothing came to delete.
func TestReleasedLinkKeepsTheOutcomesThatARestoreHadLeft(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		before   state
		dropTime time.Duration
	}{"older row": {state{"paid": "", "other": "v"}, time.Hour}, "lasting outcome": {state{"paid": ""}, time.Nanosecond}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
			c, next := start(t, 1, blobs), start(t, 1, blobs, func(cfg *server.Config) { cfg.Limits.Restore.DropTime = test.dropTime })
			first := c.exec(pay("invoice"))
			c.backUp()
			c.write(test.before)
			c.restore(waybill.RestoreOptions{AsOf: first.Timestamp, Span: new(waybill.Prefix("p"))})
			c.backUp()
			c.asReleased()

			next.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
			require.Equal(t, first, next.exec(pay("invoice")))
		})
	}
}

func TestLossOfTheChainBeforeAReleasedOneIsNoticed(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.backUpInFull()
	c.asReleased()
	c.remove(chain.ID{Chain: 1}.ManifestName(), chain.ID{Chain: 1}.HeadName())
	_, err := archive.Verify(t.Context(), c.store(chainURL))
	require.ErrorIs(t, err, waybill.ErrDamaged)

	c.backUpInFull()
	require.Equal(t, []uint32{1, 2}, c.expire(c.now("").at, true).Chains)
	_, err = archive.Verify(t.Context(), c.store(chainURL))
	require.NoError(t, err, "an expiry gives the lost chain up")
}

// Nothing says which keys a missing chain of an earlier release had, and it may come back.
func TestNarrowReleasedChainLetsNoMissingOneExpire(t *testing.T) {
	c := seeded(t, 1)
	narrow := waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("k/"))}
	c.backUp()
	for i := range 3 {
		_, err := c.db.Backup(t.Context(), chainURL, narrow)
		require.NoError(t, err)
		if i == 0 {
			c.asReleased()
		}
	}
	c.remove(chain.ID{Chain: 1}.ManifestName(), chain.ID{Chain: 1}.HeadName())
	require.NotContains(t, c.catalog().Expirable(uint64(c.now("").at)), uint32(1))
}

// The link that is away may have added keys, as this one did.
func TestNarrowChainLetsNoneExpireWhoseLastLinkIsAway(t *testing.T) {
	for name, released := range map[string]bool{"released": true, "current": false} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			narrow := func() {
				_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("k/"))})
				require.NoError(t, err)
			}
			narrow()
			wide, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: &waybill.Span{}})
			require.NoError(t, err)
			away := chain.ID{Chain: 1, Link: wide.Link}.ManifestName()
			if !released {
				c.remove(away)
			}
			narrow()
			if released {
				c.asReleased()
				c.remove(away)
			}
			narrow()
			require.NotContains(t, c.catalog().Expirable(uint64(c.now("").at)), uint32(1))
		})
	}
}

// The first release recorded no link's number or hash, but only its chain and its end.
func TestClusterMissesAChainOfTheFirstRelease(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(state{"late": "only in the second chain"})
	c.backUpInFull()
	for row, err := range c.KV(0).Scan(t.Context(), keys.Table("chain"), kv.ScanOptions{}) {
		p, err := systable.Decode[wire.Protection](row, err, 1)
		require.NoError(t, err)
		_, err = c.KV(0).Update(t.Context(), func(tx *kv.Tx) error {
			return systable.Put(tx, row.Key, &wire.Protection{Version: p.Version, Chain: p.Chain, Scope: p.Scope, End: p.End})
		})
		require.NoError(t, err)
	}
	c.remove(chain.ID{Chain: 2}.ManifestName(), chain.ID{Chain: 2}.HeadName())

	_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("~")})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	require.EqualValues(t, 3, c.backUpInFull().Chain)
	c.requireLatest()
}
