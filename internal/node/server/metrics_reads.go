package server

import (
	"syscall"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/waybill/internal/base/probe"
)

func (s scrape) reads(inc *incarnation) {
	count := func(name, help string, value float64) { s.emit(prometheus.CounterValue, name, help, value) }
	hits, misses := inc.storage.engine.RowCacheCounts()
	count("row_cache_hits_total", "Gets that the cache of rows answered.", float64(hits))
	count("row_cache_misses_total", "Gets that the write buffers or the tables answered.", float64(misses))
	reads := inc.storage.engine.Metrics().Reads
	count("index_cache_misses_total", "Pages of indexes and filters that had to be read.", float64(reads.Pages))
	count("table_reads_total", "Reads of tables, from the system's cache or the disk.", float64(reads.Count))
	count("table_read_bytes_total", "Their bytes.", float64(reads.Bytes))
	count("disk_waits_total", "Those reads that had to wait for the disk, other than to read ahead.", float64(reads.Waits))
	count("disk_wait_seconds_total", "How long they waited.", reads.Waited.Seconds())
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	count("disk_read_bytes_total", "Bytes that Linux has read from disks for the process.", float64(usage.Inblock)*512)
	count("disk_refusals_total", "Reads that were answered 'overloaded' for a saturated disk.", float64(probe.Count("read_refused_for_a_saturated_disk")))
	s.gauge("disk_saturated", "1 if reads queue for the disk, or have within 10 s.", oneIf(inc.faults.saturated.Load()))
}
