package cores

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

// IdlePeriod is how long Idle looks back. The kernel counts in hundredths of a second, so less would be too coarse.
const IdlePeriod = 100 * time.Millisecond

var watched atomic.Pointer[idleWatch]

// Idle returns the share of the process's cores that has lately had nothing to do, for it or for any program without a low
// priority. A virtual machine's stolen time is left out. It is 1 unless WatchIdle has been called.
func Idle() float64 {
	if w := watched.Load(); w != nil {
		return w.idle()
	}
	return 1
}

// WatchIdle is for a process that has the machine's own clock. It must come before GOMAXPROCS is changed.
func WatchIdle() {
	w := &idleWatch{cores: float64(runtime.GOMAXPROCS(0)), share: 1}
	// Without these files, only the process's own use is known.
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if self, err := fs.Self(); err == nil {
			status, _ := self.NewStatus()
			w.fs, w.allowed = fs, status.CpusAllowedList
		}
	}
	w.last = w.read()
	watched.Store(w)
}

// idleWatch reads only when it is asked, so it costs a quiet process nothing.
type idleWatch struct {
	fs      procfs.FS
	allowed []uint64
	// cores may be fewer than those, as under a control group's quota.
	cores float64

	mu    sync.Mutex
	last  usage
	share float64
}

// usage counts seconds: those of the process, and the allowed cores' idle and busy ones.
type usage struct {
	at              time.Time
	own, idle, busy float64
}

func (w *idleWatch) idle() float64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.last.at) >= IdlePeriod {
		before := w.last
		w.last = w.read()
		w.share = w.last.idleSince(before, w.cores)
	}
	return w.share
}

func (w *idleWatch) read() usage {
	u := usage{at: time.Now(), own: cpuTime().Seconds()}
	if len(w.allowed) == 0 {
		return u
	}
	stat, _ := w.fs.Stat() // With an error it has no cores.
	for _, id := range w.allowed {
		c := stat.CPU[int64(id)]
		u.idle, u.busy = u.idle+c.Idle+c.Iowait+c.Nice, u.busy+c.User+c.System+c.IRQ+c.SoftIRQ
	}
	return u
}

func (u usage) idleSince(before usage, cores float64) float64 {
	share := 1 - (u.own-before.own)/(cores*u.at.Sub(before.at).Seconds())
	if idle, busy := u.idle-before.idle, u.busy-before.busy; idle+busy > 0 {
		share = min(share, idle/(idle+busy))
	}
	return min(max(share, 0), 1)
}
