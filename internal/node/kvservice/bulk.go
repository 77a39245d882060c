package kvservice

import (
	"math"
	"runtime"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// While the node is loaded, bulk has one worker for every loadedShare cores, and at least one.
const loadedShare = 4

var probeBulkYielded = probe.New("bulk_request_gave_way")

// bulkCost is what a page of an import, a backup or a collection holds until it is answered.
func bulkCost(req *wire.Request) admission.Cost {
	return admission.Cost{Calls: 1, Bytes: int64(len(req.ImportStep.GetBlock()))}
}

// startBulk serves a request that has been checked, once it is admitted. Bulk has workers of its own, so that
// neither it nor the clients can shut the other out.
func (s *Server) startBulk(req *wire.Request, done func(*wire.Response)) {
	cost, arrived := bulkCost(req), s.mono()
	serve := func() {
		s.submit(req, s.mono()-arrived, func(resp *wire.Response) {
			s.admission.Release(admission.Bulk, cost)
			done(resp)
		})
	}
	s.admission.Enqueue(admission.Bulk, cost, func() { s.bulk.add(serve, false) })
}

func (s *Server) bulkWorkersAllowed() int {
	if !s.admission.Loaded() {
		return math.MaxInt
	}
	probeBulkYielded.Hit()
	return max(runtime.GOMAXPROCS(0)/loadedShare, 1)
}
