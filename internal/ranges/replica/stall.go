package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// stallTime is how long a leader's entries may wait with no commit before it tells its followers so. One that is short of
// room refuses large entries until then, since the others may do without it. It is well below startTime.
const stallTime = 500 * time.Millisecond

// stall watches a leader's commits.
type stall struct {
	// The commit index has been commit from since on, with entries waiting above it.
	commit uint64
	since  time.Duration
	// until is the end of the log when it was last found stalled.
	until uint64
}

// note is told at each tick of the commit index, and of the log's end as of the tick before.
func (s *stall) note(commit, last uint64, now time.Duration) {
	if commit != s.commit || commit >= last {
		s.commit, s.since = commit, now
	} else if now >= s.since+stallTime {
		s.until = last
	}
}

// awaits reports whether a message has entries, and those that stalled have yet to commit.
func (s *stall) awaits(m *wire.RangeMessage) bool { return len(m.Entries) > 0 && m.Commit < s.until }
