// Package protocol numbers all that Waybill's programs say to each other, and all that nodes replicate.
//
// A program speaks a range of versions, and refuses a peer whose range does not meet its own. A cluster has a
// version too, which rises to the newest that all its members speak. A node sends or replicates what a version
// adds only once the cluster has reached it: see member.Table.Has.
package protocol

import (
	"cmp"
	"fmt"

	"github.com/tallowmere/waybill/api"
)

// The versions so far. A release that adds a message, a field of a command or a kind of stored row adds one.
const (
	// V2 is spoken by release e96c8f4, whose gRPC calls name no version.
	V2 = 2
	// V3, of release 6de72b7, adds stated versions.
	V3 = 3
	// V4, of release 72cf4eef, adds vouching by holders, signed chains and inquiries about imports.
	V4 = 4
	// V5, of release c0f6c2cb, adds seals, authors, bulk changes, cursors, standbys and backup format 4.
	V5 = 5
	// V6, of release 7f87533c, adds eras, forfeits, known starts and signed markers of expiry.
	V6 = 6
	// V7, of release 901ef8be, adds fences, indexes, hedged reads, permits, five voters and backup format 5.
	V7 = 7
	// V8 adds each Feature that names it.
	V8 = 8
)

// The versions that this program speaks. Nodes work beside those of the last two releases only. Clients are built into
// their users' programs, and so are served for longer.
const (
	OldestClient = V3
	Oldest       = V6
	Newest       = V8
)

// The releases from which a cluster is upgraded a node at a time.
const (
	OldestRelease = "7f87533c"
	LastRelease   = "901ef8be"
)

// Versions is a range of versions, with both its ends.
type Versions struct {
	Oldest, Newest uint32
	// oldestClient, unless zero, stands for Oldest where a node answers a client.
	oldestClient uint32
}

// OrOwn returns this program's versions in place of the zero value.
func (v Versions) OrOwn() Versions { return cmp.Or(v, Versions{Oldest, Newest, OldestClient}) }

// ForClients returns the versions in which a node that speaks v answers clients.
func (v Versions) ForClients() Versions {
	return Versions{Oldest: cmp.Or(v.oldestClient, v.Oldest), Newest: v.Newest}
}

func (v Versions) String() string {
	if v.Oldest == v.Newest {
		return fmt.Sprintf("protocol version %d", v.Newest)
	}
	return fmt.Sprintf("protocol versions %d to %d", v.Oldest, v.Newest)
}

// Check fails with REFUSED unless a caller and the node that it calls have a version in common.
func Check(caller, node Versions) error {
	if caller.Oldest <= node.Newest && node.Oldest <= caller.Newest {
		return nil
	}
	older := "caller"
	if node.Newest < caller.Newest {
		older = "node"
	}
	return api.Errorf(api.Code_REFUSED, "the caller speaks %v, and the node %v: upgrade the %s, as CHANGELOG.md describes", caller, node, older)
}
