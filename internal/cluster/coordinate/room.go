package coordinate

import (
	"errors"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// A transaction's parts share its room for the values of gets, so that they never return more in all than it may.
// A part whose share is too small does nothing but say what it needs, and has that in the next attempt.

// shareRoom gives each prepared part what it last needed, and divides the rest by their numbers of gets.
func (a *attempt) shareRoom() {
	gets := len(a.commit.Txn.Gets) - len(a.anchor.txn.Gets)
	if gets == 0 {
		return
	}
	spare := txn.ValueRoom(a.commit.Txn)
	for _, p := range a.others {
		spare -= a.needs[string(p.key)]
	}
	for _, p := range a.others {
		if len(p.txn.Gets) > 0 {
			p.txn.Room = uint32(max(a.needs[string(p.key)]+max(spare, 0)*len(p.txn.Gets)/gets, 1))
		}
	}
}

// weighVotes notes what each prepared part needs, and refuses a sum that the transaction has no room for.
func (a *attempt) weighVotes() error {
	if len(a.commit.Txn.Gets) == 0 {
		return nil
	}
	a.needs = make(map[string]int, len(a.others))
	for _, p := range a.others {
		a.needs[string(p.key)] = p.valueBytes()
		a.values += p.valueBytes()
	}
	if len(a.anchor.txn.Gets) > 0 {
		a.anchor.txn.Room = uint32(max(txn.ValueRoom(a.commit.Txn)-a.values, 1))
	}
	return txn.CheckValues(a.commit.Txn, a.values)
}

// valueBytes returns what the part's gets have returned, or would.
func (p *part) valueBytes() int {
	if wanted, short := errors.AsType[wire.WantsRoom](p.err); short {
		return int(wanted)
	} else if p.resp == nil {
		return 0
	}
	return p.resp.ValueBytes(len(p.txn.Gets))
}

func (p *part) wantsRoom() bool {
	_, short := errors.AsType[wire.WantsRoom](p.err)
	return short
}
