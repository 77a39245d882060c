package rescue

import (
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A range that goes on from an odd replica has no other to be compared with, or repaired from. So a plan takes
// no odd rows unless the operator says so (R12).

// oddKeys returns those of the change's keys in which its replica is odd.
func (c Change) oddKeys() span.Set {
	if c.From == nil {
		return nil
	}
	return within(c.From.Odd, c.Span)
}

func within(set span.Set, bounds span.Span) span.Set {
	return span.NewSet(set.Gaps(bounds)...).Gaps(bounds)
}

// oddAndAlone reports whether the replica is odd, and its range has no other. An interrupted recovery can leave it so.
func (r *Replica) oddAndAlone() bool {
	return len(r.Odd) > 0 && r.hasMajority(func(store wire.StoreID) bool { return store == r.Store })
}

// ChooseOddRows must come before any other choice.
func (p *Plan) ChooseOddRows(choice api.RecoverRequest_OddRows) error {
	switch choice {
	case api.RecoverRequest_DROP:
		return p.DropOddRows()
	case api.RecoverRequest_KEEP:
		p.KeepOddRows()
	case api.RecoverRequest_REFUSE:
	}
	return nil
}

// KeepOddRows has the ranges serve their odd rows as if those were right.
func (p *Plan) KeepOddRows() { p.keepsOdd = true }

// DropOddRows plans again, as if the replicas lacked the odd rows that ranges would go on from. Those keys then come from
// another replica, or start empty. It must come before any other choice.
func (p *Plan) DropOddRows() error {
	for len(p.oddRows()) > 0 {
		for _, c := range p.Changes {
			if len(c.oddKeys()) > 0 {
				p.dropped[c.From] = c.From.Odd
			}
		}
		if err := p.decide(); err != nil {
			return err
		}
	}
	return nil
}

// oddRows describes the odd rows that ranges would go on from.
func (p *Plan) oddRows() (lines []string) {
	for _, c := range p.Changes {
		for _, odd := range c.oddKeys() {
			where := "the cluster's own keys"
			if keys.Users.Covers(odd) {
				where = fmt.Sprintf("the keys from %q to %q", keys.Bare(odd.Start), keys.Bare(odd.End))
			}
			lines = append(lines, fmt.Sprintf("node %d's replica of range %d is odd: a majority has agreed against its rows among %s", wire.NodeOf(c.Store), c.From.Range().Id, where))
		}
	}
	return lines
}

const oddChoice = "add --odd-rows drop and restore those keys from a backup, or --odd-rows keep to serve them though they may be wrong"

func (p *Plan) checkOddRows() error {
	if odd := p.oddRows(); len(odd) > 0 && !p.keepsOdd {
		return refuse("%s: %s", odd[0], oddChoice)
	}
	return nil
}

func (p *Plan) oddAdvice() []string {
	switch odd := p.oddRows(); {
	case len(odd) == 0:
		return nil
	case p.keepsOdd:
		return append(odd, "those rows will be served, backed up and copied to new replicas, and nothing will report them again")
	default:
		return append(odd, oddChoice)
	}
}
