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
	// A stream's reader serves a job of up to inlineRequests itself.
	inlineRequests = 128
	// A node is behind once all its workers are busy, backlogBytes wait in a stream, or its reactor's tasks wait for backlogTime.
	backlogBytes = 4 << 10
	backlogTime  = 10 * time.Millisecond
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
	slow     atomic.Pointer[time.Timer]
	// cold has the reads that startInline has found to need a busy disk, if any.
	cold *coldBatch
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

// startInline has the stream's reader serve what it can without waiting, unless the node is behind. Passing a job to a
// worker and its responses to the sender takes two wake-ups, which cost more than a dozen requests.
func (j *job) startInline() {
	st, s := j.stream, j.stream.server
	behind := s.workers.full() || st.conn.Buffered() > backlogBytes || s.reactor.Wait() > backlogTime
	if len(j.requests) > inlineRequests || behind && !j.requests[0].Urgent {
		j.start()
		return
	}
	st.keys = st.keys[:0]
	for _, req := range j.requests {
		st.keys = append(st.keys, req.Key)
	}
	s.store.Prefetch(st.keys)
	clear(st.keys)
	all := j.requests
	j.requests = all[:0]
	try := j.tryBrief
	for _, req := range all {
		st.serve(req, 0, try)
	}
	if j.cold != nil {
		j.cold.start()
	}
	j.left.Store(int64(len(j.requests)))
	if len(j.requests) > 0 {
		j.start()
	} else {
		j.end()
	}
}

// tryBrief keeps a plain read that needs a worker in the job, to start afresh there once the stream has room for its rows.
// While the disk is busy, it goes to the queue for that instead.
func (j *job) tryBrief(req *wire.Request, done func(*wire.Response)) {
	s := j.stream.server
	switch rest := s.store.TryBrief(req, done); {
	case rest == nil:
	case !isPlainRead(req):
		s.goOn(rest)
	case s.diskBusy() && req.UsesCredit():
		if j.cold == nil {
			j.cold = j.newColdBatch()
		}
		j.cold.add(req, done)
	default:
		j.requests = append(j.requests, req)
	}
}

func (j *job) newColdBatch() *coldBatch {
	return &coldBatch{server: j.stream.server, arrived: j.arrived, afresh: j.stream.serve, out: &j.stream.out}
}

// start hands the job to the workers. If they are stuck, it sends its requests to the other replicas.
func (j *job) start() {
	st := j.stream
	if !st.server.workers.stuck() {
		j.offer()
		return
	}
	for _, req := range j.requests {
		st.respond(req.Id, st.shareOf(req), sentAway())
	}
	if j.measured {
		st.server.admission.Leave(j.entry, 0, false)
	}
}

// offer calls in a worker. Nodes' requests go first, since they finish what clients have begun.
func (j *job) offer() { j.stream.server.workers.add(j.run, !j.stream.fromClient) }

func (j *job) run() {
	st, served := j.stream, int64(0)
	cold := j.newColdBatch()
	waited, to := st.server.mono()-j.arrived, cold.spare
	for {
		i := int(j.taken.Add(1)) - 1
		if i >= len(j.requests) {
			break
		}
		if i == 0 {
			j.begin()
		}
		st.serve(j.requests[i], waited, to)
		served++
	}
	cold.start()
	if served > 0 && j.left.Add(-served) == 0 {
		j.end()
	}
}

func (j *job) begin() {
	if len(j.requests) == 1 {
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
