package admission

import "time"

const (
	// turnMemory is how long a slow turn counts.
	turnMemory = time.Second
	// commitTime is what a caller is taken to need after its turn, or a quarter of what it has waited, if that is less.
	commitTime = 50 * time.Millisecond
)

// Turns knows how long the recent turns of a queue have taken. If the queue is longer than its callers' patience, the
// oldest always has too little time left, so that serving it would finish nothing (P10).
type Turns struct{ began, longest, noted time.Duration }

// Begin notes that a turn starts at the monotonic time now.
func (t *Turns) Begin(now time.Duration) { t.began = now }

// End notes that it is over.
func (t *Turns) End(now time.Duration) { t.Took(now-t.began, now) }

// Took notes a whole turn, for a queue whose turns overlap.
func (t *Turns) Took(took, now time.Duration) {
	if took >= t.longest || now > t.noted+turnMemory {
		t.longest, t.noted = took, now
	}
}

// TooLate reports whether others should go before a caller, because most of its time is gone and the rest would
// hardly do. A zero deadline is none.
func (t *Turns) TooLate(came, deadline, now time.Duration) bool {
	return deadline != 0 && now > t.LastChance(came, deadline)
}

// LastChance returns the time after which a caller with a deadline is too late, if turns stay as they are.
func (t *Turns) LastChance(came, deadline time.Duration) time.Duration {
	rest := deadline - 2*t.longest
	return max(came+(deadline-came)/2, rest-min(commitTime, (rest-came)/5))
}
