package rules

import (
	"maps"
	"slices"
	"testing"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// P7, P8, B5 to B8: for any key and time, a plan takes just the links that hold the key's true history,
// or it is refused. It is refused only outside the windows, which cover all that was backed up unless a
// manifest is lost.
func TestChains(t *testing.T) {
	simulate(t, chains, "planned", "refused", "introduced", "manifest lost", "new chain")
}

const chainKeys = 8

// shelf is the files under a URL. For each link it also knows how often each key had been physically
// cleared when the link was made: links from either side of a clear must never be merged.
type shelf struct {
	*run
	files  map[chain.File][]byte
	clears [chainKeys]int
	saw    map[hlc.Timestamp][chainKeys]int
	links  []*chainpb.Manifest
}

func (s *shelf) catalog() chain.Catalog {
	catalog, _ := chain.NewLayout(slices.Collect(maps.Keys(s.files))).Assemble(s.files)
	return catalog
}

func manifestOf(id chain.ID) chain.File {
	f, _ := chain.ParseName(id.ManifestName())
	return f
}

func chainKey(n int) []byte { return keys.User([]byte{byte('a' + n)}) }

func (s *shelf) someKeys() (from, to int, set span.Set) {
	from = s.IntN(chainKeys)
	to = from + 1 + s.IntN(chainKeys-from)
	return from, to, span.Set{{Start: chainKey(from), End: chainKey(to)}}
}

func chains(r *run) {
	s := &shelf{run: r, files: map[chain.File][]byte{}, saw: map[hlc.Timestamp][chainKeys]int{}}
	for range 1 + r.IntN(12) {
		s.addLink()
	}
	s.checkPlans(true)
	lost := s.links[r.IntN(len(s.links))]
	id := chain.ID{Chain: lost.Chain, Link: lost.Link}
	delete(s.files, manifestOf(id))
	s.links = slices.DeleteFunc(s.links, func(m *chainpb.Manifest) bool { return m.Chain == id.Chain && m.Link >= id.Link })
	r.note("manifest lost", id)
	s.checkPlans(false)
}

func (s *shelf) addLink() {
	var want, cleared span.Set
	if s.oneIn(3) {
		_, _, want = s.someKeys()
	}
	if s.oneIn(3) {
		var from, to int
		for from, to, cleared = s.someKeys(); from < to; from++ {
			s.clears[from]++
		}
		s.note("introduced", chain.Describe(cleared))
	}
	m, err := s.catalog().Draft("cluster", want, s.oneIn(6))
	s.check(err == nil, "%v", err)
	if m.Link == 0 {
		s.note("new chain", m.Chain)
	}
	outside := chain.Minus(cleared, chainpb.Set(m.Scope))
	m.Introduced = chainpb.Spans(chain.Union(chainpb.Set(m.Introduced), chain.Minus(cleared, outside)))
	m.End = m.Start + 1 + s.Uint64N(3)
	file := chain.Encode(m)
	id := chain.ID{Chain: m.Chain, Link: m.Link}
	s.files[manifestOf(id)], s.files[id.Head()] = file, chain.Encode(&chainpb.Head{Manifest: chain.Hash(file)})
	s.saw[m.Start], s.links = s.clears, append(s.links, m)
}

func (s *shelf) checkPlans(intact bool) {
	catalog := s.catalog()
	s.check(intact == (catalog.Damage() == nil), "damage: %v", catalog.Damage())
	for at := range hlc.Timestamp(40) {
		from, to, want := s.someKeys()
		covered := slices.ContainsFunc(s.links, func(m *chainpb.Manifest) bool {
			return m.Start <= at && at <= m.End && len(chain.Minus(want, chainpb.Set(m.Scope))) == 0
		})
		plan, err := catalog.Plan(at, want)
		s.check(covered == (err == nil), "time %d of %s: %v", at, chain.Describe(want), err)
		if err != nil {
			s.note("refused", at)
			continue
		}
		s.note("planned", at, len(plan.Layers))
		for key := from; key < to; key++ {
			s.checkKey(plan, key)
		}
	}
}

// checkKey follows a key's layers from the one that holds the plan's time back to an introduction.
func (s *shelf) checkKey(plan *chainpb.Plan, key int) {
	var taken []*chainpb.Manifest
	for _, layer := range plan.Layers {
		if chain.Holds(chainpb.Set(layer.Spans), chainKey(key)) {
			taken = append(taken, s.links[slices.IndexFunc(s.links, func(m *chainpb.Manifest) bool { return m.Start == layer.Start })])
		}
	}
	s.check(len(taken) > 0, "no link gives key %d", key)
	if len(taken) == 0 {
		return
	}
	s.check(taken[0].Start <= plan.AsOf && plan.AsOf <= taken[0].End, "the newest link does not hold time %d", plan.AsOf)
	s.check(chain.Holds(chainpb.Set(taken[len(taken)-1].Introduced), chainKey(key)), "the oldest link does not introduce key %d", key)
	for i, m := range taken[1:] {
		s.check(m.End == taken[i].Start, "key %d has a gap after %d", key, m.End)
		s.check(s.saw[m.Start][key] == s.saw[taken[0].Start][key], "key %d comes from a link with rows that were cleared since", key)
	}
}
