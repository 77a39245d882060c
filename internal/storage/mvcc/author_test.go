package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// tableBytes returns what a version takes in a table, if each has one of some authors.
func tableBytes(t *testing.T, authors ...string) float64 {
	const versions, blockBytes = 20_000, 4 << 10
	var file bytes.Buffer
	w, random := table.NewWriter(&file, blockBytes), rand.New(rand.NewPCG(1, 1))
	for i := range uint64(versions) {
		value := fmt.Appendf(nil, `{"status":"in transit","weight":%d,"scan":"%x","depot":"%x"}`, random.IntN(1e6), random.Uint64(), random.Uint64())
		head := appendAuthor([]byte{0}, 0, []byte(authors[random.Uint64()%uint64(len(authors))]))
		w.Add(entry.Append(nil, fmt.Appendf(nil, "vshipment/%08d", i), 1<<60+random.Uint64N(1<<40), head, value))
	}
	_, err := w.Finish()
	require.NoError(t, err)
	return float64(file.Len()) / versions
}

func TestAuthorTakesAFewBytesOfATable(t *testing.T) {
	plain := tableBytes(t, "")
	for _, authors := range [][]string{{"billing"}, {"billing", "tracking", "customs", "gate-scanner.rotterdam.example"}} {
		more := tableBytes(t, authors...) - plain
		t.Logf("%d authors add %.1f bytes to %.1f", len(authors), more, plain)
		require.Less(t, more, 8.0)
	}
}

func TestAuthorOutlastsTheSettlingOfItsImport(t *testing.T) {
	e := &Engine{}
	for _, row := range []rows.Entry{{Key: []byte("k"), Value: []byte("v")}, rows.Deletion([]byte("k"))} {
		row = row.By([]byte("loader")).WithOrigin(300)
		c, b := &cursor{}, e.NewBatch()
		require.NoError(t, decodeVersion(&c.Entry, entry.Append(nil, appendVersionKey(nil, row.Key), 5, appendTag(nil, &row, 7), row.Value)))
		require.True(t, settleRow(c, b, func(uint64) uint64 { return 9 }))
		var settled rows.Entry
		for stored := range b.b.All() {
			require.NoError(t, decodeVersion(&settled, stored))
		}
		require.Equal(t, "loader", string(settled.Author))
		require.Equal(t, string(row.Value), string(settled.Value))
		require.Equal(t, row.Deletes(), settled.Deletes())
	}
}
