package table

import (
	"sync/atomic"
	"time"
)

// While crowdedWaits reads wait for the disk, and waits have lately taken crowdedTime, it has enough to do. A brief read then starts
// no transfer, which would lengthen the device's queue for a request that may never be served, and at last block the thread.
// Their number alone does not tell: a sound volume of 1 ms has as many under way at 50,000 reads a second.
const crowdedWaits, crowdedTime = 48, 3 * time.Millisecond

// A batch starts all its transfers before one worker waits for them. So a disk that stalls could have its queue filled with few
// reads waiting, and the next brief read would then block a thread that keeps its processor. No more than mostStarted are left to it.
const mostStarted = 64

// The time of a wait is averaged over about so many.
const recentWaits = 16

// Reads counts what a cache's tables have read.
type Reads struct {
	// Count and Bytes are of all reads of the files, whether the system had them cached or not.
	Count, Bytes int64
	// Waits is how many had to wait for the disk, and Waited for how long in all. Reading ahead is left out.
	Waits  int64
	Waited time.Duration
	// Pages is how many pages of indexes and filters were not cached.
	Pages int64
}

type readCounts struct {
	count, bytes, waits, waited, pages atomic.Int64
	waiting                            atomic.Int32
	// started is about how many transfers brief reads have started that no read has come back for.
	started atomic.Int32
	// recent is how long waits have lately taken, and ended when the last one did.
	recent, ended atomic.Int64
}

// Reads returns the counts so far.
func (c *Cache) Reads() Reads {
	r := &c.reads
	return Reads{r.count.Load(), r.bytes.Load(), r.waits.Load(), time.Duration(r.waited.Load()), r.pages.Load()}
}

// Waiting returns how many reads wait for the disk now.
func (c *Cache) Waiting() int { return int(c.reads.waiting.Load()) }

func (c *Cache) crowded() bool {
	if c.reads.started.Load() >= mostStarted {
		return true
	}
	// A disk that hangs ends no wait.
	return c.Waiting() >= crowdedWaits && time.Duration(max(c.reads.recent.Load(), time.Now().UnixNano()-c.reads.ended.Load())) >= crowdedTime
}

func (r *readCounts) add(bytes int) {
	r.count.Add(1)
	r.bytes.Add(int64(bytes))
}

// collect counts a read that may have been started for. Counts that race may be lost.
func (r *readCounts) collect() {
	if n := r.started.Load(); n > 0 {
		r.started.Store(n - 1)
	}
}

func (r *readCounts) beginWait() time.Time {
	r.waiting.Add(1)
	return time.Now()
}

func (r *readCounts) endWait(began time.Time) {
	r.waiting.Add(-1)
	r.waits.Add(1)
	now := time.Now()
	took := int64(now.Sub(began))
	r.waited.Add(took)
	r.recent.Add((took - r.recent.Load()) / recentWaits)
	r.ended.Store(now.UnixNano())
	if took < int64(crowdedTime) {
		r.started.Store(0) // The disk keeps up, so those were only left behind.
	}
}
