package kvservice

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

const (
	// A job that takes longer than this sends the responses it has, and calls in another worker.
	helpAfter = 2 * time.Millisecond
	// A job starts with one worker for this many requests.
	requestsPerWorker = 256
	prefetchRequests  = 16
)

// job is a batch of requests on its way to the store.
//
// Waking a goroutine costs as much as a cached read, so one worker usually submits a whole batch and
// its responses leave together. Only when that proves slow, as when a read waits for the disk, do
// others take over the requests behind it.
type job struct {
	stream   *stream
	requests []*wire.Request
	arrived  time.Duration
	measured bool // it counts towards the load
	entry    admission.Entry
	taken    atomic.Int64
	left     atomic.Int64 // requests whose Submit has yet to return
	corked   atomic.Bool
	reading  atomic.Bool // the stream's reader serves the job, and has not been relieved
	slow     atomic.Pointer[time.Timer]
}

// newJob takes requests that have been charged to the budget, or will be before it starts.
func newJob(st *stream, requests []*wire.Request) *job {
	j := &job{stream: st, requests: requests, arrived: st.server.mono()}
	j.left.Store(int64(len(requests)))
	if j.measured = requests[0].UsesCredit(); j.measured {
		j.entry = st.server.admission.Enter(admission.Batches)
	}
	return j
}

// start hands the job to the workers. If they are stuck, it sends its requests to the other replicas.
func (j *job) start() {
	st := j.stream
	if !st.server.workers.stuck() {
		j.offer()
		return
	}
	for _, req := range j.requests {
		st.respond(req.Id, false, st.shareOf(req), sentAway())
	}
	if j.measured {
		st.server.admission.Leave(j.entry, 0, false)
	}
}

// offer calls in a worker. Nodes' requests go first, since they finish what clients have begun.
func (j *job) offer() { j.stream.server.workers.add(j.run, !j.stream.fromClient) }

func (j *job) run() {
	st, served := j.stream, int64(0)
	waited := st.server.mono() - j.arrived
	for {
		i := int(j.taken.Add(1)) - 1
		if i >= len(j.requests) {
			break
		}
		if i == 0 {
			j.begin()
		}
		if i%prefetchRequests == 0 {
			j.prefetch(j.requests[i:min(i+prefetchRequests, len(j.requests))])
		}
		st.serve(j.requests[i], waited)
		served++
	}
	if served > 0 && j.left.Add(-served) == 0 {
		j.end()
	}
}

func (j *job) prefetch(requests []*wire.Request) {
	keys := make([][]byte, len(requests))
	for i, req := range requests {
		keys[i] = req.Key
	}
	j.stream.server.store.Prefetch(keys)
}

func (j *job) begin() {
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
	if s := j.stream.server; j.measured {
		s.admission.Leave(j.entry, s.mono()-j.arrived, true)
	}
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
		if !j.stream.server.workers.busy() { // or else no worker is free
			j.offer()
		}
		j.slow.Store(time.AfterFunc(helpAfter, j.help))
	}
}
