package kvservice

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// While the disk is busy, reads that need it wait in a queue of their own. They hold up no other worker, and their wait is no
// part of the node's load. Credit therefore grows to cover them, and is still there for the calls that need no disk.
//
// A brief try has started their transfers. So one worker waits for all those of a batch, since waking it costs as much as a read.

const (
	// The disk is busy while so many reads wait for it. With fewer, the worker that has a batch keeps it.
	busyWaits = 4
	// coldWorkers is the depth of the queue that they keep at a saturated disk, where the log's writes may have to wait behind it.
	coldWorkers = 64
	// New reads may fill the queue up to one part in coldShare of the budget's calls.
	coldShare = 4
	// A read is passed over once it has less than one part in lateShare of its wait left, since it would hardly be in time.
	lateShare = 4
)

var (
	probeCold        = probe.New("read_queued_for_the_disk")
	probeColdRefused = probe.New("read_refused_for_a_saturated_disk")

	errDiskSaturated = api.Errorf(api.Code_OVERLOADED, "the node's disk is saturated with reads; see 'waybill status'")
)

type coldReads struct {
	workers
	// A node whose data is in memory never starts them.
	started sync.Once
	// unserved counts the reads in their queue.
	unserved atomic.Int64
	share    diskShare
}

// servesAfresh starts a request from the beginning.
type servesAfresh func(req *wire.Request, waited time.Duration, to submitter)

// coldBatch is reads that arrived together, and that a brief try could not serve.
type coldBatch struct {
	server  *Server
	arrived time.Duration
	afresh  servesAfresh
	// out, unless it is nil, gets their answers.
	out   *outbox
	reads []coldRead
}

type coldRead struct {
	req *wire.Request
	// done is that of the last try, for a refusal.
	done func(*wire.Response)
}

// isPlainRead reports whether the request is a read that may start afresh after a brief try.
func isPlainRead(req *wire.Request) bool {
	return isRead(req) && req.Get.GetLockOwner() == 0 && req.Scan.GetLockOwner() == 0
}

func (s *Server) diskBusy() bool { return s.store.DiskWaits() >= busyWaits }

// spare is the way into the store for a worker that is not to wait for a busy disk. It must call start afterwards.
func (b *coldBatch) spare(req *wire.Request, done func(*wire.Response)) {
	switch s := b.server; {
	case !s.diskBusy() && isPlainRead(req) && req.UsesCredit():
		b.start()
		s.submitTimed(req, done)
	case !s.diskBusy() || !req.UsesCredit():
		b.start()
		s.store.Submit(req, done)
	default:
		b.try(req, done)
	}
}

// goOn has a worker do the rest of a request that cannot start afresh, such as a locking read. While the disk is busy, those would
// soon take all the others, behind which whole batches then wait and count as late.
func (s *Server) goOn(rest func()) {
	if s.diskBusy() {
		s.coldWorkers().add(rest, true)
	} else {
		s.workers.add(rest, true)
	}
}

func (s *Server) coldWorkers() *coldReads {
	s.cold.started.Do(func() { s.cold.start(s, coldWorkers) })
	return &s.cold
}

// try never waits. It keeps a plain read that needs the disk.
func (b *coldBatch) try(req *wire.Request, done func(*wire.Response)) {
	switch rest := b.server.store.TryBrief(req, done); {
	case rest == nil:
	case isPlainRead(req):
		b.add(req, done)
	default:
		b.server.goOn(rest)
	}
}

func (b *coldBatch) add(req *wire.Request, done func(*wire.Response)) {
	b.reads = append(b.reads, coldRead{req, done})
}

// submitTimed is the way into the store for a client's read that may need the disk.
func (s *Server) submitTimed(req *wire.Request, done func(*wire.Response)) {
	began := s.mono()
	s.store.Submit(req, done)
	s.cold.share.note(s.mono() - began)
}

// start queues the reads that have been added, or else answers them with the reason why not.
func (b *coldBatch) start() {
	if len(b.reads) == 0 {
		return
	}
	s := b.server
	cold := s.coldWorkers()
	room, stuck, fresh := s.admission.Limit().Calls/coldShare-cold.unserved.Load(), cold.stuck(), b.reads[:0]
	for _, r := range b.reads {
		switch {
		case stuck:
			r.done(sentAway())
		case !r.req.Begins():
			probeCold.Hit()
			b.queue([]coldRead{r}, true)
		case int64(len(fresh)) >= room:
			refuseCold(r.done)
		default:
			probeCold.Hit()
			fresh = append(fresh, r)
		}
	}
	if b.reads = nil; len(fresh) > 0 {
		b.queue(fresh, false)
	}
}

// queue has one worker serve some reads. What is to go first passes the rest.
func (b coldBatch) queue(reads []coldRead, first bool) {
	cold := &b.server.cold
	b.reads = reads
	cold.unserved.Add(int64(len(reads)))
	cold.add(func() {
		cold.unserved.Add(-int64(len(reads)))
		b.serve()
	}, first)
}

// serve waits for the read that began last. The others' blocks have then mostly come, and those that need more blocks ask for
// them together. If none has got through, the disk is not starting on brief reads, and each needs a worker to ask for it.
func (b *coldBatch) serve() {
	for len(b.reads) > 0 {
		last, others := b.reads[len(b.reads)-1], b.reads[:len(b.reads)-1]
		b.reads = others[:0]
		b.resume(last, b.server.submitTimed)
		b.tryAll(others)
		if len(b.reads) == len(others) && len(others) > 1 {
			for i := range b.reads {
				b.queue(b.reads[i:i+1], true)
			}
			return
		}
	}
}

// tryAll has the answers sent together.
func (b *coldBatch) tryAll(reads []coldRead) {
	if b.out != nil && len(reads) > 1 {
		b.out.cork()
		defer b.out.release()
	}
	try := b.try
	for _, r := range reads {
		b.resume(r, try)
	}
}

func (b *coldBatch) resume(r coldRead, to submitter) {
	if waited := b.server.mono() - b.arrived; r.req.Expired(waited + waited/lateShare) {
		refuseCold(r.done)
	} else {
		b.afresh(r.req, waited, to)
	}
}

// refuseCold has the router send the read again after a pause, for as long as its caller waits.
func refuseCold(done func(*wire.Response)) {
	probeColdRefused.Hit()
	done(&wire.Response{Error: errDiskSaturated})
}
