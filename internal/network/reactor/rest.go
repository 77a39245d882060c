package reactor

import "time"

// Rest is how a runner that has no task waits for the next packet. It is a hint: only a reactor that
// polls the system's sockets, and has cores to spare, follows it. journal/decisions/rounds.md has what each gains.
type Rest int32

const (
	// Asleep has each packet wake the runner.
	Asleep Rest = iota
	// Polling keeps it awake for pollTime first. That suits callers who wait for each answer, and ask again sooner than a thread could sleep and wake.
	Polling
	// InRounds lets nothing wake it until roundTime after it last woke. That suits many routers that each send a call now and then.
	InRounds
)

const (
	pollTime  = 100 * time.Microsecond
	roundTime = 500 * time.Microsecond
)

// RestAs sets the way of resting for some time, after which it is Asleep again.
func (r *Reactor) RestAs(rest Rest, d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.rest, r.restUntil = rest, r.now()+d
}

// resting needs the lock.
func (r *Reactor) resting(now time.Duration) Rest {
	if now >= r.restUntil || r.rest == InRounds && r.hurried(now) {
		return Asleep
	}
	return r.rest
}
