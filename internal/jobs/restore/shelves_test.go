package restore_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func TestLargeFullBackupSpreadsItsObjectsWhichGoWithIt(t *testing.T) {
	c := seeded(t, 1)
	c.split(slices.Collect(maps.Keys(numbered("k/", 200, 3, "")))...)
	c.backUp()
	job := c.catalog()[0].Last().Job
	shelvesUsed := func() int {
		return len(slices.DeleteFunc(chain.ShelvedPrefixes(job), func(folder string) bool { return len(c.objects(folder)) == 0 }))
	}
	require.Greater(t, shelvesUsed(), 10)
	moment := c.now("the first chain")

	putBack := c.lose(c.objects("data/c/")[0])
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	putBack()
	c.backUp()
	c.requireRestores(moment)

	full, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	_, err = c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: full.End, Apply: true})
	require.NoError(t, err)
	require.Zero(t, shelvesUsed())
	require.NoError(t, c.verify())
}
