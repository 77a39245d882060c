package transport

import "golang.org/x/time/rate"

// SetSnapshotRate replaces Limits.SnapshotBytesPerSecond.
func (t *Transport) SetSnapshotRate(bytesPerSecond uint64) {
	t.pace.SetLimit(rate.Limit(bytesPerSecond))
}
