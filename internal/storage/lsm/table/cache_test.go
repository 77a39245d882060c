package table

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

func TestClosedTablesLeaveTheCache(t *testing.T) {
	const room, live = 1 << 30, 16
	fs, cache := vfs.NewMem(), NewCache(room, 100)
	file, err := fs.Create("table", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, 4<<10)
	for i := range 100 {
		w.Add(entry.Append(nil, fmt.Appendf(nil, "key%03d", i), 1, nil))
	}
	info, err := w.Finish()
	require.NoError(t, err)
	read := func(table *Table) {
		may, err := table.MayHold(entry.Hash([]byte("key050")), false)
		require.NoError(t, err)
		require.True(t, may)
	}
	tables := make([]Table, 20*live)
	for i := range tables {
		tables[i].Init(fs, "table", info, cache)
		read(&tables[i])
		if i%3 == 0 {
			tables[i].Close()
			read(&tables[i])
		}
		if i >= live {
			tables[i-live].Close()
		}
		require.LessOrEqual(t, len(cache.pages.queue), 2*live)
		require.EqualValues(t, room-len(cache.pages.queue)*filterPageBytes, cache.pages.room)
	}
	for i := len(tables) - live; i < len(tables); i++ {
		require.NotNil(t, tables[i].root.Load().filter[0].get())
		tables[i].Close()
	}
	require.Empty(t, cache.pages.queue)
}
