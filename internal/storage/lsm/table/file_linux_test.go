package table

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/test/bubble"
)

// coldBlock returns a table whose index is in memory, the key of a block that is only on the disk, and a look at whether it still is.
func coldBlock(t *testing.T, valueBytes int) (table *Table, key []byte, cached func() bool) {
	keys := 4 << 20 / valueBytes
	table, key = writeTable(t, vfs.Default, filepath.Join(t.TempDir(), "table"), 32<<10, noise(keys, valueBytes)), numbered(keys/2)
	var it Iterator
	it.Reset(table, allKeys)
	require.True(t, it.locate(&it.current, key, entry.Latest))
	at, page := it.current.page.extent(it.current.inPage), int64(unix.Getpagesize())
	mapped, err := unix.Mmap(int(table.file.fd), (at.end()-1)/page*page, int(page), unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapped)) })
	cached = func() bool {
		var resident byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapped[0])), uintptr(page), uintptr(unsafe.Pointer(&resident)))
		return errno == 0 && resident&1 != 0
	}
	table.file.uncache(0, 0)
	if cached() {
		t.Skip("this file system keeps its files in memory")
	}
	return table, key, cached
}

func findsBriefly(table *Table, key []byte) bool {
	it := Iterator{Brief: true}
	it.Reset(table, allKeys)
	return it.Find(key)
}

func TestABriefReadStartsTheDiskWhateverTheBlocksSize(t *testing.T) {
	for _, valueBytes := range []int{256, 100 << 10} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			table, key, cached := coldBlock(t, valueBytes)
			findsBriefly(table, key)
			require.Eventually(t, cached, 20*time.Second, time.Millisecond)
			require.Equal(t, valueBytes < briefBytes, findsBriefly(table, key))
		})
	}
}

func TestABriefReadLeavesACrowdedDiskAlone(t *testing.T) {
	for _, valueBytes := range []int{256, 100 << 10} {
		table, key, cached := coldBlock(t, valueBytes)
		table.cache.reads.waiting.Add(crowdedWaits)
		table.cache.reads.recent.Store(int64(time.Second))
		require.False(t, findsBriefly(table, key))
		require.Never(t, cached, 100*time.Millisecond, 10*time.Millisecond)

		var it Iterator
		it.Reset(table, allKeys)
		require.True(t, it.Find(key))
		tells := unix.Cachestat(uint(table.file.fd), &unix.CachestatRange{}, &unix.Cachestat_t{}, 0) == nil
		require.Equal(t, tells && valueBytes < briefBytes, findsBriefly(table, key), "but still reads what the system has cached")
	}
}

// No read waits yet, since a batch starts all its transfers first (bug 3101).
func TestBriefReadsDoNotFillTheQueueOfADiskThatStalls(t *testing.T) {
	const valueBytes, blocks = 256, 4 << 20 / (32 << 10)
	table, _, _ := coldBlock(t, valueBytes)
	stalled := NewSlowDisk(time.Hour, 0)
	table.cache.Slow = stalled
	for block := blocks - 1; block >= 0; block-- { // backwards, so that the system reads nothing ahead
		findsBriefly(table, numbered(block*(32<<10)/valueBytes))
	}
	require.NotEmpty(t, stalled.ends)
	require.LessOrEqual(t, len(stalled.ends), mostStarted)

	table.cache.reads.endWait(table.cache.reads.beginWait().Add(time.Minute))
	require.False(t, table.cache.crowded(), "a quick wait shows that the stall is over")
}

func TestManyQuickWaitsAreNoCrowd(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewCache(0, 0)
		c.reads.waiting.Add(2 * crowdedWaits)
		crowdedAt := func(took time.Duration) bool {
			for range 4 * recentWaits {
				began := c.reads.beginWait()
				time.Sleep(took)
				c.reads.endWait(began)
			}
			return c.crowded()
		}
		require.True(t, crowdedAt(2*crowdedTime))
		require.False(t, crowdedAt(time.Millisecond))
		time.Sleep(crowdedTime)
		require.True(t, c.crowded(), "it hangs")
	})
}

func TestASlowDiskDelaysOnlyWhatIsNotCached(t *testing.T) {
	const delay = 200 * time.Millisecond
	table, key, cached := coldBlock(t, 256)
	table.cache.Slow = NewSlowDisk(delay, 0)
	began := time.Now()
	if findsBriefly(table, key) {
		t.Skip("the disk answered within the call")
	}
	require.Eventually(t, cached, 20*time.Second, time.Millisecond)
	var it Iterator
	it.Reset(table, allKeys)
	require.True(t, it.Find(key))
	require.GreaterOrEqual(t, time.Since(began), delay)
	require.True(t, findsBriefly(table, key))
}

func TestASlowDiskKeepsToItsCap(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := NewSlowDisk(time.Millisecond, 1000)
		var last time.Duration
		for offset := range int64(1021) {
			last = disk.left(transfer{offset: offset}, func() bool { return false })
		}
		require.InDelta(t, time.Second+time.Millisecond, last, float64(time.Microsecond))
	})
}
