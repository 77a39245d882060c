package route

import (
	"sync/atomic"
	"time"
)

// A session's calls are cheap if sampleCalls of them come within sampleTime, and so share packets, and cheapReads of those are plain reads.
const (
	sampleCalls, cheapReads = 256, 192
	sampleTime              = 500 * time.Millisecond
)

// callers is what a client's session knows of its latest calls.
type callers struct {
	calls, others atomic.Uint32
	sampledAt     atomic.Int64
	// The router's ticker keeps calls and others as it last saw them, and so does the last sample with others.
	ticked, tickedOthers uint32
	sampledOthers        atomic.Uint32
}

// noteCall counts a client's call, whose caller may then have to help.
func (s *session) noteCall(reads bool, now time.Duration) {
	c := &s.callers
	if !reads {
		c.others.Add(1)
	}
	calls := c.calls.Add(1)
	if calls%sampleCalls == 0 {
		others := c.others.Load()
		others -= c.sampledOthers.Swap(others)
		took := now - time.Duration(c.sampledAt.Swap(int64(now)))
		s.setCheap(others <= sampleCalls-cheapReads && took < sampleTime)
	}
	if calls%callersPerHelp == 0 {
		s.help(now)
	}
}

// setCheap lets a process that is behind hold back only dear calls. To park a cheap one costs as much as to serve it, and keeps its stack alive.
func (s *session) setCheap(cheap bool) {
	s.link.router.cheap.Store(cheap)
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	if cheap {
		s.credit.within(nil)
	} else {
		s.credit.within(&process)
	}
}
