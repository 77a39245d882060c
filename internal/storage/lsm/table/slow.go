package table

import (
	"maps"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// SlowDisk makes a quick disk answer as a rented volume does, for benchmarks. It delays only those reads of tables that miss
// the system's cache. As on a real disk, a brief read that is refused has started the transfer. A nil one delays nothing.
type SlowDisk struct {
	delay time.Duration
	turns *rate.Limiter

	mu sync.Mutex
	// ends has the transfers that nobody has collected yet.
	ends map[transfer]time.Time
}

type transfer struct {
	table  *Table
	offset int64
}

// NewSlowDisk returns a disk whose reads each take delay more, and that starts up to perSecond of them unless that is zero.
// It returns nil if both are zero.
func NewSlowDisk(delay time.Duration, perSecond int) *SlowDisk {
	const savedTurns = 20 * time.Millisecond
	if delay == 0 && perSecond == 0 {
		return nil
	}
	d := &SlowDisk{delay: delay, turns: rate.NewLimiter(rate.Inf, 0), ends: map[transfer]time.Time{}}
	if perSecond > 0 {
		d.turns = rate.NewLimiter(rate.Limit(perSecond), 1+int(float64(perSecond)*savedTurns.Seconds()))
	}
	return d
}

// left returns how long a read has yet to take, and starts it unless cached reports that there is no need.
func (d *SlowDisk) left(read transfer, cached func() bool) time.Duration {
	const mostUncollected = 1 << 14
	d.mu.Lock()
	end, started := d.ends[read]
	d.mu.Unlock()
	if !started && cached() {
		return 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	if !started {
		if len(d.ends)%mostUncollected == mostUncollected-1 {
			maps.DeleteFunc(d.ends, func(_ transfer, end time.Time) bool { return end.Before(now) })
		}
		end = now.Add(d.turns.ReserveN(now, 1).DelayFrom(now) + d.delay)
		d.ends[read] = end
	}
	if !end.After(now) {
		delete(d.ends, read)
	}
	return end.Sub(now)
}

// readCached is try, but refuses until the transfer has ended.
func (d *SlowDisk) readCached(t *Table, offset int64, try func() bool) (read bool) {
	if d == nil {
		return try()
	}
	left := d.left(transfer{t, offset}, func() bool {
		read = try()
		return read
	})
	return read || left <= 0 && try()
}

// start is told of a transfer that is about to be started.
func (d *SlowDisk) start(t *Table, fd uintptr, at extent) {
	if d != nil {
		d.left(transfer{t, at.offset}, func() bool { return isCached(fd, at.offset, int64(at.length)) })
	}
}

// await comes before a read that may wait.
func (d *SlowDisk) await(t *Table, into []byte, offset int64) {
	if d == nil {
		return
	}
	read := transfer{t, offset}
	left := d.left(read, func() bool {
		return t.file.atOnce(func(fd uintptr) bool { return t.cache.direct.read(t, fd, into, offset, false) })
	})
	if left > 0 {
		holdThread(left)
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.ends, read)
	}
}
