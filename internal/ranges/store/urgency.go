package store

import "time"

// A node saves CPU by letting tasks wait for up to a millisecond. That lowers the rate of callers who wait for each answer, and
// of hot keys, whose every turn has several such waits. So while those are its load, a store hurries the reactor.

const (
	// hurryTime is how long that lasts after each sync.
	hurryTime = 20 * time.Millisecond
	// Hot keys are the load if one in urgentShare of the last countedEntries or so were urgent.
	urgentShare, countedEntries = 4, 2048
)

// urgency follows the share of a store's entries that are urgent.
type urgency struct {
	all, urgent int
	prevails    bool
}

func (u *urgency) count(all, urgent int) {
	if u.all, u.urgent = u.all+all, u.urgent+urgent; u.all >= countedEntries {
		*u = urgency{prevails: u.urgent*urgentShare >= u.all}
	}
}
