// Package preflight has the checks that a node makes before it founds a cluster, runs a store or admits another node.
// A disk may be empty, old or a copy, so they ask the nodes of the join list, and look at the stores nearby.
package preflight

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Node is what the checks know of the node that makes them.
type Node struct {
	List
	FS  vfs.FS
	Dir string
	// LocalStores, if set, is a directory in which the nodes on loopback note where their stores are.
	LocalStores string
	Logger      *slog.Logger
	Wall        func() hlc.Timestamp
	// Nonce returns the number by which the node knows its own answers.
	Nonce func() uint64
	// FormerClusters returns the IDs that its cluster had before recoveries.
	FormerClusters func() []uint64
}
