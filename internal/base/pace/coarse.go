package pace

import (
	"context"
	"time"
)

// Grain is the spacing of the wall clock's instants at which an idle node wakes. Waking costs it far
// more than its chores do, so they share those instants with the heartbeats.
const Grain = 250 * time.Millisecond

// Coarse rounds a wait so that it ends at such an instant. A wait under one Grain stays as it is.
func Coarse(d time.Duration) time.Duration {
	if d < Grain {
		return d
	}
	now := time.Now().Round(0)
	return now.Add(d).Round(Grain).Sub(now)
}

// Every does a chore with a coarse pause before each run, until ctx ends.
func Every(ctx context.Context, pause time.Duration, chore func()) {
	for Sleep(ctx, Coarse(pause)) {
		chore()
	}
}
