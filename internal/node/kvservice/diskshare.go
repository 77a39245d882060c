package kvservice

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A client's read of the disk is late if it takes half of what a read may.
	lateRead = 5 * time.Millisecond
	// The disk has a queue if at least fewLate reads of one sharePeriod were late, and one in lateOneIn.
	sharePeriod        = 100 * time.Millisecond
	fewLate, lateOneIn = 3, 4
	// Background work gets one more worker after so long without a queue.
	shareRegainTime = time.Second
)

// diskShare says how many workers background work may keep at the disk. A disk serves its queue in order, so each of them delays
// every read of a client, and by more the nearer that the clients alone are to its cap. Jobs thus get the reads that clients leave.
type diskShare struct {
	// reads counts the clients' in this period, and late those of them that were.
	reads, late atomic.Int64

	mu sync.Mutex
	// withheld is how many workers have been taken away. It was last changed at changed, and the period began at began.
	withheld       int
	began, changed time.Duration
}

// note is told how long a client's read took that could not be served from memory.
func (d *diskShare) note(took time.Duration) {
	d.reads.Add(1)
	if took >= lateRead {
		d.late.Add(1)
	}
}

// allowed returns how many of so many workers may work now. It halves them in each period with a queue, down to one.
func (d *diskShare) allowed(now time.Duration, workers int) int {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now-d.began >= sharePeriod {
		reads, late := d.reads.Swap(0), d.late.Swap(0)
		if d.began = now; late >= fewLate && late*lateOneIn >= reads {
			d.withheld, d.changed = workers-max((workers-d.withheld)/2, 1), now
		} else if regained := int((now - d.changed) / shareRegainTime); regained > 0 {
			d.withheld, d.changed = max(d.withheld-regained, 0), now
		}
	}
	return workers - d.withheld
}
