package coordinate

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var (
	probeInDoubt   = probe.New("attempt_settled_after_doubt")
	probeCommitted = probe.New("failed_attempt_found_commit")
)

// exchange is a request and how it ended. With doubt, a copy went unanswered, and may take effect.
type exchange struct {
	req *wire.Request
	// route says where it is best tried first.
	route *wire.Route

	resp  *wire.Response
	doubt bool
	err   error
}

func (x *exchange) succeeded() bool { return x.err == nil && !x.resp.Yielded && !x.resp.CrossesRanges }

// losesAttempt reports whether this is a prepare after which the other votes do not matter. After a failed condition or
// a want of room they still do.
func (x *exchange) losesAttempt() bool {
	return x.req.Prepare != nil && !x.succeeded() && (x.err == nil || api.HasCode(x.err, api.Code_CONFLICT))
}

func (x *exchange) recalled() bool { return x.resp.GetRecalled() }

// orders is what an attempt wants done, in the order of the fields.
type orders struct {
	// finish is for the anchor's holder, if that is still here.
	finish *wire.Finish
	// ended says that the attempt has its result: the reply for the client, or nil if another should be made.
	ended bool
	reply *wire.Response
	// Once the exchanges in send have all ended, then gives the next orders. If it is nil, the attempt is over.
	send []*exchange
	then func(*attempt) orders
}

// attempt is one try at a transaction. It is a state machine, and does no I/O.
type attempt struct {
	cutting
	commit *wire.Commit
	id     *wire.Attempt
	// hot is a key that one of its ranges has called contended.
	hot []byte
	// needs has the bytes of values that each prepared part last got or wanted, by its key, and values their sum.
	needs  map[string]int
	values int
	// gaveWay is a part that has had to yield. refusedAlone says that the lead did not get its turn.
	gaveWay      *part
	refusedAlone bool

	// inquiry is the last request that asked the anchor about a failure or a doubt.
	inquiry exchange
	failure error
	// undecided is set while the anchor's commit may have been sent and its fate is not known.
	undecided bool
	committed hlc.Timestamp
	resolves  []*exchange
}

func (a *attempt) noteHot(resp *wire.Response) {
	if key := resp.GetHotKey(); len(key) > 0 {
		a.hot = key
	}
}

func (a *attempt) askAnchor(x *exchange, req *wire.Request, then func(*attempt) orders) orders {
	req.Key = a.commit.Id.Anchor
	*x = exchange{req: req, route: a.anchor.route}
	return orders{send: []*exchange{x}, then: then}
}

// prepare begins the attempt. Only a first one takes early votes, which may run out. The lead, if any, goes ahead of
// the other parts. It can then wait for its turn, which costs one request however many they are (X10).
func (a *attempt) prepare(first bool, since hlc.Timestamp, lead *part) orders {
	a.shareRoom()
	if since == a.id.Priority {
		since = 0
	}
	prepares := make([]*exchange, 0, len(a.others))
	for _, p := range a.others {
		p.req = &wire.Request{Key: p.key, Prepare: &wire.Prepare{Id: a.commit.Id, Attempt: a.id, Txn: p.txn, MayVoteEarly: first, Since: since, Alone: p == lead, Shares: a.shares}}
		if p != lead {
			prepares = append(prepares, &p.exchange)
		}
	}
	all := orders{send: prepares, then: (*attempt).voted}
	if lead == nil {
		return all
	}
	return orders{send: []*exchange{&lead.exchange}, then: func(a *attempt) orders {
		if lead.succeeded() || lead.wantsRoom() {
			return all
		}
		if a.others, a.refusedAlone = []*part{lead}, true; lead.resp.GetTooLate() {
			return a.end(&wire.Response{Error: txn.ErrPassedOver, TooLate: true})
		}
		return a.voted()
	}}
}

func (a *attempt) voted() orders {
	failure := a.weighVotes()
	prepared := failure == nil
	for _, p := range a.others {
		prepared = prepared && p.succeeded()
		a.noteHot(p.resp)
		// Transactions that meet in many ranges thus come to wait in the same one.
		if p.resp.GetYielded() && !p.recalled() && (a.gaveWay == nil || bytes.Compare(p.key, a.gaveWay.key) < 0) {
			a.gaveWay = p
		}
		if p.err != nil && !p.wantsRoom() && precedence(p.err) > precedence(failure) {
			failure = p.err
		}
	}
	switch {
	case prepared:
		return a.decide()
	case failure == nil, api.HasCode(failure, api.Code_CONDITION_FAILED) && slices.ContainsFunc(a.others, (*part).recalled):
		return a.end(nil) // A part that was recalled may have had a failure that comes first.
	case api.HasCode(failure, api.Code_UNAVAILABLE):
		return a.end(wire.Failure(failure))
	default:
		return a.report(failure)
	}
}

// precedence says which of an attempt's failures is reported. A failed condition can become a lasting outcome, so any
// other comes first. Room is worth waiting for only if nothing else is wrong.
func precedence(failure error) int {
	switch {
	case failure == nil:
		return 0
	case api.HasCode(failure, api.Code_CONDITION_FAILED):
		return 1
	case errors.As(failure, new(wire.WantsRoom)):
		return 2
	}
	return 3
}

// anchorsCommit returns a commit of txn that names the client's call.
func (a *attempt) anchorsCommit(txn *wire.Txn) *wire.Commit {
	c := a.commit
	return &wire.Commit{Id: c.Id, SharedAnchor: c.SharedAnchor, IdsApart: c.IdsApart, Digest: c.Digest, Began: c.Began, Txn: txn}
}

// decide commits the anchor's part.
func (a *attempt) decide() orders {
	p := a.anchor
	commit := a.anchorsCommit(p.txn)
	commit.Attempt, commit.Slotted, commit.Parts = a.id, a.shares, make([][]byte, len(a.others))
	commit.Roomy = a.shares && !slices.ContainsFunc(a.others, (*part).mayLackRoom)
	for i, other := range a.others {
		commit.MinTimestamp, commit.Parts[i] = max(commit.MinTimestamp, other.resp.Timestamp), other.key
		if until := other.resp.VoteUntil; until != 0 {
			commit.MaxTimestamp = min(cmp.Or(commit.MaxTimestamp, until), until)
		}
	}
	if commit.Id.Born == 0 {
		// Such an anchor has none of the transaction's keys, so all rows are known by now.
		p.resp = &wire.Response{}
		var err error
		if commit.Results, err = a.merge(); err != nil {
			return a.end(wire.Failure(err))
		}
		if err := txn.CheckResults(a.commit.Txn, commit.Results); err != nil {
			return a.report(err)
		}
	} else if len(commit.Digest) > 0 {
		commit.Results, commit.Places = a.rowsBesideAnchor()
	}
	return a.askAnchor(&p.exchange, &wire.Request{Commit: commit}, (*attempt).decided)
}

// mayLackRoom reports whether a prepared part has counters that it could have shared, and has not said that it does.
func (p *part) mayLackRoom() bool {
	return !p.resp.Roomy && slices.ContainsFunc(p.txn.Writes, (*wire.Write).MayShare)
}

// rowsBesideAnchor returns the other parts' rows in order, and where the anchor's go. It returns neither if a part's are missing.
func (a *attempt) rowsBesideAnchor() (rows []*wire.Row, places []uint32) {
	others := a.cutting
	others.anchor = &part{}
	others.anchor.resp = &wire.Response{}
	rows, err := others.merge()
	rows = slices.DeleteFunc(rows, func(row *wire.Row) bool { return row == nil })
	if err != nil {
		return nil, nil
	}
	for _, place := range a.anchor.places {
		places = append(places, uint32(place))
	}
	return rows, places
}

func (a *attempt) decided() orders {
	p := a.anchor
	a.noteHot(p.resp)
	switch {
	case p.succeeded() && p.resp.Repeated:
		a.undecided = true // it may be another attempt that committed
		return a.end(&wire.Response{Timestamp: p.resp.Timestamp, Rows: p.resp.Rows, Repeated: true})
	case p.succeeded():
		a.committed = p.resp.Timestamp
		rows, err := a.merge()
		return a.end(&wire.Response{Timestamp: a.committed, Rows: rows, Repeated: err != nil})
	case p.doubt:
		a.undecided = true
		return a.settle((*attempt).refused)
	}
	return a.refused()
}

// refused follows a commit that the anchor did not take, though an earlier copy of it may have applied.
func (a *attempt) refused() orders {
	switch p := a.anchor; {
	case !a.settled():
		return a.end(wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", a.inquiry.err)))
	case a.committed != 0:
		return a.end(&wire.Response{Timestamp: a.committed, Rows: p.req.Commit.Results, Repeated: true})
	case p.err == nil:
		if p.resp.Yielded {
			a.gaveWay = p
		}
		return a.end(nil)
	case api.HasCode(p.err, api.Code_ABORTED):
		return a.report(p.err)
	case p.wantsRoom(): // it had all that the others left
		return a.end(wire.Failure(cmp.Or(txn.CheckValues(a.commit.Txn, a.values+p.valueBytes()), p.err)))
	default:
		return a.end(wire.Failure(p.err))
	}
}

// settle asks whether this attempt committed, and bars it if not.
func (a *attempt) settle(then func(*attempt) orders) orders {
	probeInDoubt.Hit()
	return a.askAnchor(&a.inquiry, &wire.Request{Settle: &wire.Settle{Id: a.commit.Id, Attempt: a.id, Bar: true}}, then)
}

// settled takes the answer to settle, if there was a doubt, and reports whether the attempt's fate is known.
func (a *attempt) settled() bool {
	switch x := &a.inquiry; {
	case !a.undecided:
	case x.err == nil:
		a.undecided, a.committed = false, x.resp.Timestamp
	case api.HasCode(x.err, api.Code_ABORTED):
		a.undecided = false
	}
	return !a.undecided
}

// report ends a failed attempt. The failure may be the work of this very transaction, if an earlier copy of it
// has committed.
func (a *attempt) report(failure error) orders {
	if a.failure = failure; a.commit.Id.Born == 0 && api.HasCode(failure, api.Code_CONDITION_FAILED) {
		return a.storeFailedCondition()
	}
	return a.askAnchor(&a.inquiry, &wire.Request{Settle: a.commit.Inquiry()}, (*attempt).heardOutcome)
}

func (a *attempt) heardOutcome() orders {
	switch resp, err := a.inquiry.resp, a.inquiry.err; {
	case a.commit.Id.Born == 0 && (err == nil || api.HasCode(err, api.Code_CONDITION_FAILED)):
		// The ID has an outcome, so this stores nothing, but the anchor does compare the digests.
		a.failure = err
		return a.storeFailedCondition()
	case err == nil:
		probeCommitted.Hit()
		return a.end(&wire.Response{Timestamp: resp.Timestamp, Repeated: true})
	case !api.HasCode(err, api.Code_NOT_FOUND):
		return a.end(wire.Failure(err))
	case api.HasCode(a.failure, api.Code_ABORTED):
		return a.end(nil) // only the attempt was barred
	default:
		return a.end(wire.Failure(a.failure))
	}
}

// storeFailedCondition makes a failed condition the outcome of a caller's own ID, unless that has one.
func (a *attempt) storeFailedCondition() orders {
	commit := a.anchorsCommit(&wire.Txn{Author: a.commit.Txn.Author})
	commit.ConditionFailed = true
	return a.askAnchor(&a.inquiry, &wire.Request{Commit: commit}, (*attempt).storedFailure)
}

func (a *attempt) storedFailure() orders {
	switch resp, err := a.inquiry.resp, a.inquiry.err; {
	case err == nil:
		probeCommitted.Hit()
		return a.end(&wire.Response{Timestamp: resp.Timestamp, Rows: resp.Rows, Repeated: true})
	case a.failure != nil && api.HasCode(err, api.Code_CONDITION_FAILED):
		return a.end(wire.Failure(a.failure)) // which names the key
	default:
		return a.end(wire.Failure(err))
	}
}

// end gives the attempt's result, and goes on to its parts.
func (a *attempt) end(reply *wire.Response) (o orders) {
	if a.undecided {
		o = a.settle((*attempt).resolve)
	} else {
		o = a.resolve()
	}
	if o.ended, o.reply = true, reply; a.committed == 0 {
		o.finish = &wire.Finish{Id: a.commit.Id}
	}
	return o
}

// recall returns aborts for the parts other than that of a prepare which has lost the attempt. They free the prepared
// ones and end the waits of the rest, whose answers are still to come. It looks at none of those, and changes nothing.
func (a *attempt) recall(lost *exchange) (aborts []*exchange) {
	abort := &wire.Resolve{Attempt: a.id.Nonce}
	for _, p := range a.others {
		if &p.exchange != lost {
			aborts = append(aborts, &exchange{req: &wire.Request{Key: p.key, Resolve: abort, Urgent: lost.req.Urgent}})
		}
	}
	return aborts
}

// resolve ends the parts that may be prepared. Those that it cannot end are settled by their holders.
func (a *attempt) resolve() orders {
	if !a.settled() {
		return orders{}
	}
	resolve := &wire.Resolve{Attempt: a.id.Nonce, Timestamp: a.committed}
	a.resolves = make([]*exchange, 0, len(a.others))
	for _, p := range a.others {
		if p.doubt || p.succeeded() {
			p.exchange = exchange{req: &wire.Request{Key: p.key, Resolve: resolve}, route: p.route}
			a.resolves = append(a.resolves, &p.exchange)
		}
	}
	return orders{send: a.resolves, then: (*attempt).resolved}
}

func (a *attempt) resolved() orders {
	if a.committed == 0 || slices.ContainsFunc(a.resolves, func(x *exchange) bool { return x.err != nil }) {
		return orders{}
	}
	return orders{finish: &wire.Finish{Id: a.commit.Id, Resolved: a.id}}
}
