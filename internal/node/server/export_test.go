package server

import (
	"context"
	"errors"
	"math"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/placement/slowness"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// ClearToGiveUp asks as a node with a damaged store does, but then does not go.
func (n *Node) ClearToGiveUp(ctx context.Context) error { return n.current().admin.ClearToGiveUp(ctx) }

// ReadAllRows reads the running store's own copy of the users' rows.
func (n *Node) ReadAllRows() error {
	_, err := n.current().storage.engine.Export(keys.Users, mvcc.ExportOptions{End: math.MaxInt64, MaxBytes: 1 << 20, MaxScanned: 1 << 20})
	return err
}

// ClusterVersion returns the one that the running store goes by.
func (n *Node) ClusterVersion() uint32 { return n.current().members.ClusterVersion() }

// Engine returns the running store's.
func (n *Node) Engine() *mvcc.Engine { return n.current().storage.engine }

// FindDamageOnProbation has the node report a store that is lost as a whole, when it last told gossip of a probation.
func (n *Node) FindDamageOnProbation(cause slowness.Cause) {
	inc, damage := n.current(), errors.New("a table is damaged")
	inc.faults.extent.Store(&extent{whole: true})
	inc.faults.mending.Store(&damage)
	inc.members.Update(func(m *wire.Member) { m.Slow, m.SlowCause, m.OnProbation = true, string(cause), true })
	inc.publish()
}

// KnowsOfAFullDisk reports whether the node's holders go by any.
func (n *Node) KnowsOfAFullDisk() bool { return len(n.current().loadFullStores()) > 0 }
