package rescue

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rewind"
)

// ChooseWhole has the survivors revert to the plan's whole time before they serve. It refuses if there is no such time.
func (p *Plan) ChooseWhole() error {
	err := p.checkWhole()
	p.reverts = err == nil
	return err
}

func (p *Plan) checkWhole() error {
	const otherwise = "restore a backup into a new cluster, or choose --keep-partial"
	switch {
	case p.following:
		return refuse("the cluster is a standby, which takes no writes and so cannot be reverted: %s", otherwise)
	case p.leavesEmpty():
		return refuse("there is no time at which all transactions are whole, since some keys have no replica left: %s", otherwise)
	case p.Aged:
		return refuse("the history no longer reaches back to %s, when all transactions were whole: %s", hlc.Format(p.Whole), otherwise)
	}
	return nil
}

func (p *Plan) leavesEmpty() bool {
	return slices.ContainsFunc(p.Admitted(), func(c Change) bool { return c.From == nil })
}

// order returns what is left for the survivors to do once they run.
func (p *Plan) order() (order rewind.Order) {
	order.Doubt = p.Whole
	order.Until = p.attemptsEnded()
	if p.reverts {
		order.To = p.Whole
	}
	for _, c := range p.Admitted() {
		switch outcomes := c.Span.Overlaps(keys.Txns); {
		case outcomes && c.From != nil:
			order.Lost = earliest(order.Lost, max(c.From.Floor, 1))
		case outcomes:
			order.Lost = 1
		case c.From == nil && c.Span.Overlaps(keys.Users):
			order.Doubt = 1 // Those keys have lost the writes of all times.
		}
	}
	// The refusals of an earlier recovery may be unwritten still, or among the outcomes that are lost now.
	if last := p.lastOrder(); last.Done == 0 || order.Lost != 0 && order.Lost < last.Done {
		if last.Doubt != 0 {
			order.Doubt = earliest(order.Doubt, last.Doubt)
		}
		if last.Lost != 0 {
			order.Lost = earliest(order.Lost, last.Lost)
		}
	}
	for _, s := range p.surveys {
		for _, r := range s.Replicas {
			if r.overlaps(keys.Systems) {
				order.Stopped = max(order.Stopped, r.Written)
			}
		}
	}
	return order
}

// avoidEarlierRevert moves the whole time out of the period that an earlier recovery has reverted, or has begun to.
// Transactions show in part there, and no client has written since its start but for what was to be given up.
func (p *Plan) avoidEarlierRevert() {
	if last := p.lastOrder(); last.To != 0 && (last.Done == 0 || p.Whole != 0 && p.Whole < last.Done) {
		p.lowerWhole(last.To)
		p.unmarked = true // It removes outcomes and writes at different times.
	}
}

// lastOrder returns that of the latest earlier recovery, or the zero value.
func (p *Plan) lastOrder() (last rewind.Order) {
	for _, store := range p.stores() {
		// A node that knows an order to be done knows more than one that does not.
		if o := p.surveys[store].Order; o != nil && cmp.Or(compareOrders(*o, last), cmp.Compare(o.Done, last.Done)) >= 0 {
			last = *o
		}
	}
	return last
}

func compareOrders(a, b rewind.Order) int {
	return cmp.Or(cmp.Compare(a.Serial, b.Serial), cmp.Compare(a.Stopped, b.Stopped))
}

// unfinishedRevert returns the time to which an earlier recovery has begun to revert, or zero.
func (p *Plan) unfinishedRevert() hlc.Timestamp {
	if last := p.lastOrder(); last.Done == 0 {
		return last.To
	}
	return 0
}
