package txn

import (
	"cmp"
	"slices"
	"time"
)

// A booking keeps younger parts from a transaction's keys as a waiting call does (X10), but outlasts its call. So a
// transaction can wait in all its ranges at once, and prepare when its turn has come in each. Meanwhile it has no part or place in
// a queue, and waits for no lock (X12).

const (
	// BookingWait is how long a booking's call waits for its turn. Its coordinator then renews all the transaction's bookings.
	BookingWait = 800 * time.Millisecond
	// BookingTime is how long one lasts without that.
	BookingTime = 2 * time.Second
)

// Book makes or renews the booking for the part under key.
func (s *Scheduler) Book(a *Party, p *Plan, key []byte, now time.Duration) {
	booking := s.wants.Part(key, a.ID)
	if booking == nil {
		s.dropWants(func(w *Intent) bool { return w.Due <= now })
		booking = a.wantOf(p)
		booking.Part.Key = key
		s.wants.Add(booking)
	}
	booking.Due = now + BookingTime
}

// AwaitBooked reports whether a booking's turn has come. If not, turn is the signal to wait for. It is nil if
// the transaction must cancel its bookings, since a lock is in its way: by its rank, the owner may be waiting for a younger one (X12).
func (s *Scheduler) AwaitBooked(a *Party, p *Plan, now time.Duration) (come bool, turn *Signal) {
	if w := s.olderWant(a, p, now); w != nil {
		return false, w.Gone()
	}
	if in := s.Intents.Blocker(p); in != nil {
		return false, in.Passable()
	}
	yields, _ := s.GivesWay(a, p, false, now)
	return !yields, nil
}

// EndBookings takes out those of a transaction.
func (s *Scheduler) EndBookings(owner uint64) {
	if s.wants.Empty() {
		return
	}
	for _, w := range slices.Clone(s.wants.byNonce.find(owner)) {
		if w.Part.Key != nil {
			s.wants.Delete(w)
		}
	}
}

// WakeBy has the call woken no later than a time, when it is next parked.
func (a *Party) WakeBy(at time.Duration) { a.late = min(cmp.Or(a.late, at), at) }
