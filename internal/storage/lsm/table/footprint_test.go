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

// The table has the ledger's shipments, in the blocks of a store of 1 TB with the default cache. Gets and scans do not
// read the lowest level's filters, so those are left out. The upper runs' filters take the rest of the 6 GB that are allowed.
func TestTheLowestLevelsIndexesTakeASmallShareOfATerabyte(t *testing.T) {
	disk, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	file, err := disk.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, 32<<10)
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
	t.Logf("for each TB, %.2f GB of index pages, and %.0f MB of top indexes", perTB(cached)/1e9, perTB(kept)/1e6)
	require.Less(t, perTB(cached), 3.5e9)
	require.Less(t, perTB(kept), 100e6)
}
