package kvservice

import (
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// While the disk is busy, reads that need it wait in a queue of their own. They hold up no other worker, and their wait is no
// part of the node's load. Credit therefore grows to cover them, and is still there for the calls that need no disk.

const (
	// The disk is busy while so many reads wait for it. With fewer, one worker for a whole batch costs less.
	busyWaits = 4
	// coldWorkers is the depth of the queue that they keep at the disk, where the log's writes may have to wait behind it.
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
	share   diskShare
}

// isPlainRead reports whether the request is a read that may start afresh after a brief try.
func isPlainRead(req *wire.Request) bool {
	return isRead(req) && req.Get.GetLockOwner() == 0 && req.Scan.GetLockOwner() == 0
}

func (s *Server) diskBusy() bool { return s.store.DiskWaits() >= busyWaits }

// sparingWorker returns the way into the store for a worker. afresh is for startCold.
func (s *Server) sparingWorker(arrived time.Duration, afresh servesAfresh) submitter {
	return func(req *wire.Request, done func(*wire.Response)) {
		switch {
		case !isPlainRead(req) || !req.UsesCredit():
			s.store.Submit(req, done)
		case !s.diskBusy():
			s.submitTimed(req, done)
		case s.store.TryBrief(req, done) != nil:
			s.startCold(req, arrived, afresh, done)
		}
	}
}

// submitTimed is the way into the store for a client's read that may need the disk.
func (s *Server) submitTimed(req *wire.Request, done func(*wire.Response)) {
	began := s.mono()
	s.store.Submit(req, done)
	s.cold.share.note(s.mono() - began)
}

// servesAfresh starts a request from the beginning.
type servesAfresh func(req *wire.Request, waited time.Duration, to submitter)

// startCold queues a read, or else gives done the reason why not.
func (s *Server) startCold(req *wire.Request, arrived time.Duration, afresh servesAfresh, done func(*wire.Response)) {
	s.cold.started.Do(func() { s.cold.start(s, coldWorkers) })
	switch {
	case s.cold.stuck():
		done(sentAway())
	case req.Begins() && s.cold.queued.Load() >= s.admission.Limit().Calls/coldShare:
		refuseCold(done)
	default:
		probeCold.Hit()
		s.cold.add(func() {
			if waited := s.mono() - arrived; req.Expired(waited + waited/lateShare) {
				refuseCold(done)
			} else {
				afresh(req, waited, s.submitTimed)
			}
		}, !req.Begins())
	}
}

// refuseCold has the router send the read again after a pause, for as long as its caller waits.
func refuseCold(done func(*wire.Response)) {
	probeColdRefused.Hit()
	done(&wire.Response{Error: errDiskSaturated})
}
