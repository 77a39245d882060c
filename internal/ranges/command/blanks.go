package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// JoinBlanks returns the periods of both lists, each once.
func JoinBlanks(a, b []*wire.Blank) []*wire.Blank {
	order := func(a, b *wire.Blank) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(a.After, b.After), cmp.Compare(a.Cause, b.Cause))
	}
	all := slices.Concat(a, b)
	slices.SortFunc(all, order)
	return slices.CompactFunc(all, func(a, b *wire.Blank) bool { return order(a, b) == 0 })
}

// Unnoted returns the blank that the range has yet to record, if its standby was begun before protocol 6. Any keys may then have come
// late and without their past, and a revert would delete them all. Only such a standby has no EmptyUntil.
func (s *State) Unnoted() []*wire.Blank {
	recorded := slices.ContainsFunc(s.Blanks, func(b *wire.Blank) bool { return b.Cause == wire.Blank_UNNOTED })
	if recorded || s.Standby.GetShown() == 0 || s.Standby.EmptyUntil != 0 {
		return nil
	}
	return []*wire.Blank{{Until: s.Standby.Shown, Cause: wire.Blank_UNNOTED}}
}

var blankCauses = map[wire.Blank_Cause]Cause{wire.Blank_REVERTED: Reverted, wire.Blank_BEFORE_FILL: BeforeFill, wire.Blank_UNNOTED: Unnoted}

// addBlanks leaves out the end of Unnoted while that still moves with a standby's present, since no scan there could finish.
func (eras *Eras) addBlanks(s *State) {
	blanks := s.Blanks
	if s.Standby.GetPhase() != Standby_FOLLOWING {
		blanks = JoinBlanks(blanks, s.Unnoted())
	}
	for _, b := range blanks {
		eras.add(blankCauses[b.Cause], b.After+1, b.Until, keys.Users)
	}
}
