package dev

import (
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

// leaveOutDecommissioned drops the nodes that could only exit. One that was down at the time does not know.
func (c *Cluster) leaveOutDecommissioned() {
	numbers, removed := map[*Node]uint32{}, map[uint32]bool{}
	for _, n := range c.Nodes {
		identity, policy := peek(n.Store)
		numbers[n] = wire.NodeOf(identity.GetStore())
		for _, order := range policy.GetOrders() {
			removed[order.Node] = removed[order.Node] || order.Kind == wire.Order_REMOVED
		}
	}
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n *Node) bool { return removed[numbers[n]] })
	if len(c.Nodes) == 1 {
		c.Nodes[0].SetJoin(c.Nodes[0]) // It would wait for the others.
	}
}

// SetJoin gives the node another join list, from its next start on.
func (n *Node) SetJoin(nodes ...*Node) {
	var addresses []string
	for _, listed := range nodes {
		addresses = append(addresses, listed.Address)
	}
	n.Command[slices.Index(n.Command, "--join")+1] = strings.Join(addresses, ",")
}

// peek returns what a store knows of itself. Whatever cannot be read is for its node to deal with.
func peek(store string) (*wire.Identity, *wire.Policy) {
	if _, err := os.Stat(store); err != nil {
		return nil, nil
	}
	dir, err := datadir.Open(vfs.Default, store)
	if err != nil {
		return nil, nil
	}
	defer dir.Close()
	identity, _ := dir.Identity()
	known, _ := member.Load(vfs.Default, dir.Store().Members)
	return identity, known.GetPolicy()
}
