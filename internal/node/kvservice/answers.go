package kvservice

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
)

// drainPoll is how often the one read of a stream that waits for its outbox to drain looks at that.
const drainPoll = 10 * time.Millisecond

// answer queues a request's response. If that has rows for which the stream's account has no room, they are dropped, and
// read again through resend once it has. Its router hears nothing of this, and the stream's other requests go on.
func (st *stream) answer(req *wire.Request, held share, resend submitter, resp *wire.Response) {
	resp.Id = req.Id
	st.chargeScan(req, resp)
	st.veil(resp)
	if added := st.out.add(resp, isRead(req), held); added {
		return
	}
	probeOverflow.Hit()
	held.release(st.server.admission)
	call, size := st.out.account.Hold(account.Call), resp.SizeVT()
	// A node's request waits for nothing (A2).
	waits := st.fromClient && call.Try(account.CallBytes+req.SizeVT()) && st.server.tasks.Go(func(context.Context) {
		defer call.Release()
		room := st.out.account.Hold(account.Answer)
		defer room.Release()
		st.respond(req.Id, share{}, st.readWithRoom(req, size, room, resend))
	})
	if !waits {
		call.Release()
		st.respond(req.Id, share{}, wire.Failure(errOverflow))
	}
}

func (st *stream) readWithRoom(req *wire.Request, size int, room *account.Hold, resend submitter) *wire.Response {
	ctx, cancel := st.patienceOf(req.TimeoutMs)
	defer cancel()
	select {
	case st.rereading <- struct{}{}:
		defer func() { <-st.rereading }()
	case <-ctx.Done():
	}
	for st.out.overflows(size) && ctx.Err() == nil {
		pace.Sleep(ctx, drainPoll)
	}
	for ctx.Err() == nil {
		// The rows may grow meanwhile.
		allowed := size + size/8
		if err := room.Wait(ctx, allowed); err != nil {
			return wire.Failure(err)
		}
		resp := st.ask(req, resend)
		if resp == nil {
			return wire.Failure(errNotServing)
		}
		size = resp.SizeVT()
		if size <= allowed {
			return resp
		}
	}
	return wire.Failure(errOverflow)
}

// ask returns nil if the server closes first.
func (st *stream) ask(req *wire.Request, to submitter) *wire.Response {
	answered := make(chan *wire.Response, 1)
	to(req, func(resp *wire.Response) { answered <- resp })
	select {
	case resp := <-answered:
		return resp
	case <-st.server.tasks.Context().Done():
		return nil
	}
}

// withinRoom returns the done for a client's request. A commit's gets first have the room of a small answer. If
// they need more, the commit has done nothing, and is sent again through resend once there is that much.
func (st *stream) withinRoom(req *wire.Request, resend submitter, done func(*wire.Response)) func(*wire.Response) {
	txn := req.Commit.GetTxn()
	if !st.fromClient || len(txn.GetGets()) == 0 {
		return done
	}
	txn.Room = account.SmallAnswer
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
	hold := st.out.account.Hold(account.Answer)
	defer hold.Release()
	err := hold.MakeRoom(ctx, resp.Err(), func(room uint32) error {
		req.Commit.Txn.Room = room
		resp = st.ask(req, resend)
		if resp == nil {
			return errNotServing
		}
		return resp.Err()
	})
	switch {
	case resp == nil: // The stream ends with the server, which leaves its router in doubt.
		return
	case resp.WantsRoom != 0:
		resp = wire.Failure(err)
	}
	done(resp)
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
