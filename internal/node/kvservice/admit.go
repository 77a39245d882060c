package kvservice

import (
	"math"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// This file is all that the request path knows of admission. A stream's reader calls awaitFrame before it reads a
// frame, awaitRows before it decodes it, and admit for what it could not answer at once. A request's share goes
// back with its response, through the outbox.

const (
	// Frames and requests of up to smallBytes are covered by their calls.
	smallBytes = 16 << 10
	// A byte of a request is held this many times over: decoded, in its log entry, and on its way to the other
	// replicas and to the engine.
	copies = 4
	// A router whose frame is slow to arrive, or waits for room, hears from the node this often.
	reassureEvery = 100 * time.Millisecond
	// A stream is not read while it has more requests unanswered than any credit allows.
	// Once the node has that many in all, a client's stream that brings it more than fewOwed is ended.
	maxOwed = 8 * int64(admission.MaxCredit/admission.OneCall)
	fewOwed = 256

	// A router ends a frame at 256 KiB, so only its last request is large, and only by its transaction.
	maxClientFrame = 4 * api.MaxTxnBytes
	maxOtherBytes  = 512 << 10
	// An empty request has two bytes, and hundreds once it is decoded. So this many count as a row.
	otherBytesPerRow = 16
)

var (
	probeQueued = probe.New("request_waited_for_budget")
	errOddFrame = invalid("the frame is larger than any that a client makes")
)

// share is what some requests hold of the node's budget. Bytes are admitted before they are read, when their
// class is not known, so they all count as finishing work. So do rows, which are admitted before they are decoded.
type share struct {
	new, finishing, long int32
	bytes, rows          int64
}

func (s share) plus(t share) share {
	return share{s.new + t.new, s.finishing + t.finishing, s.long + t.long, s.bytes + t.bytes, s.rows + t.rows}
}

func (s share) newCost() admission.Cost { return admission.Cost{Calls: int64(s.new)} }

func (s share) longCost() admission.Cost { return admission.Cost{Calls: int64(s.long)} }

func (s share) finishingCost() admission.Cost {
	return admission.Cost{Calls: int64(s.finishing), Bytes: s.bytes, Rows: s.rows}
}

func (s share) release(c *admission.Controller) {
	if s.new > 0 {
		c.Release(admission.New, s.newCost())
	}
	if s.long > 0 {
		c.Release(admission.Bulk, s.longCost())
	}
	if s.finishingCost() != (admission.Cost{}) {
		c.Release(admission.Finishing, s.finishingCost())
	}
}

// isNew reports whether a request may have to wait for the budget. One from a node never does: it is part of
// something that a node has admitted, and might be what all of this node's budget is waiting for.
func (st *stream) isNew(req *wire.Request) bool { return st.fromClient && req.Begins() }

func (st *stream) shareOf(req *wire.Request) (s share) {
	switch {
	case req.LongRead():
		s.long = 1
	case st.isNew(req):
		s.new = 1
	default:
		s.finishing = 1
	}
	if req.Commit != nil || req.Prepare != nil {
		if size := req.SizeVT(); size > smallBytes {
			s.bytes = copies * int64(size)
		}
		s.rows = st.server.admission.RowsCost(req.Rows()).Rows
	}
	return s
}

// checkSize refuses a client's transaction that is too large for this node. Its parts are not judged again.
func (st *stream) checkSize(req *wire.Request) error {
	if req.Commit == nil || req.Commit.Attempt != nil {
		return nil
	}
	return st.server.admission.CheckRows(req.Rows())
}

// awaitFrame waits for the next frame, and until the node has room for it. The caller releases what it returns
// once the frame's requests have been admitted.
func (st *stream) awaitFrame() (size int, held share, err error) {
	switch size, err = st.conn.NextSize(); {
	case err != nil || size <= smallBytes:
	case !st.fromClient:
		held, err = st.await(share{bytes: int64(size)})
	case size > maxClientFrame:
		err = errOddFrame
	default:
		held, err = st.await(share{bytes: copies * int64(size)})
	}
	return size, held, err
}

// awaitRows waits until the node has room to decode a client's large frame.
func (st *stream) awaitRows(frame []byte, held share) (share, error) {
	rows, otherBytes := wire.BatchRows(frame)
	if rows > api.MaxTxnRows+maxOtherBytes || otherBytes > maxOtherBytes {
		return held, errOddFrame
	}
	rows += otherBytes / otherBytesPerRow
	room, err := st.await(share{rows: st.server.admission.RowsCost(rows).Rows})
	st.server.admission.AwaitCollector(held.plus(room).finishingCost())
	return held.plus(room), err
}

// await returns what it holds, even if the stream has ended.
func (st *stream) await(wanted share) (share, error) {
	switch c, cost := st.server.admission, wanted.finishingCost(); {
	case wanted == share{}:
	case !st.fromClient:
		c.Charge(admission.Finishing, cost)
	case !c.TryAcquire(admission.Finishing, cost):
		probeQueued.Hit()
		admitted := make(chan struct{})
		ticket := c.Enqueue(admission.Finishing, cost, func() { close(admitted) })
		for ; ; st.reassure() {
			select {
			case <-admitted:
				return wanted, nil
			case <-time.After(reassureEvery):
				st.server.coordinator.MakeRoom()
			case <-st.conn.Context().Done():
				if c.Cancel(ticket) {
					wanted = share{}
				}
				return wanted, st.conn.Context().Err()
			}
		}
	}
	return wanted, nil
}

// floods reports whether a client's batch is more than the node can hold. Credit keeps routers from that, and one that
// meets it anyway sends its requests again on a new stream, which starts with little.
func (st *stream) floods(in *wire.RequestBatch) bool {
	s, owed := st.server, st.out.owed.Load()+int64(len(in.Gets)+len(in.Requests)+len(in.Forwarded))
	return st.fromClient && owed > fewOwed && s.admission.Calls()+s.unbudgeted.Load() > maxOwed
}

// reassure tells the router that the node is there, whose pings are stuck behind a large frame.
func (st *stream) reassure() {
	st.pinged.Store(true)
	st.out.hurry()
}

// noteProgress is called by the reader whenever bytes come in.
func (st *stream) noteProgress(bytes int) {
	if st.readingSince == 0 {
		return
	}
	if st.arriving != nil {
		_ = st.arriving.Moved(bytes) // Giving way closes the stream.
	}
	if now := st.server.mono(); now-st.readingSince > reassureEvery {
		st.readingSince = now
		st.reassure()
	}
}

// admit charges a batch, and returns as a job what may start now, or nil. Long reads, and new work that finds no room, start later.
func (st *stream) admit(requests []*wire.Request) *job {
	if requests = slices.DeleteFunc(requests, st.startedAsLong); len(requests) == 0 {
		return nil
	}
	var total share
	for _, req := range requests {
		total = total.plus(st.shareOf(req))
	}
	c := st.server.admission
	if total.finishingCost() != (admission.Cost{}) {
		c.Charge(admission.Finishing, total.finishingCost())
	}
	if total.new == 0 || c.TryAcquire(admission.New, total.newCost()) {
		return newJob(st, requests)
	}
	probeQueued.Hit()
	var later, now []*wire.Request
	for _, req := range requests {
		if st.isNew(req) {
			later = append(later, req)
		} else {
			now = append(now, req)
		}
	}
	c.Enqueue(admission.New, total.newCost(), newJob(st, later).offer)
	if len(now) == 0 {
		return nil
	}
	return newJob(st, now)
}

// Credits returns what the node's own router may have in flight.
func (s *Server) Credits(inFlight admission.Weights) admission.Credits {
	s.admission.NoteUse(inFlight)
	return s.admission.Credits()
}

// inFlight returns what a batch tells of its router's use of credit.
func inFlight(in *wire.RequestBatch) admission.Weights {
	all := min(in.InFlight, math.MaxInt32)
	reads := min(in.ReadsInFlight, all)
	return admission.Weights{admission.Writes: int32(all - reads), admission.Reads: int32(reads)}
}

// grant has a batch tell of new credit, or of none if that is zero.
func grant(news *wire.ResponseBatch, c admission.Credits) {
	news.Credit, news.ReadCredit = uint32(c[admission.Writes]), uint32(c[admission.Reads])
}
