package job

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// A step that hangs on its node cannot be told from a long one. So each owner gets twice as long as the one before, and
// a long step ends after its work has been done about twice.
const (
	defaultSilence = 5 * time.Minute
	maxDoublings   = 8
)

// leaveIfSilent passes the job on once it has neither moved nor failed for too long. It does not wait for the
// runner, which may be in a call that no context ends.
func (t execution) leaveIfSilent(ctx context.Context, first time.Duration) {
	limit := cmp.Or(first, defaultSilence) << min(t.record.Load().Silences, maxDoublings)
	for pace.Sleep(ctx, limit/16) {
		// An input that only this node has may pause for as long as its sender likes.
		if silence := t.tracker.silence(); silence >= limit && !t.soleCopy.Load() {
			t.log.Warn("job passed on", "silent_for", silence)
			silences := t.record.Load().Silences + 1
			if t.change(ctx, func(s *state) { s.record.Silences = silences; s.resign(0) }) == nil {
				t.disown()
			}
		}
	}
}
