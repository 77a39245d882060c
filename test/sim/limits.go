package sim

import (
	"time"

	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/cluster/transport"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/server"
)

// tinySettings has the cluster collect, split and merge by itself in some runs.
func tinySettings(d dice) map[string]string {
	settings := map[string]string{}
	if d.oneIn(3) {
		settings["history"] = between(d, 2*time.Second, 6*time.Second).String()
	}
	if d.oneIn(3) {
		settings["merge_after"], settings["split_load"] = between(d, time.Second, 4*time.Second).String(), "10"
	}
	return settings
}

// tinyLimits makes a few hundred rows enough to turn pages, fill caches, cut logs and split ranges.
func tinyLimits(d dice) server.Limits {
	segment := between[int64](d, 4<<10, 32<<10)
	return server.Limits{
		CacheBytes:    between[int64](d, 16<<10, 1<<20),
		MemTableBytes: between[int64](d, 32<<10, 256<<10),
		BulkBytes:     between(d, 64, 16<<10),
		SegmentBytes:  segment,
		LogKeepBytes:  between(d, segment, 4*segment),
		LogCacheBytes: between[int64](d, 256, 64<<10),
		PageBytes:     between(d, 64, 16<<10),
		PageScanned:   between(d, 8, 1000),
		SplitBytes:    between[uint64](d, 32<<10, 4<<20),
		DeadAfter:     between(d, 3*time.Second, time.Minute),
		ShelfBytes:    []int64{1, 8 * segment, 0}[segment%3], // so that some clusters still need copies
		DirectPeers:   int(segment % 8),                      // so that some clusters use a grid
		Admission:     admission.Cost{Calls: between[int64](d, 8, 256)},
		Transport: transport.Limits{
			QueueBytes: between(d, 8<<10, 1<<20),
			BatchBytes: between(d, 256, 64<<10),
			ChunkBytes: between(d, 256, 64<<10),
			Snapshots:  between(d, 1, 4),
		},
		Ingest: ingest.Limits{BlockBytes: between(d, 64, 4<<10), MinSplitBytes: 1 << 10, MaxSplitBytes: between[uint64](d, 1<<10, 1<<20)},
		Sort:   extsort.Limits{RunBytes: between(d, 256, 64<<10), Workers: between(d, 1, 2), FanIn: between(d, 2, 8)},
		Backup: backup.Limits{
			PageBytes: between(d, 512, 64<<10), PageScanned: between(d, 16, 1000),
			Pack: pack.Limits{BlockBytes: between(d, 256, 8<<10), ObjectBytes: between(d, 2<<10, 64<<10), IndexRefs: between(d, 2, 16)},
		},
		Restore: restore.Limits{Merges: between(d, 1, 4), UnitBytes: between[uint64](d, 2<<10, 64<<10)},
	}
}
