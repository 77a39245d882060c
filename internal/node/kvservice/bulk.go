package kvservice

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// While the node is loaded, bulk has one worker for every loadedShare cores, and at least one.
const loadedShare = 4

var probeBulkYielded = probe.New("bulk_request_gave_way")

// startBulk queues a page of an import, a backup or a collection that has been checked. Bulk has workers of its
// own, so that neither it nor the clients can shut the other out.
func (s *Server) startBulk(req *wire.Request, done func(*wire.Response)) {
	if req.ImportStep.GetOffer() != nil {
		s.startOffer(req, done)
		return
	}
	cost, arrived := admission.Cost{Calls: 1, Bytes: int64(len(req.ImportStep.GetBlock()))}, s.mono()
	s.admission.Charge(admission.Bulk, cost)
	s.bulk.add(func() {
		s.submit(req, s.mono()-arrived, s.store.Submit, func(resp *wire.Response) {
			s.admission.Release(admission.Bulk, cost)
			if req.Export != nil {
				resp.AmongLive = s.servesOthers()
			}
			done(resp)
		})
	}, false)
}

func (s *Server) bulkWorkersAllowed() int {
	allowed := s.bulk.count
	if s.servesOthers() {
		allowed = s.cold.share.allowed(s.mono(), allowed)
	}
	if s.admission.Loaded() {
		allowed = min(allowed, max(cores.Available()/loadedShare, 1))
	}
	if allowed < s.bulk.count {
		probeBulkYielded.Hit()
	}
	return allowed
}
