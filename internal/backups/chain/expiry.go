package chain

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Expirable returns the chains that no time from before on needs. The newest one that can be read
// always stays, and so does any after it, and any that has keys which no later chain has.
func (c Catalog) Expirable(before hlc.Timestamp) (numbers []uint32) {
	for i, chain := range c {
		next := slices.IndexFunc(c[i+1:], func(later Chain) bool { return len(later.Links) > 0 })
		if next < 0 {
			break
		}
		var end hlc.Timestamp
		if len(chain.Links) > 0 {
			end = chain.Last().End
		}
		// A damaged chain may be repaired, and may then reach as far as the full backup that replaced it.
		if chain.Damage != nil {
			end = max(end, c[i+1+next].Links[0].End)
		}
		if _, covered := c.Heirs(chain); end < before && covered {
			numbers = append(numbers, chain.Number)
		}
	}
	return numbers
}

// Heirs returns the later chains that take over a chain's keys, and whether they have all of them.
func (c Catalog) Heirs(of Chain) (heirs []Chain, covered bool) {
	rest := of.users()
	for _, later := range c {
		if later.Number <= of.Number || len(later.Links) == 0 {
			continue
		}
		left := Minus(rest, later.users())
		if len(rest) == 0 || !slices.EqualFunc(left, rest, span.Span.Equal) {
			heirs, rest = append(heirs, later), left
		}
		if len(rest) == 0 {
			return heirs, true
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
