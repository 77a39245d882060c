package gateway

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
)

const (
	// openBytes is what an open transaction takes before it has read or written, and rowBytes each row beyond its own size.
	openBytes, rowBytes = 2 * account.CallBytes, 128
	// A transaction reads keysAtOnce keys at a time, since their values are in memory before there is room for them.
	keysAtOnce = 16
	// A page of its scan takes no more rows once it has stepBytes.
	stepBytes = 256 << 10
	// A transaction looks for room so often. Then it gives back its own and is run again, since those that have the rest may be waiting too.
	roomTries = 20
)

var forRoom = retry.Policy{First: 10 * time.Millisecond, Max: 500 * time.Millisecond}

var (
	errStepShape = api.Errorf(api.Code_INVALID, "a step has at most one of keys, scan, lookup, name and commit")
	errNotOpen   = api.Errorf(api.Code_ABORTED, "the transaction is not open on this stream: its time is up, or it has ended")
	errOutOfTurn = api.Errorf(api.Code_OUTCOME_UNKNOWN, "a step came while another was under way, so the transaction was given up")
)

// transaction is kv's Update or View with a function that takes its steps from a caller. So locks, their renewal, moving
// snapshots and the policy of reruns are the Go client's own, and a thin client has none of them.
type transaction struct {
	*batchStream
	id     uint64
	ctx    context.Context
	cancel context.CancelFunc
	steps  chan step
	// busy says that a step has yet to be answered. The stream's mu guards it.
	busy bool

	// current is the step to be answered, if it has a call.
	current step
	// held is what the run keeps in memory, on the connection's account. It may wait long for its caller, and so holds no budget.
	held *account.Hold
	// readBytes is how much of that is for the run's reads.
	readBytes int
}

type step struct {
	call    *api.Call
	message *message
}

// step hands a call to its transaction.
func (b *batchStream) step(call *api.Call, m *message) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch t := b.open[call.Step.Transaction]; {
	case call.Step.Abandon:
		if t != nil {
			t.cancel()
		}
	case t == nil:
		b.refuse(call, errNotOpen)
	case t.busy:
		t.cancel()
		b.refuse(call, errOutOfTurn)
	default:
		t.take(call, m)
	}
}

func (t *transaction) take(call *api.Call, m *message) {
	m.users.Add(1)
	t.busy = true
	t.steps <- step{call, m}
}

// begin opens a transaction, whose first step runs after a wait for its turn.
func (b *batchStream) begin(call *api.Call, m *message, wait time.Duration) {
	t := &transaction{batchStream: b, id: call.Id, steps: make(chan step, 1), held: account.Of(b.ctx).Hold(account.Call)}
	switch {
	case call.Step.Abandon:
		return
	case !b.budget.HasRoom(admission.New, callCost):
		b.refuse(call, errOverloaded)
		return
	}
	if reserved := t.held.Try(openBytes); !reserved {
		b.refuse(call, errNoAccount)
		return
	}
	t.ctx, t.cancel = context.WithTimeout(timedCall(b.ctx, call), timeoutOf(call))
	t.take(call, m)
	b.mu.Lock()
	b.open[t.id] = t
	b.mu.Unlock()
	b.workers.run(func() {
		switch {
		case !sitOut(t.ctx, wait):
			t.end(0, api.AsError(t.ctx.Err()))
		case call.Step.ReadOnly:
			t.end(b.db.View(t.ctx, t.run))
		default:
			t.end(b.db.Update(t.ctx, t.run))
		}
	})
}

// end answers the last step, if there is one to answer.
func (t *transaction) end(at uint64, err error) {
	t.cancel()
	t.mu.Lock()
	delete(t.open, t.id)
	t.mu.Unlock()
	t.held.Release()
	select {
	case t.current = <-t.steps:
	default:
	}
	if t.current.call != nil {
		t.reply(&holding{service: t.service}, &api.Answer{Timestamp: at}, err)
	}
}

func (t *transaction) reply(h *holding, answer *api.Answer, err error) {
	current := t.current
	t.current = step{}
	current.message.done()
	t.mu.Lock()
	t.busy = false
	t.mu.Unlock()
	t.answer(current.call, h, addTimes(t.ctx, answer), err)
}

// run is one run of the transaction. A step that ends it stays unanswered, until it is known whether another run follows.
func (t *transaction) run(tx *kv.Tx) error {
	t.readBytes = 0
	if t.current.call != nil {
		t.reply(&holding{service: t.service}, &api.Answer{Again: true}, nil)
	}
	for {
		if err := t.awaitStep(tx); err != nil {
			return err
		}
		s, h := t.current.call.Step, &holding{service: t.service, within: t.current.message.large}
		answer, err := t.apply(tx, s, h)
		if err != nil || s.Commit {
			h.release()
			h.releaseRoom()
			return err
		}
		answer.Timestamp = tx.ReadTimestamp()
		t.reply(h, answer, nil)
	}
}

func (t *transaction) awaitStep(tx *kv.Tx) error {
	if tx.HoldsUpOthers() {
		t.intake.Await()
		defer t.intake.Arrived()
	}
	select {
	case t.current = <-t.steps:
		return nil
	case <-t.ctx.Done():
		return api.AsError(t.ctx.Err())
	}
}

func (t *transaction) apply(tx *kv.Tx, s *api.Step, h *holding) (answer *api.Answer, err error) {
	if given(len(s.Keys) > 0, s.Scan != nil, s.Lookup != nil, len(s.Name) > 0, s.Commit) > 1 {
		return nil, errStepShape
	}
	for _, w := range s.Writes {
		if err := tx.Apply(w); err != nil {
			return nil, err
		}
	}
	// What a commit brings is covered by its message to the end.
	if !s.Commit {
		if err := t.keep(tx, s); err != nil {
			return nil, err
		}
	}
	answer = &api.Answer{}
	switch {
	case len(s.Keys) > 0:
		err = t.get(tx, s, h, answer)
		if err == nil && s.ForUpdate {
			answer.TxnId, err = tx.Name(keys.User(s.Keys[0]))
		}
	case s.Scan != nil:
		err = t.scan(tx, s.Scan, h, answer)
	case s.Lookup != nil:
		answer.Lookup, err = t.lookup(tx, s, h)
	case len(s.Name) > 0:
		answer.TxnId, err = tx.Name(keys.User(s.Name))
	}
	if size := answer.SizeVT(); err == nil && size > account.SmallAnswer {
		err = h.answerRoom(t.ctx).Wait(t.ctx, heldCopies*size)
	}
	return answer, err
}

// keep takes room for what the run holds after a step, whose message covers that until then. A write that was replaced takes none.
func (t *transaction) keep(tx *kv.Tx, s *api.Step) error {
	t.readBytes += s.Scan.SizeVT() + rowBytes*given(s.Scan != nil)
	for _, key := range s.Keys {
		t.readBytes += len(key) + rowBytes
	}
	rows, bytes := tx.Written()
	kept := t.readBytes + bytes + rows*rowBytes
	for tries := 1; kept > account.CallBytes && !t.held.Try(openBytes+kept); tries++ {
		if most := t.held.Most() - openBytes; kept > most {
			return api.Errorf(api.Code_INVALID, "the transaction is over the limit of %d bytes that this node's memory allows it to keep before "+
				"its commit; split it, or give the node more", most)
		}
		if tries > roomTries || !forRoom.Wait(t.ctx, tries) {
			return errNoAccount
		}
	}
	return nil
}

func (t *transaction) get(tx *kv.Tx, s *api.Step, h *holding, answer *api.Answer) error {
	one, many := tx.Get, tx.GetMany
	if s.ForUpdate {
		one, many = tx.GetForUpdate, tx.GetManyForUpdate
	}
	if len(s.Keys) == 1 {
		key := keys.User(s.Keys[0])
		row, err := one(key)
		if api.HasCode(err, api.Code_NOT_FOUND) {
			row, err = &wire.Row{Key: key, Deleted: true}, nil
		}
		if err == nil {
			answer.Rows = []*api.KeyValue{kv.PublicRow(row)}
		}
		return err
	}
	if err := cmp.Or(kv.CheckMany(len(s.Keys), 0), h.take(t.ctx, admission.Finishing, admission.Cost{Bytes: pagesBytes}, 0)); err != nil {
		return err
	}
	size := 0
	for bare := range slices.Chunk(s.Keys, keysAtOnce) {
		tagged := make([][]byte, len(bare))
		for i, key := range bare {
			tagged[i] = keys.User(key)
		}
		rows, err := many(tagged)
		for _, row := range rows {
			answer.Rows, size = append(answer.Rows, kv.PublicRow(row)), size+len(row.Value)
		}
		if err := cmp.Or(err, kv.CheckMany(0, size)); err != nil {
			return err
		}
	}
	return nil
}

func (t *transaction) scan(tx *kv.Tx, req *api.ScanRequest, h *holding, answer *api.Answer) error {
	if req.AsOf != 0 || req.WithCursor {
		return errPageOptions
	}
	if err := h.take(t.ctx, admission.Finishing, admission.Cost{Bytes: pagesBytes / 2}, 0); err != nil {
		return err
	}
	rest, size := taggedSpan(req.Span), 0
	for row, err := range tx.Scan(rest, kv.ScanOptions{Limit: int(req.Limit), Reverse: req.Reverse}) {
		if err != nil {
			return err
		}
		answer.Rows = append(answer.Rows, kv.PublicRow(row))
		size += len(row.Key) + len(row.Value) + rowOverhead
		if size < stepBytes || len(answer.Rows) == int(req.Limit) {
			continue
		}
		if req.Reverse {
			rest.End = row.Key
		} else {
			rest.Start = span.Next(row.Key)
		}
		if !rest.Empty() {
			answer.Rest = publicSpan(rest)
		}
		break
	}
	return nil
}
