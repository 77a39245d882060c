package replica

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A write is young while its holder may still pass it, and a follower shows none that is (H4). A follower keeps no time for each
// entry. It goes by its floors, since a write that comes later lies above them (L6).

// mark is a floor, and a time by which all writes below it had come.
type mark struct {
	floor hlc.Timestamp
	at    time.Duration
}

func (h *hedges) age(now time.Duration) {
	if now >= h.earlier.at+showAfter {
		h.aged, h.earlier = max(h.aged, h.earlier.floor), h.latest
	}
	if now >= h.latest.at+showAfter {
		h.aged = max(h.aged, h.latest.floor)
	}
}

// youth says which writes a holder may still pass, and until when (H4).
type youth struct {
	above hlc.Timestamp
	until time.Duration
}

func (r *Replica) youth(now time.Duration) youth {
	r.hedges.age(now)
	return youth{r.hedges.aged, max(r.hedges.received, r.opened) + showAfter}
}
