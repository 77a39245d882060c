package txn

import "time"

const (
	// departedTime is how long a departure is remembered at least, unless maxDeparted more come first.
	departedTime = 5 * time.Second
	maxDeparted  = 1 << 14
)

// Departed remembers the locks' owners and the attempts that have lately said that they are gone. That word may
// overtake their requests, which would then take what nobody gives back. To forget one only costs time.
type Departed struct {
	recent, older map[uint64]struct{}
	turned        time.Duration
}

// Add notes an owner's ID or an attempt's nonce.
func (d *Departed) Add(id uint64, now time.Duration) {
	if d.recent == nil || len(d.recent) >= maxDeparted || now >= d.turned+departedTime {
		d.recent, d.older, d.turned = map[uint64]struct{}{}, d.recent, now
	}
	d.recent[id] = struct{}{}
}

// Has reports whether id has departed.
func (d *Departed) Has(id uint64, now time.Duration) bool {
	if now >= d.turned+2*departedTime {
		d.recent, d.older = nil, nil
	}
	_, recent := d.recent[id]
	_, older := d.older[id]
	return recent || older
}
