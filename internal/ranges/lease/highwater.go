package lease

import "github.com/tallowmere/waybill/internal/base/hlc"

// HighWater is at or above every timestamp at which the range was read or written, so that no write lands
// beneath a read. One for the whole range errs only upward, and costs nothing: reads are never ahead of
// the holder's clock, and writes commit at that clock anyway. It is not safe for concurrent use.
type HighWater struct{ high hlc.Timestamp }

// HighWaterFrom returns the high-water mark of a new holder, which knows of earlier reads only by the floor (L6).
func HighWaterFrom(floor hlc.Timestamp) HighWater { return HighWater{high: floor} }

// Record notes a read or write at ts, of any keys, present or not (L5).
func (m *HighWater) Record(ts hlc.Timestamp) { m.high = max(m.high, ts) }

// Present returns a timestamp at which a read sees every write so far, whatever the clock says.
func (m *HighWater) Present(now hlc.Timestamp) hlc.Timestamp { return max(now, m.high) }

// Next returns a timestamp at which a write changes no answer already given.
func (m *HighWater) Next(now hlc.Timestamp) hlc.Timestamp { return max(now, m.high+1) }

// Summary returns what a successor must raise the floor to (L7).
func (m *HighWater) Summary() hlc.Timestamp { return m.high }
