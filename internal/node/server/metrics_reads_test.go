package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMetricsCountReadsAndCacheHits(t *testing.T) {
	w := startWatched(t)
	w.put("v")
	for range 16 { // The key leaves the write buffers.
		_, err := w.db.Put(w.ctx, []byte("filler"), noise(900<<10))
		require.NoError(t, err)
	}
	w.requireServedBy(0, "v")
	w.requireValue("v")
	w.await("/metrics", `waybill_row_cache_hits_total [1-9]`, `waybill_row_cache_misses_total [1-9]`, `waybill_index_cache_misses_total [1-9]`,
		`waybill_table_reads_total [1-9]`, `waybill_table_read_bytes_total [1-9]`, `waybill_disk_waits_total [1-9]`, `waybill_disk_saturated 0`)
}
