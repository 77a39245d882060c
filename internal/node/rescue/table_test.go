package rescue_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// A large block of an import is in the log as a table. The power fails before the survivor has stored that it applied it.
func TestSurvivorWithAnImportedTableInItsLogIsRescued(t *testing.T) {
	c := start(t, 3)
	c.Stop(2)
	must(c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) {
		for i := 0; i < 4000 && yield(waybill.Row{Key: key(i), Value: bytes.Repeat(key(i), 200)}, nil); {
			i++
		}
	}, waybill.ImportOptions{}))
	before := c.sum()
	require.EqualValues(t, 4000, before.Rows)

	c.rescue(2, 3)
	require.Equal(t, before, c.sum())
}
