package member

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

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
	if p = Newer(t.policy, p); p == t.policy {
		return
	}
	t.sequence++
	t.policy, t.policySequence = p, t.sequence
	t.heedConfirmation()
	t.announce()
}

// Newer returns the later of two policies, or a if neither is. Either may be nil. The result has the higher of their
// cluster versions, since a recovery raises that with no revision of its own (U3).
func Newer(a, b *wire.Policy) *wire.Policy {
	if cmp.Or(cmp.Compare(b.GetRevision(), a.GetRevision()), cmp.Compare(b.GetVersion(), a.GetVersion())) > 0 {
		a, b = b, a
	}
	if a != nil && a.ClusterVersion < b.GetClusterVersion() {
		a = a.CloneVT()
		a.ClusterVersion = b.ClusterVersion
	}
	return a
}

// WithVersion returns a policy that has at least a cluster version, for a store that is not running. Only a policy with a
// revision is heeded, so none becomes the first. That has no format, and so yields to a stored first one.
func WithVersion(p *wire.Policy, version uint32) *wire.Policy {
	return Newer(p, &wire.Policy{Revision: 1, ClusterVersion: version})
}

// Active reports whether a store is live and not draining.
func (t *Table) Active(store wire.StoreID) bool {
	return t.Live(store) && !Draining(t.Policy(), t.Node(wire.NodeOf(store)))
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

// ClusterVersion returns a protocol version that every member speaks, now and from now on (U3). To gate a feature, use Has.
func (t *Table) ClusterVersion() uint32 { return ClusterVersion(t.Policy()) }

// Has reports whether every member understands a feature, now and from now on.
func (t *Table) Has(f protocol.Feature) bool { return f.In(t.ClusterVersion()) }

// ClusterVersion returns the one that a policy records. A store of an older cluster runs only once it has been raised to this program's oldest.
func ClusterVersion(p *wire.Policy) uint32 { return max(p.GetClusterVersion(), protocol.Oldest) }
