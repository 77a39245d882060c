package kvservice

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Submit serves a request from the node's own router. Unlike Store.Submit, it never touches the disk,
// so its caller is free to give up. The request is part of something that has been admitted, unless it is bulk.
func (s *Server) Submit(req *wire.Request, done func(*wire.Response)) { s.submitOwn(req, false, done) }

// SubmitHere is Submit for a caller that is about to wait for done. Unless the node is behind, that caller takes a request for
// users' rows as far as it can go without waiting, which saves the way to a worker and back.
func (s *Server) SubmitHere(req *wire.Request, done func(*wire.Response)) {
	behind := s.workers.busy() || s.reactor.Wait() > backlogTime
	s.submitOwn(req, !behind && keys.Users.Contains(req.Key), done)
}

func (s *Server) submitOwn(req *wire.Request, here bool, done func(*wire.Response)) {
	if err := check(req); err != nil {
		done(wire.Failure(err))
		return
	}
	switch {
	case req.Bulk():
		s.startBulk(req, done)
	case s.workers.stuck():
		done(sentAway())
	case req.UsesCredit():
		s.submitMeasured(req, here, done)
	default:
		arrived := s.mono()
		s.workers.add(func() { s.submit(req, s.mono()-arrived, s.store.Submit, done) }, true)
	}
}

// submitMeasured counts a request towards the load until the store has taken it, on whichever goroutine.
func (s *Server) submitMeasured(req *wire.Request, here bool, done func(*wire.Response)) {
	arrived, entry, first := s.mono(), s.admission.Enter(admission.Batches), !req.Begins()
	var rest func()
	if here {
		s.submit(req, 0, func(req *wire.Request, done func(*wire.Response)) { rest = s.store.TryBrief(req, done) }, done)
	} else {
		rest = func() { s.submit(req, s.mono()-arrived, s.store.Submit, done) }
	}
	if rest == nil {
		s.admission.Leave(entry, s.mono()-arrived, true)
		return
	}
	s.workers.add(func() {
		rest()
		s.admission.Leave(entry, s.mono()-arrived, true)
	}, first)
}
