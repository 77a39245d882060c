package kvservice

import (
	"math"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// While the node is loaded or its disk saturated, bulk has one worker for every loadedShare cores, and at least one.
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
			done(resp)
		})
	}, false)
}

func (s *Server) bulkWorkersAllowed() int {
	if !s.admission.Loaded() && !s.cold.full() {
		return math.MaxInt
	}
	probeBulkYielded.Hit()
	return max(cores.Available()/loadedShare, 1)
}
