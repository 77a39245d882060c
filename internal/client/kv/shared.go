package kv

import (
	"cmp"
	"iter"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
)

// This file has the two rules for a transaction in the hands of a user's program: its goroutines take turns, and a run in
// which a call has failed cannot commit.

var errUnderWay = api.Errorf(api.Code_INVALID, "the transaction's function returned while one of its calls was under way; wait for its goroutines")

// InTurn makes a call once no other goroutine is in one.
func (tx *Tx) InTurn(call func()) {
	tx.turn.Lock()
	defer tx.turn.Unlock()
	call()
}

// Write is InTurn for a write, which fails the transaction by itself.
func (tx *Tx) Write(write func() error) error {
	tx.turn.Lock()
	defer tx.turn.Unlock()
	if tx.err != nil {
		return tx.err
	}
	return write()
}

// Read is InTurn for a read. An absent key is an answer, and any other error fails the transaction.
func Read[K, V any](tx *Tx, read func(*Tx, K) (V, error), key K) (found V, err error) {
	tx.turn.Lock()
	defer tx.turn.Unlock()
	if tx.err != nil {
		return found, tx.err
	}
	if found, err = read(tx, key); !api.HasCode(err, api.Code_NOT_FOUND) {
		tx.err = cmp.Or(tx.err, err)
		tx.noteLoss(err)
	}
	return found, route.Ended(tx.ctx, err)
}

// ReadEach is Read for a scan. The loop's body runs out of turn, so that it can make calls too.
func (tx *Tx) ReadEach(scan iter.Seq2[*wire.Row, error]) iter.Seq2[*wire.Row, error] {
	return func(yield func(*wire.Row, error) bool) {
		tx.turn.Lock()
		defer tx.turn.Unlock()
		give := func(row *wire.Row, err error) bool {
			tx.err = cmp.Or(tx.err, err)
			tx.noteLoss(err)
			tx.turn.Unlock()
			defer tx.turn.Lock()
			return yield(row, route.Ended(tx.ctx, err))
		}
		if tx.err != nil {
			give(nil, tx.err)
			return
		}
		tx.loops++
		defer func() { tx.loops-- }()
		scan(give)
	}
}

// lend runs a transaction's function, for which attempt gives up its turn.
func (tx *Tx) lend(fn func(*Tx) error) (err error) {
	tx.turn.Unlock()
	defer func() {
		inCall := !tx.turn.TryLock()
		if inCall {
			tx.turn.Lock()
		}
		if inCall || tx.loops > 0 { // That goroutine's further writes would be left out.
			err = cmp.Or(err, error(errUnderWay))
		}
	}()
	return fn(tx)
}
