package rescue

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// All nodes store receipts from cluster version 5 on. The release that raised clusters to it noted no time, but that
// step is a version of the policy's row.

// notePolicies takes the versions of that row from an entry that the store has yet to apply.
func (s *Survey) notePolicies(c *command.Command) {
	for _, w := range c.Writes {
		if bytes.Equal(w.Key, policy.Key()) {
			s.policies = append(s.policies, &wire.Row{Timestamp: c.Timestamp, Value: bytes.Clone(w.Value)})
		}
	}
}

// raisedBy works out Survey.RaisedBy, given the policy that the store has heard of. It is hlc.Max if the store cannot tell.
func (s *Survey) raisedBy(engine *mvcc.Engine, heard *wire.Policy) (hlc.Timestamp, error) {
	for below := hlc.Max; below != 0; {
		page, next, err := engine.History(policy.Key(), 0, hlc.Max, below, 0, nil)
		if err != nil {
			return 0, err
		}
		s.policies, below = append(s.policies, page...), next
	}
	slices.SortFunc(s.policies, func(a, b *wire.Row) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	for _, row := range s.policies {
		p := &wire.Policy{}
		if err := p.UnmarshalVT(row.Value); err != nil || showsFounding(p) {
			return 0, err
		}
		if p.ClusterVersion == protocol.V5 {
			return row.Timestamp, nil
		}
	}
	if showsFounding(heard) {
		return 0, nil
	}
	return hlc.Max, nil
}

// showsFounding reports whether a policy proves that its cluster began with version 5. The first revision is the
// founder's, and one that raises the version changes nothing else.
func showsFounding(p *wire.Policy) bool {
	if p.GetClusterVersion() != protocol.V5 {
		return false
	}
	bare := len(p.Settings)+len(p.Orders)+len(p.Revocations) == 0 && p.Standby == nil
	return p.Revision == 1 || p.Revision == 2 && !bare
}

// receiptsFrom returns a time before which commits may have left no receipts, or zero if their outcomes have all expired anyway.
func (p *Plan) receiptsFrom(survivor *Survey) hlc.Timestamp {
	raised, reached, version := hlc.Max, hlc.Timestamp(0), uint32(0)
	for _, s := range p.surveys {
		raised, version = min(raised, s.RaisedBy), max(version, s.ClusterVersion)
		for _, r := range s.Replicas {
			reached = max(reached, r.Written)
		}
	}
	// A later cluster with no trace of version 5 began later, or left that version before its tables' history.
	if raised == hlc.Max && version > protocol.V5 || raised < hlc.Add(reached, -2*wire.OwnIDTime) {
		raised = 0
	}
	return cmp.Or(survivor.ReceiptsFrom, raised)
}
