package kvservice

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	// A stream's reader serves a job of up to inlineRequests itself.
	inlineRequests = 32
	// After one that took over inlineTime for each request, it leaves them to the workers for inlinePause, since the disk
	// can take several reads at once.
	inlineTime  = 250 * time.Microsecond
	inlinePause = 20 * time.Millisecond
)

var probeRelieved = probe.New("stream_reader_relieved")

// inlineSlots are where streams' readers serve small jobs themselves.
//
// Passing a job to a worker and its responses to the sender takes two wake-ups, which cost more than a dozen
// requests. But a job may wait for the disk, so a reader that stays too long is replaced by a new one. One
// timer looks over all slots: setting one for each job would wake a thread too.
type inlineSlots struct {
	jobs    []atomic.Pointer[job]
	watched atomic.Bool
}

// take returns nil if no slot is free.
func (d *inlineSlots) take(j *job) *atomic.Pointer[job] {
	for i := range d.jobs {
		if slot := &d.jobs[i]; slot.Load() == nil && slot.CompareAndSwap(nil, j) {
			d.watch(j.stream.server)
			return slot
		}
	}
	return nil
}

func (d *inlineSlots) watch(s *Server) {
	if !d.watched.Load() && !d.watched.Swap(true) {
		time.AfterFunc(helpAfter, func() { d.relieve(s) })
	}
}

func (d *inlineSlots) relieve(s *Server) {
	d.watched.Store(false)
	for i := range d.jobs {
		switch j := d.jobs[i].Load(); {
		case j == nil || !j.reading.Load():
		case s.mono()-j.arrived < helpAfter:
			d.watch(s)
		case j.reading.Swap(false):
			probeRelieved.Hit()
			j.stream.inlineFrom.Store(int64(s.mono() + inlinePause))
			j.stream.out.release()
			j.stream.startReader()
			j.help()
		}
	}
}

// serveInline serves a job on the stream's reader, if that is a good idea. It reports whether it did,
// and whether this goroutine is still the reader.
func (st *stream) serveInline(j *job) (served, reading bool) {
	s := st.server
	busy := s.workers.busy() || st.conn.Buffered() || j.arrived < time.Duration(st.inlineFrom.Load())
	if len(j.requests) > inlineRequests || busy && !j.requests[0].Urgent {
		return false, true
	}
	j.reading.Store(true)
	slot := s.inlineSlots.take(j)
	if slot == nil {
		j.reading.Store(false)
		return false, true
	}
	j.run()
	reading = j.reading.Swap(false)
	slot.Store(nil)
	if now := s.mono(); now-j.arrived > inlineTime*time.Duration(1+len(j.requests)) {
		st.inlineFrom.Store(int64(now + inlinePause))
	}
	return true, reading
}
