package holder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

func TestRangeTakesOnlyItsOwnCoveredRowsOfABlock(t *testing.T) {
	blockOf := func(letters string) []byte {
		block := []byte{}
		for _, letter := range []byte(letters) {
			block = rows.Append(block, rows.Entry{Key: []byte{letter}})
		}
		return block
	}
	between := func(start, end string) span.Span { return span.Span{Start: []byte(start), End: []byte(end)} }
	own, covered := between("c", "m"), span.Set{between("b", "f"), between("h", "p")}
	for given, taken := range map[string]string{"abcdehilmn": "cdehil", "ab": "", "mz": "", "cz": "c", "hio": "hi"} {
		got, err := rowsIn(blockOf(given), own, covered)
		require.NoError(t, err, given)
		require.Equal(t, blockOf(taken), got, given)
	}
	for given, code := range map[string]api.Code{"cdf": api.Code_REFUSED, "g": api.Code_REFUSED, "cdd": api.Code_INVALID, "hig": api.Code_INVALID} {
		_, err := rowsIn(blockOf(given), own, covered)
		require.True(t, api.HasCode(err, code), "%s: %v", given, err)
	}
}
