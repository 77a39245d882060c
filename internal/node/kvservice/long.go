package kvservice

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// Long reads have workers of their own, which take their pages in turn. So however many there are, they never stand in the
// queue of other requests or of jobs, and those cannot shut them out.

const (
	// While the node serves other clients, a page has at most briefRows, which take about half a millisecond.
	briefRows = 4096
	leastRows = 256
	// And a worker rests after each stint, for as long as keeps cores idle.
	stint = 400 * time.Microsecond
)

type longReads struct {
	workers
	// worked is the time that they have taken since the last pause.
	worked atomic.Int64
}

func (s *Server) servesOthers() bool { return s.meter != nil && s.meter.Idle() < pace.ServingTime }

func (s *Server) longWorkersAllowed() int {
	allowed := s.bulkWorkersAllowed()
	if s.servesOthers() {
		return min(allowed, max(cores.Available()/2, 1))
	}
	return allowed
}

// costOf returns the work that a page counts as, given how long it took to read.
func costOf(req *wire.Request, took time.Duration) time.Duration {
	switch {
	case req.Export != nil:
		return took / 4 // A feed must outrun the writes to catch up.
	case req.Scan.CountUpTo == 0:
		return 3 * took // Its rows are yet to be sent, and perhaps passed on.
	}
	return took
}

// pageRows shrinks pages while the workers rest anyway, since other answers wait while one is sent and decoded. A count sends no rows.
func (s *Server) pageRows(scan *wire.Scan) uint32 {
	if scan.CountUpTo != 0 {
		return briefRows
	}
	return uint32(max(briefRows*s.admission.Spare.Duty(), leastRows))
}

// startLong queues a long read. serve is told how long it has waited.
func (s *Server) startLong(req *wire.Request, serve func(waited time.Duration)) {
	arrived := s.mono()
	s.long.add(func() {
		began, polite := s.mono(), s.servesOthers()
		if polite && req.Scan != nil {
			rows := s.pageRows(req.Scan)
			req.Scan.Limit = min(cmp.Or(req.Scan.Limit, rows), rows)
		}
		serve(began - arrived)
		if !polite {
			return
		}
		if s.long.worked.Add(int64(costOf(req, s.mono()-began))) > int64(stint) {
			time.Sleep(s.admission.Spare.Rest(time.Duration(s.long.worked.Swap(0))))
			pace.Pause()
		}
	}, false)
}

// submitLong serves a long read from the node's own router.
func (s *Server) submitLong(req *wire.Request, done func(*wire.Response)) {
	cost := share{long: 1}
	s.admission.Charge(admission.Bulk, cost.longCost())
	s.startLong(req, func(waited time.Duration) {
		s.submit(req, waited, s.store.Submit, func(resp *wire.Response) {
			cost.release(s.admission)
			done(resp)
		})
	})
}

func (st *stream) startedAsLong(req *wire.Request) bool {
	if !req.LongRead() {
		return false
	}
	s := st.server
	s.admission.Charge(admission.Bulk, st.shareOf(req).longCost())
	s.startLong(req, func(waited time.Duration) { st.serve(req, waited, s.store.Submit) })
	return true
}
