package server

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// Two nodes of protocol 3 may have served from an old disk before this one could refuse it. That cannot be undone, but it is told.

// sendHeartbeat notes each such node that it tells of an old disk.
func (inc *incarnation) sendHeartbeat(to wire.StoreID, h *wire.Heartbeat) {
	if h.GetAnswer().GetStale() && inc.members.Node(wire.NodeOf(to)).GetProtocol() < protocol.V4 {
		if _, known := inc.suspects.LoadOrStore(to, true); !known {
			inc.log.Warn("a node that is not upgraded seems to run from an old disk, so writes may be lost", "peer", wire.NodeOf(to))
		}
	}
	inc.network.SendHeartbeat(to, h)
}

// confirmedSuspects returns those that then gave their store up. A late message from an earlier run is refused too, and proves nothing.
func (inc *incarnation) confirmedSuspects() (nodes []uint32) {
	for key := range inc.suspects.Range {
		if store, _ := key.(wire.StoreID); inc.members.Superseded(store) {
			nodes = append(nodes, wire.NodeOf(store))
		}
	}
	return nodes
}
