package kvservice

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// A forwarded request's goroutine takes the memory of so many calls.
	goroutineCalls = 16
	// A node has a place for a forwarded read for each placeBytes of its budget, which the read keeps for placeTime at most.
	placeBytes = 4 << 20
	placeTime  = 100 * time.Millisecond
)

// passedOn reports whether a get has gone on to its holder. It takes none of this node's budget, since it waits for the holder's credit.
func (st *stream) passedOn(encoded []byte) bool {
	get := wire.ParseGet(encoded)
	// The directory may take half a second to hear of a lease that has come here.
	s := st.server
	return peekable(wire.PlainGet{Key: get.Key}) && st.mayGet(get.Key) && st.checkTrusted() == nil &&
		s.store.Lookup(get.Key, false).GetHolder() != s.node.Self && s.router.PassGet(get, st)
}

// Passed implements [route.GetSource]. Without an answer, or room for it, the client is sent to the holder itself.
func (st *stream) Passed(id uint64, answer wire.Answer) {
	if answer.IsFound {
		added := st.out.addPassed(id, answer.Found())
		if added {
			return
		}
	}
	resp := &wire.Response{}
	if answer.IsFound || answer.Bytes == nil {
		resp.Redirect = true
	} else if err := resp.UnmarshalVT(answer.Bytes); err != nil {
		resp = &wire.Response{Redirect: true}
	}
	resp.Id = id
	st.veil(resp)
	if added := st.out.add(resp, true, share{}); !added {
		st.respond(id, share{}, &wire.Response{Redirect: true})
	}
}

// relay passes on a request whose holder the stream's router cannot reach.
func (st *stream) relay(req *wire.Request) {
	if err := st.check(req); err != nil {
		st.respond(req.Id, share{}, wire.Failure(err))
		return
	}
	held := st.shareOf(req)
	held.new, held.finishing = 0, 1 // it waits for the holder's credit instead
	st.server.admission.Charge(admission.Finishing, held.finishingCost())
	st.passOn(req, st.withinRoom(req, st.passOn, func(resp *wire.Response) { st.answer(req, held, st.passOn, resp) }))
}

// followingLease returns the done for a request. A client's large commit is passed on if its range has another holder, since
// the client's link may take many seconds to send it again, in which the lease may move again.
func (st *stream) followingLease(req *wire.Request, done func(*wire.Response)) func(*wire.Response) {
	if !st.fromClient || req.Commit == nil || req.Commit.Txn.Bytes() < route.LargeCommitBytes {
		return done
	}
	return func(resp *wire.Response) {
		moved := func(r *wire.Route) bool { return r.Holder != 0 && r.Holder != st.server.node.Self }
		if !resp.Redirect || !slices.ContainsFunc(resp.Routes, moved) {
			done(resp)
			return
		}
		routes := slices.Clone(resp.Routes)
		st.passOn(req, func(passed *wire.Response) {
			passed.Routes = slices.Concat(routes, passed.Routes)
			done(passed)
		})
	}
}

func (st *stream) passOn(req *wire.Request, done func(*wire.Response)) {
	s := st.server
	s.unbudgeted.Add(goroutineCalls)
	if !s.tasks.Go(func(context.Context) {
		defer s.unbudgeted.Add(-goroutineCalls)
		if isRead(req) {
			// Without places, reads could be answered faster than their outboxes can take or refuse the answers.
			ctx, cancel := context.WithTimeout(st.conn.Context(), 2*placeTime)
			defer cancel()
			leave, err := s.turns.forwardedReads.Take(ctx)
			if err == nil {
				defer leave()
			}
			if err != nil || st.out.congested() {
				done(&wire.Response{Redirect: true}) // as if the holder had not answered
				return
			}
		}
		// A relay follows each newer holder, so it could outlast its sender for ever.
		ctx, cancel := st.patienceOf(req.TimeoutMs)
		defer cancel()
		done(s.router.Relay(ctx, req))
	}) {
		done(wire.Failure(errNotServing))
	}
}
