package workload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyOldTablesLeaveThePageCache(t *testing.T) {
	dir := t.TempDir()
	write := func(name string) (cached func() bool) {
		file, err := os.Create(filepath.Join(dir, name))
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		_, err = file.Write(make([]byte, 64<<10))
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		return func() bool {
			var found unix.Cachestat_t
			if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &found, 0); err != nil {
				t.Skip("this system does not say what it has cached")
			}
			return found.Cache > 0
		}
	}
	control, old, log, young := write("control"), write("1.table"), write("1.log"), write("2.table")
	dropFromPageCache(filepath.Join(dir, "control"))
	if control() {
		t.Skip("this file system keeps its files in memory")
	}
	began := time.Now().Add(time.Hour)
	require.NoError(t, os.Chtimes(filepath.Join(dir, "2.table"), began, began.Add(time.Second)))
	dropTables(dir, began)
	require.Equal(t, []bool{false, true, true}, []bool{old(), log(), young()})
}
