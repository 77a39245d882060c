package serve

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// A job that takes longer than this sends the responses it has, and calls in another worker.
	helpAfter = time.Millisecond
	// A job starts with one worker for this many requests.
	requestsPerWorker = 128
)

// job is a batch of requests on its way to the store.
//
// Waking a goroutine costs as much as a cached read, so one worker usually submits a whole batch and
// its responses leave together. Only when that proves slow, as when a read waits for the disk, do
// others take over the requests behind it.
type job struct {
	stream   *stream
	requests []*wire.Request
	taken    atomic.Int64
	left     atomic.Int64 // requests whose Submit has yet to return
	corked   atomic.Bool
	slow     atomic.Pointer[time.Timer]
}

// startJob returns false if the queue is full.
func startJob(st *stream, requests []*wire.Request) bool {
	j := &job{stream: st, requests: requests}
	j.left.Store(int64(len(requests)))
	return j.offer()
}

func (j *job) offer() bool {
	select {
	case j.stream.server.jobs <- j:
		return true
	default:
		return false
	}
}

func (s *Server) work(ctx context.Context) {
	for {
		select {
		case j := <-s.jobs:
			j.run()
		case <-ctx.Done():
			return
		}
	}
}

func (j *job) run() {
	for {
		i := int(j.taken.Add(1)) - 1
		if i >= len(j.requests) {
			return
		}
		if i == 0 && len(j.requests) > 1 {
			j.begin()
		}
		j.stream.serve(j.requests[i])
		if j.left.Add(-1) == 0 {
			j.end()
		}
	}
}

func (j *job) begin() {
	j.stream.cork(1)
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
		j.stream.cork(-1)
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
