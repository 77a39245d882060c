package member

import "github.com/tallowmere/waybill/api/wire"

// Zone returns that of a store's node, which may be empty, and whether the node is known.
func (t *Table) Zone(store wire.StoreID) (zone string, known bool) {
	m := t.Node(wire.NodeOf(store))
	return m.GetZone(), m != nil
}
