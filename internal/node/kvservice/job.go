package kvservice

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A job that takes longer than this sends the responses it has, and calls in another worker.
	helpAfter = 2 * time.Millisecond
	// A job starts with one worker for this many requests.
	requestsPerWorker = 256
	// Workers that have taken nothing from their queue for this long are stuck on the disk.
	stuckAfter = 500 * time.Millisecond
)

// offer queues work for the workers, and returns false if it cannot.
func (s *Server) offer(work func()) bool {
	if len(s.jobs) == 0 {
		s.lastTaken.Store(int64(s.mono()))
	} else if s.stuck() {
		return false
	}
	select {
	case s.jobs <- work:
		return true
	default:
		return false
	}
}

func (s *Server) stuck() bool {
	return len(s.jobs) > 0 && s.mono()-time.Duration(s.lastTaken.Load()) > stuckAfter
}

func (s *Server) work(ctx context.Context) {
	for {
		select {
		case work := <-s.jobs:
			s.lastTaken.Store(int64(s.mono()))
			work()
		case <-ctx.Done():
			return
		}
	}
}

// job is a batch of requests on its way to the store.
//
// Waking a goroutine costs as much as a cached read, so one worker usually submits a whole batch and
// its responses leave together. Only when that proves slow, as when a read waits for the disk, do
// others take over the requests behind it.
type job struct {
	stream   *stream
	requests []*wire.Request
	arrived  time.Duration
	taken    atomic.Int64
	left     atomic.Int64 // requests whose Submit has yet to return
	corked   atomic.Bool
	reading  atomic.Bool // the stream's reader serves the job, and has not been relieved
	slow     atomic.Pointer[time.Timer]
}

// newJob takes requests that have their share of the stream's budget.
func newJob(st *stream, requests []*wire.Request, arrived time.Duration) *job {
	j := &job{stream: st, requests: requests, arrived: arrived}
	j.left.Store(int64(len(requests)))
	st.server.unstarted.Length.Add(int64(len(requests)))
	return j
}

// start hands the job to the workers, or refuses it if they cannot take it.
func (j *job) start() {
	if st := j.stream; !j.offer() {
		st.server.unstarted.Length.Add(-int64(len(j.requests)))
		st.budget.give(totalUnits(j.requests))
		st.refuseAll(j.requests)
	}
}

func (j *job) offer() bool { return j.stream.server.offer(j.run) }

func (j *job) run() {
	st, served := j.stream, int64(0)
	waited := st.server.mono() - j.arrived
	for {
		i := int(j.taken.Add(1)) - 1
		if i >= len(j.requests) {
			break
		}
		if i == 0 {
			j.begin(waited)
		}
		st.serve(j.requests[i], waited)
		served++
	}
	st.server.unstarted.Length.Add(-served)
	if served > 0 && j.left.Add(-served) == 0 {
		j.end()
	}
}

func (j *job) begin(waited time.Duration) {
	if j.stream.fromClient {
		j.stream.server.noteWait(waited)
	}
	if len(j.requests) == 1 || j.reading.Load() {
		return
	}
	j.stream.out.cork()
	j.corked.Store(true)
	j.slow.Store(time.AfterFunc(helpAfter, j.help))
	for range len(j.requests) / requestsPerWorker {
		j.offer()
	}
}

func (j *job) end() {
	if timer := j.slow.Load(); timer != nil {
		timer.Stop()
	}
	j.uncork()
}

func (j *job) uncork() {
	if j.corked.Swap(false) {
		j.stream.out.release()
	}
}

// help runs when the job has proved slow. It goes on until every request has a worker.
func (j *job) help() {
	j.uncork()
	if int(j.taken.Load()) < len(j.requests) && j.stream.server.tasks.Context().Err() == nil {
		if len(j.stream.server.jobs) == 0 { // or else no worker is free
			j.offer()
		}
		j.slow.Store(time.AfterFunc(helpAfter, j.help))
	}
}
