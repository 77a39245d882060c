package kvservice

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
)

const (
	// An answer may start the next request that waits for credit. mostInline bounds such a chain on one goroutine.
	mostInline = 8
	// A request over inlineBytes would keep its caller too long.
	inlineBytes = 16 << 10
)

// submitInline serves a small request for users' rows on the goroutine of the node's own router, as far as that needs no wait,
// and reports whether it has. Passing it to a worker and back takes two wake-ups, which cost as much as the request.
func (s *Server) submitInline(req *wire.Request, done func(*wire.Response)) bool {
	simple := req.Get != nil || req.Scan != nil || req.Commit != nil
	if !simple || !req.UsesCredit() || !keys.Users.Contains(req.Key) || s.workers.busy() || req.SizeVT() > inlineBytes {
		return false
	}
	defer s.inline.Add(-1)
	if s.inline.Add(1) > mostInline {
		return false
	}
	arrived, entry := s.mono(), s.admission.Enter(admission.Batches)
	s.submit(req, 0, s.submitBrief, done)
	s.admission.Leave(entry, s.mono()-arrived, true)
	return true
}

func (s *Server) submitBrief(req *wire.Request, done func(*wire.Response)) {
	if rest := s.store.TryBrief(req, done); rest != nil {
		s.workers.add(rest, !req.Begins())
	}
}
