package cli

import (
	"math"
	"runtime/debug"
	"slices"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/node/server"
)

const (
	// writeBuffers is the engine's memory beside its cache.
	writeBuffers = 128 << 20
	// A default cache takes no more than this share of the cap, and admitted work of the heap.
	cacheShare, admittedShare = 4, 3
)

// memoryCap returns the memory that the process's control group or its machine allows.
func memoryCap() int64 {
	limit := uint64(math.MaxInt64)
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if found, err := provider(); err == nil && found > 0 {
			limit = min(limit, found)
		}
	}
	return int64(limit)
}

func defaultCacheBytes() uint64 { return uint64(min(server.DefaultCacheBytes, memoryCap()/cacheShare)) }

// limitHeap has the collector keep the process under its cap, unless GOMEMLIMIT sets a limit, and returns a
// budget for admission that fits the heap.
func limitHeap(cacheBytes int64) admission.Cost {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		info, _ := debug.ReadBuildInfo()
		offHeap := cacheBytes + writeBuffers
		if info == nil || !slices.Contains(info.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}) {
			offHeap = 0
		}
		limit = heapLimit(memoryCap(), offHeap)
		debug.SetMemoryLimit(limit)
	}
	return admission.Cost{Bytes: min(admission.DefaultLimit.Bytes, limit/admittedShare)}
}

// heapLimit leaves a fifth for sockets, stacks of threads and the program itself.
func heapLimit(memoryCap, offHeap int64) int64 { return max(memoryCap/5*4-offHeap, memoryCap/4) }
