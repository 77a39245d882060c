package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B8: the cluster holds history for the chain's keys alone, so a link of more keys cannot start where the chain ends.
func TestWiderBackupLeavesOutNoMomentOfTheChainsKeys(t *testing.T) {
	t.Parallel()
	all := new(waybill.Span{})
	for name, widen := range map[string]func(c *cluster){
		"in full": func(c *cluster) { require.Zero(c.t, c.backUpInFull().Link) },
		"in full after damage": func(c *cluster) {
			c.remove(chain.ID{Chain: 1}.ManifestName())
			c.backUpInFull()
		},
		"by an incremental": func(c *cluster) {
			_, err := c.db.Backup(c.t.Context(), chainURL, waybill.BackupOptions{Span: all})
			require.NoError(c.t, err)
		},
		"by a schedule": func(c *cluster) {
			c.schedule(waybill.BackupSchedule{Every: time.Hour, FullEvery: time.Hour})
			c.eventually("a link of all keys", func() bool { return chain.Holds(chain.Part(c.catalog()).Scope(), []byte("\x04outside")) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, narrow := seeded(t, 1), new(waybill.Prefix("k/"))
			c.split("l")
			_, err := c.db.SetSetting(t.Context(), "history", "2s")
			require.NoError(t, err)
			_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: narrow})
			require.NoError(t, err)
			c.write(state{"k/000": "kept for the chain"})
			held := c.now("held")
			c.write(state{"k/000": "overwritten"})
			c.collectedPast("outside", c.now("").at)

			widen(c)
			c.requireLatest()
			_, err = c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: held.at, Span: narrow, IntoPrefix: []byte("~held/")})
			require.NoError(t, err)
			require.Equal(t, held.rows, c.scan("~held/"))
		})
	}
}
