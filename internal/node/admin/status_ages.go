package admin

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

const confirmAges = "'waybill settings set ages_confirmed now'"

// judgeAges says why deletions by age are late (T4). A jump is named until as much time has really passed.
func (f findings) judgeAges(r report) {
	for _, jump := range f.jumps.All() {
		if length := jump.To - jump.From; f.now < jump.To+length {
			r.note("The clocks passed from %s to %s in a jump, or while no node ran. That counts for no age, so history, outcomes, purges and expiries "+
				"are late by %v. If the clocks are right, run %s.", hlc.Format(jump.From), hlc.Format(jump.To), time.Duration(length).Round(time.Second), confirmAges)
		}
	}
	if stop, ok := f.jumps.Holding(0, f.now); ok {
		r.note("All nodes have been stopped, and old disks would look the same. For a day, the history setting, purge schedules and --keep "+
			"from before then delete only what was due at %s. If those are still what you want, run %s.", hlc.Format(stop.From), confirmAges)
	}
}
