package restore_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/test/known"
)

// Bug 4246. A changed object looks the same in every listing, so only reading it shows the damage.
func TestEveryListedTimeRestoresThoughTheStorageHasChangedAByte(t *testing.T) {
	if known.Assumption(t, "The blob storage keeps what it has acknowledged", "a listed time cannot be restored") {
		return
	}
	c, rows := seeded(t, 1), state{}
	for i := range 100 {
		rows[fmt.Sprint("r/", i)] = rand.Text()
	}
	c.write(rows)
	end := c.backUp().End
	for _, name := range c.objects(chain.ObjectsPrefix) {
		if strings.HasSuffix(name, ".pack") {
			c.spoil(name)
		}
	}
	if problems, _ := c.health(); strings.Contains(problems, "damaged") {
		return
	}
	_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: end, IntoPrefix: []byte("back/")})
	require.NotErrorIs(t, err, waybill.ErrDamaged, "status is healthy, and a listed time cannot be restored")
}
