package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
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
