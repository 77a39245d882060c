package replica

import "time"

// lagTime is how long a follower may take to get an entry, and still count as caught up.
const lagTime = 2 * time.Second

// lag follows whether a follower keeps up with its leader's log. That goes by time, since under load every follower
// is always some entries behind.
type lag struct {
	caughtUp bool
	// The follower should have the log up to goal by due, which is zero if it lacks nothing.
	goal uint64
	due  time.Duration
}

// overdue returns for how long a follower whose log ends at match has been known to lack an entry.
func (l *lag) overdue(match uint64, now time.Duration) time.Duration {
	if l.due == 0 || match >= l.goal {
		return 0
	}
	return now - (l.due - lagTime)
}

// note is told where the follower's log and the leader's end.
func (l *lag) note(match, last uint64, now time.Duration) {
	switch {
	case match >= last:
		*l = lag{caughtUp: true}
	case l.due == 0:
		l.goal, l.due = last, now+lagTime
	case match >= l.goal:
		*l = lag{caughtUp: now < l.due, goal: last, due: now + lagTime}
	case now >= l.due:
		l.caughtUp = false
	}
}
