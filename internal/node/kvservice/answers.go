package kvservice

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// writeWithin is how long an answer keeps its room once it is in the outbox, which is charged for it too.
const writeWithin = time.Second

// withinRoom returns the done for a client's request. A commit's gets first have the room of a small answer. If
// they need more, the commit has done nothing, and is sent again through resend once there is that much.
func (st *stream) withinRoom(req *wire.Request, resend submitter, done func(*wire.Response)) func(*wire.Response) {
	txn := req.Commit.GetTxn()
	if !st.fromClient || len(txn.GetGets()) == 0 {
		return done
	}
	txn.Room = admission.SmallAnswer
	return func(resp *wire.Response) {
		if resp.WantsRoom == 0 {
			done(resp)
		} else if !st.server.tasks.Go(func(context.Context) { st.sendWithRoom(req, resp, resend, done) }) {
			done(wire.Failure(errNotServing))
		}
	}
}

func (st *stream) sendWithRoom(req *wire.Request, resp *wire.Response, resend submitter, done func(*wire.Response)) {
	ctx, cancel := st.patienceOf(req.TimeoutMs)
	defer cancel()
	answered := make(chan *wire.Response, 1)
	release, err := st.server.admission.MakeRoom(ctx, resp.Err(), func(room uint32) error {
		// An outbox must take a commit's answer, however many wait there.
		if st.out.congested() || !st.server.admission.HasRoom(admission.New, admission.Cost{Bytes: 1}) {
			return errOverflow
		}
		req.Commit.Txn.Room = room
		resend(req, func(resp *wire.Response) { answered <- resp })
		select {
		case resp = <-answered:
			return resp.Err()
		case <-st.server.tasks.Context().Done():
			resp = nil
			return errNotServing
		}
	})
	switch {
	case resp == nil: // The stream ends with the server, which leaves its router in doubt.
		return
	case resp.WantsRoom != 0:
		resp = wire.Failure(err)
	}
	if done(resp); release != nil {
		// The next in turn would only be refused while this answer is being written.
		for began := time.Now(); st.out.congested() && time.Since(began) < writeWithin && pace.Sleep(ctx, time.Millisecond); {
			continue
		}
		release()
	}
}

// patienceOf returns a context that ends with the stream, or once a request's caller has given up.
func (st *stream) patienceOf(timeoutMs uint32) (context.Context, context.CancelFunc) {
	if timeoutMs == 0 {
		return context.WithCancel(st.conn.Context())
	}
	return context.WithTimeout(st.conn.Context(), time.Duration(timeoutMs)*time.Millisecond)
}

// heldToRoom turns an answer that outgrows its request's room into a refusal, if the request has done nothing: a get,
// or a commit that is a repeat. Other commits are held to theirs before they apply.
func heldToRoom(req *wire.Request, done func(*wire.Response)) func(*wire.Response) {
	room, rows := req.Get.GetRoom(), 1
	if txn := req.Commit.GetTxn(); txn != nil && req.Commit.Attempt == nil {
		room, rows = txn.Room, len(txn.Gets)
	}
	if room == 0 {
		return done
	}
	return func(resp *wire.Response) {
		if size := resp.ValueBytes(rows); size > int(room) && (req.Get != nil || resp.Repeated && req.Commit.Id.Born == 0 && !resp.CrossesRanges) {
			resp = wire.Failure(wire.WantsRoom(size))
		}
		done(resp)
	}
}
