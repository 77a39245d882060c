// Package run names one run of a cluster: the time from a start of its nodes until all of them are down at once.
// Disks can be put back unseen only between two runs, so what one run has answered or begun does not carry over into another.
package run

import (
	"fmt"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// ID tells runs apart. It is random, and no node keeps it on disk as its own, so old disks cannot bring it back. Zero is none.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// Run is a run as a node knows it. The zero value is none, and a node that has none serves no keys.
type Run struct {
	ID ID
	// Began is at or above every time that an earlier run has given, if the clocks are right.
	Began hlc.Timestamp
}
