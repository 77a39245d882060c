package table

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// Gets and scans do not read the lowest level's filters. The tiers above it sink once they hold an eighth as much.
func TestATerabyteOfTablesNeedsUnderSixGigabytesOfMemory(t *testing.T) {
	indexes, unread, kept := footprintPerTB(t, false)
	upperIndexes, upperFilters, upperKept := footprintPerTB(t, true)
	all := (8*indexes + upperIndexes + upperFilters) / 9
	t.Logf("for each TB, %.2f GB in all; the lowest level has %.2f GB of indexes and %.2f GB of filters", all/1e9, indexes/1e9, unread/1e9)
	require.Less(t, indexes, 1.8e9)
	require.Less(t, all, 6e9)
	require.Less(t, (8*kept+upperKept)/9, 100e6)
}

// footprintPerTB measures a table of the ledger's shipments, in the blocks of a store of 1 TB with the default cache.
func footprintPerTB(t *testing.T, folders bool) (indexes, filters, tops float64) {
	disk, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	file, err := disk.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, 32<<10)
	if folders {
		w.ListFolders()
	}
	add := func(shipment int, rest string, size int) {
		half := make([]byte, size/2)
		_, _ = random.Read(half)
		w.Add(entry.Append(nil, fmt.Appendf(nil, "v\x04ledger-abcde/s/%09d/%s", shipment, rest), 1<<60, half, half))
	}
	for shipment := 0; w.Size() < 16<<20; shipment++ {
		for event := range 5 {
			add(shipment, fmt.Sprintf("e/%08d", event), 128)
		}
		add(shipment, "h", 256)
	}
	info, err := w.Finish()
	require.NoError(t, err)
	var table Table
	table.Init(disk, "table", info, NewCache(1<<30, 1))
	defer table.Close()
	r, err := table.loadRoot(false)
	require.NoError(t, err)

	cached, kept := int64(0), r.current.bytes()+r.history.bytes()+info.FilterPages*int64(unsafe.Sizeof(slot[filterPage]{}))
	for i := range r.current.pages {
		page, err := table.loadPage(&r.current, i, true, false)
		require.NoError(t, err)
		cached += page.bytes()
	}
	perTB := func(bytes int64) float64 { return float64(bytes) / float64(info.FileBytes) * 1e12 }
	return perTB(cached), perTB(info.FilterPages * filterPageBytes), perTB(kept)
}
