package liveness

import "github.com/tallowmere/waybill/internal/base/hlc"

// BoundAtStart returns a timestamp at or above every ceiling that the store had granted before it started.
func (t *Table) BoundAtStart() hlc.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.time.BoundAtStart()
}
