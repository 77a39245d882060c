package diskhealth

import (
	"time"

	"github.com/tallowmere/waybill/internal/placement/slowness"
)

const (
	// A disk is saturated once saturatedWaits reads have waited for it at each look of saturatedAfter, and then for saturatedFor.
	saturatedWaits               = 32
	saturatedAfter, saturatedFor = time.Second, 10 * time.Second
)

// Saturation finds a disk that is asked for more reads than it gives. Unlike slowness, that may befall all nodes at once.
type Saturation struct{ queued, left time.Duration }

// Look is called once in each [slowness.Look] with the reads that wait then, and reports whether the disk is saturated.
func (s *Saturation) Look(waiting int) bool {
	s.queued, s.left = s.queued+slowness.Look, max(s.left-slowness.Look, 0)
	if waiting < saturatedWaits {
		s.queued = 0
	}
	if s.queued >= saturatedAfter {
		s.left = saturatedFor
	}
	return s.left > 0
}
