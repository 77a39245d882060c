package kvservice

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	// The node is busy for busyTime after clients' requests have waited longer than busyWait for a worker.
	busyWait = 2 * time.Millisecond
	busyTime = 50 * time.Millisecond
	// While it is, bulk gets a turn for every busyShare cores. A request that has waited maxYield for
	// one goes ahead without, so that no load can starve a job.
	busyShare = 4
	maxYield  = 50 * time.Millisecond
	// Most of an ingest's cost comes after Submit, so it also keeps its turn for its bytes at this rate.
	turnBytesPerSecond = 64 << 20
	maxQueuedBulk      = 1024
)

var probeBulkYielded = probe.New("bulk_request_gave_way")

func (s *Server) noteWait(waited time.Duration) {
	if waited > busyWait {
		s.busyUntil.Store(int64(s.mono() + busyTime))
	}
}

// Busy reports whether clients' requests are having to wait, so that background work should slow down.
func (s *Server) Busy() bool { return s.mono() < time.Duration(s.busyUntil.Load()) }

// bulkRequest is a page of an import, a backup or a collection.
type bulkRequest struct {
	req     *wire.Request
	arrived time.Duration
	done    func(*wire.Response)
}

// startBulk queues a request that has been checked. Bulk has a budget and workers of its own, so that
// neither it nor the clients can shut the other out.
func (s *Server) startBulk(req *wire.Request, done func(*wire.Response)) {
	cost := units(req)
	if !s.bulkBudget.take(cost) {
		done(s.refusal())
		return
	}
	finish := func(resp *wire.Response) {
		s.bulkBudget.give(cost)
		done(resp)
	}
	select {
	case s.bulk <- bulkRequest{req: req, arrived: s.mono(), done: finish}:
	default:
		finish(s.refusal())
	}
}

func (s *Server) workOnBulk(ctx context.Context) {
	for {
		select {
		case b := <-s.bulk:
			if s.Busy() {
				s.serveInTurn(ctx, b)
			} else {
				s.submit(b.req, s.mono()-b.arrived, b.done)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (s *Server) serveInTurn(ctx context.Context, b bulkRequest) {
	probeBulkYielded.Hit()
	select {
	case s.bulkTurn <- struct{}{}:
		defer s.endTurn(ctx, len(b.req.ImportStep.GetBlock()))
	case <-time.After(max(b.arrived+maxYield-s.mono(), time.Microsecond)):
	case <-ctx.Done():
		return
	}
	s.submit(b.req, s.mono()-b.arrived, b.done)
}

func (s *Server) endTurn(ctx context.Context, bytes int) {
	if rest := time.Duration(bytes) * time.Second / turnBytesPerSecond; rest >= time.Millisecond {
		select {
		case <-time.After(min(rest, maxYield)):
		case <-ctx.Done():
		}
	}
	<-s.bulkTurn
}
