package chain

import (
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Expirable returns the chains that no time from before on needs. The last that has the latest state of
// some keys always stays, and so does one that may have it once its damage is repaired. So does the last that knows
// some of another's times to have no state.
func (c Catalog) Expirable(before hlc.Timestamp) (numbers []uint32) {
	for _, chain := range c {
		if _, covered := c.Heirs(chain, nil); covered && c.endOf(chain) < before && !c.lastToWarn(chain) {
			numbers = append(numbers, chain.Number)
		}
	}
	return numbers
}

// Heirs returns the later chain, other than some that are going, that has all of a chain's keys and ends no sooner. Failing that, it
// returns those that have some of them, and false. They do not take over even together, since a restore reads one chain (B11).
func (c Catalog) Heirs(of Chain, going []uint32) (heirs []Chain, covered bool) {
	rest, end := of.users(), c.endOf(of)
	for _, later := range c {
		if later.Number <= of.Number || len(later.Links) == 0 || later.Last().End < end || slices.Contains(going, later.Number) {
			continue
		}
		scope := chainpb.Set(later.Last().Scope)
		if len(Minus(of.users(), scope)) == 0 {
			return []Chain{later}, true
		}
		left := Minus(rest, scope)
		if !slices.EqualFunc(left, rest, span.Span.Equal) {
			heirs, rest = append(heirs, later), left
		}
	}
	return heirs, false
}

// Without returns the catalog as it is once some chains have expired.
func (c Catalog) Without(numbers []uint32) Catalog {
	return slices.DeleteFunc(slices.Clone(c), func(chain Chain) bool { return slices.Contains(numbers, chain.Number) })
}

// Writers returns, sorted, what the names of all the objects in use start with, and of those that a job
// may be using although a base or a joined link has replaced them.
func (c Catalog) Writers() (writers []string) {
	for _, chain := range c {
		writers = append(writers, chain.Replaced...)
		for _, superseded := range chain.Superseded {
			writers = append(writers, superseded...)
		}
		for _, l := range chain.Links {
			writers = append(writers, l.Writers...)
		}
		for _, m := range chain.Merged {
			writers = append(writers, m.Writers...)
		}
	}
	slices.Sort(writers)
	return writers
}
