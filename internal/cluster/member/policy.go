package member

import "github.com/tallowmere/waybill/api/wire"

// Policy returns the newest known policy, or nil.
func (t *Table) Policy() *wire.Policy {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.policy
}

// SetPolicy spreads a stored policy, unless one as new is known.
func (t *Table) SetPolicy(p *wire.Policy) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.setPolicy(p)
}

func (t *Table) setPolicy(p *wire.Policy) {
	if p.GetRevision() <= t.policy.GetRevision() {
		return
	}
	t.sequence++
	t.policy, t.policySequence = p, t.sequence
	t.announce()
}

// Removed reports whether the store's node has been decommissioned.
func (t *Table) Removed(store wire.StoreID) bool { return removed(t.Policy(), store) }

func removed(p *wire.Policy, store wire.StoreID) bool {
	return p.OrderFor(wire.NodeOf(store)).GetKind() == wire.Order_REMOVED
}

// Draining reports whether a member should hold no lease, because it is stopping or has orders.
func Draining(p *wire.Policy, m *wire.Member) bool {
	return m.State == wire.Member_DRAINING || p.OrderFor(wire.NodeOf(m.Store)) != nil
}
