package diskhealth

import (
	"time"

	"github.com/tallowmere/waybill/internal/placement/slowness"
)

// These times are counted in looks, not read from a clock, so a pause of the process is one look however long it is.
const (
	// HungRead is how long a read must have been under way to hang.
	HungRead = 4 * time.Second
	// Leases that are still here at stuckRead must lapse.
	stuckRead = 6 * time.Second
	// A node without leases reads little, so the fault outlasts the read by a probation.
	firstProbation = 10 * time.Second
)

// Health judges a disk by how long its rounds of reads last. A read that hangs is a fault whatever the peers' do.
type Health struct {
	// waited is how long some read has been under way.
	waited    time.Duration
	probation slowness.Probation
}

// NewHealth returns that of a sound disk.
func NewHealth() *Health { return &Health{probation: slowness.Probation{First: firstProbation}} }

// Look is called once in each [slowness.Look], and returns the disk's [slowness.Reading.Read].
func (h *Health) Look(reads *Reads) time.Duration {
	mean, waiting := reads.look()
	h.waited += slowness.Look
	if !waiting {
		h.waited = 0
	}
	h.probation.Look(h.waited >= HungRead)
	return max(mean, h.waited)
}

// Hung reports whether a read hangs, or lately has.
func (h *Health) Hung() bool { return h.probation.Lasts() }

// Stuck reports whether one has hung for so long that the node's leases must lapse.
func (h *Health) Stuck() bool { return h.waited >= stuckRead }
