package cli

import (
	"context"
	"errors"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// A default cache takes this share of the cap, and admitted work no more than that of the heap.
	cacheShare, admittedShare = 4, 3
	// The budget has a row for each heapPerRow bytes. Other nodes may each bring a transaction of twice its rows.
	heapPerRow = 4 << 10
	// At most this share of the cache lies outside the heap.
	offHeapShare = 2
)

// memoryCap returns the memory that the process's control group, its limit on data or its machine allows.
func memoryCap() int64 {
	limit := uint64(math.MaxInt64)
	for _, provider := range []memlimit.Provider{memlimit.FromCgroup, fromMemoryHigh, memlimit.FromSystem, fromDataLimit} {
		if found, err := provider(); err == nil && found > 0 {
			limit = min(limit, found)
		}
	}
	return int64(limit)
}

// fromDataLimit reads `ulimit -d`. That also counts memory which was never touched or has been given back.
func fromDataLimit() (uint64, error) {
	var data, stack syscall.Rlimit
	err := errors.Join(syscall.Getrlimit(syscall.RLIMIT_DATA, &data), syscall.Getrlimit(syscall.RLIMIT_STACK, &stack))
	return capWithin(data.Cur, stack.Cur, runtime.NumCPU()), err
}

// capWithin returns the part of a limit on data that a node can use. The C library maps each thread a whole stack.
func capWithin(data, stack uint64, cores int) uint64 {
	const spareThreads, unlimitedStack = 8, 2 << 20
	if stack >= math.MaxInt64 {
		stack = unlimitedStack
	}
	stacks := min(uint64(cores+spareThreads)*stack, data/2)
	return min(data/4*3, data/8*7-stacks)
}

// pieceBytes bounds single allocations under a low `ulimit -d`, or is zero. One that fits no hole in the heap maps more memory, which
// counts against that limit for good, however little is in use.
func pieceBytes() int64 {
	const ample, piece = 2 << 30, 16 << 20
	var data syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_DATA, &data) != nil || data.Cur >= ample {
		return 0
	}
	return piece
}

// cacheBytes reads --cache. Half of the cap must be left for requests, write buffers and garbage.
func cacheBytes(flag string, memoryCap int64) (int64, error) {
	if flag == "" {
		return memoryCap / cacheShare, nil
	}
	size, err := humanize.ParseBytes(flag)
	if err != nil || size < 1<<20 {
		return 0, usagef("--cache %q is not a size from 1MiB up, such as 512MiB or 8GiB", flag)
	}
	if size > uint64(memoryCap/2) {
		return 0, usagef("--cache %s is over half of the %s of memory that this node may use: lower it, or leave it out for a quarter",
			flag, humanize.IBytes(uint64(memoryCap)))
	}
	return int64(size), nil
}

// limitHeap has the collector keep the process under its cap, unless GOMEMLIMIT sets a limit, and returns a
// budget for admission that fits the heap.
func limitHeap(cacheBytes int64) admission.Cost {
	limit := debug.SetMemoryLimit(-1)
	if limit == math.MaxInt64 {
		limit = heapLimit(memoryCap(), cacheBytes/offHeapShare)
		debug.SetMemoryLimit(limit)
	}
	return admission.Cost{Bytes: min(admission.DefaultLimit.Bytes, limit/admittedShare), Rows: min(admission.DefaultLimit.Rows, limit/heapPerRow)}
}

// buffersWithin sizes the write buffer and the log's cache. A node that catches up has up to four of the former, and fills the latter.
func buffersWithin(heapBytes int64) (writeBuffer, logCache int64) {
	const usual = 64 << 20
	return min(usual, heapBytes/32), min(usual, heapBytes/64)
}

// heapLimit leaves a fifth for sockets, stacks of threads and the program itself.
func heapLimit(memoryCap, offHeap int64) int64 { return max(memoryCap/5*4-offHeap, memoryCap/4) }

// yieldToHoles keeps the collector's limit well under the heap's, until ctx ends. It is for a low `ulimit -d`, which counts the heap's holes.
// It does not wait for holes to show: Go moves no object and unmaps nothing, so by then they are there for good.
func yieldToHoles(ctx context.Context, limit int64) {
	const period = 100 * time.Millisecond
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	current := limit
	pace.Every(ctx, period, func() {
		metrics.Read(samples)
		mapped, live, heap := value(0), value(1), value(2)+value(3)+value(4)
		// A change stops the world for a moment.
		if wanted := limitWithHoles(limit, live, mapped-heap); wanted != current {
			current = wanted
			debug.SetMemoryLimit(current)
		}
	})
}

// limitWithHoles is half of the limit, since a heap can map twice what it may hold: small objects that outlive their neighbours
// lie all over one such area, and large ones, which fit none of the holes between them, fill another.
// It leaves what is live some room, or the collector would never rest. The limit also counts overhead, such as goroutines' stacks,
// which no collection frees.
func limitWithHoles(limit, live, overhead int64) int64 {
	return min(limit, max(limit/2, live+limit/8, live+overhead+limit/16))
}
