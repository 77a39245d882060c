package rescue

import (
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Advice says, a sentence at a time, which rows may be wrong, which transactions may show in part, and how to make them whole.
func (p *Plan) Advice(show func(hlc.Timestamp) string) (lines []string) {
	const around = "'waybill revert --unproven --from FROM --to TO --to T' for the keys on each side of them"
	lines = append(p.oddAdvice(), p.rejoinAdvice()...)
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	if slices.ContainsFunc(p.Admitted(), func(c Change) bool { return c.Span.Overlaps(keys.Txns) }) {
		say("outcomes under callers' own IDs may be lost, so the repeat of a transaction that is kept can fail with too_old")
	}
	if slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool { return p.surveys[store].Retired }) {
		say("these stores were given up as outdated or damaged: any other disk or backup of the cluster may have later writes")
	}
	if to := p.unfinishedRevert(); to != 0 && !p.reverts {
		say("an earlier recovery has begun to revert all keys to %s, so any later write may be undone", show(to))
	}
	if p.following { // A standby applies the missing links again, and refuses a revert or a restore.
		return lines
	}
	empty := p.leavesEmpty()
	if p.Whole == 0 {
		if empty {
			say("transactions after the time T to which you restore the empty ranges may show in part: to go back to then, run %s", around)
		}
		return lines
	}
	switch whole := "later transactions may show in part, in any range, but all are whole as of " + show(p.Whole); {
	case p.reverts:
		say("before they serve, the nodes revert all keys to %s: every later transaction, import and restore is undone, in all ranges", show(p.Whole))
	case p.Aged:
		say("%s: the cluster's history no longer reaches back to then, so only a backup can give a state that is certain to be whole", whole)
	case empty:
		say("%s once the empty ranges are restored: to go back, restore them as of a time T up to %d, and run %s", whole, p.Whole, around)
	default:
		say("%s: 'waybill revert --unproven --to %d' can go back to then", whole, p.Whole)
	}
	if p.Earlier != 0 {
		say("that leaves out what was lost before %s, in an earlier recovery: unless that was reverted, its transactions still show in part", show(p.Earlier))
	}
	return lines
}
