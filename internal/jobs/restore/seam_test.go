package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// B10 holds for the chain at whose end a full backup starts, even if that is not the newest.
func TestFullBackupPastADamagedChainMeetsTheOneBeforeOnlyInOneHistory(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lose    bool
		windows int
	}{"after a loss": {true, 2}, "with no loss": {false, 1}} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 3)
			full := func() {
				_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
				require.NoError(t, err)
			}
			full()
			saved := c.coldCopy()
			c.write(state{"k/ghost": "in the first chain"})
			first := c.at("the first chain's end", c.backUp().End)
			if test.lose {
				c.putBack(saved)
			}
			full()
			name := chain.ID{Chain: 2}.ManifestName()
			manifest, err := c.store(chainURL).Get(t.Context(), name)
			require.NoError(t, err)
			c.remove(name)

			full()
			require.Len(t, c.catalog().Windows(nil), test.windows)
			require.NoError(t, c.store(chainURL).Put(t.Context(), name, manifest))
			require.Len(t, c.catalog().Windows(nil), test.windows)
			c.requireRestores(first, c.at("the latest", waybill.Latest))
		})
	}
}
