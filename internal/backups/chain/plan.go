package chain

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Latest stands for the end of the newest link. It is no timestamp, however far ahead.
const Latest hlc.Timestamp = math.MaxUint64

// wanted returns the keys that a caller means. Naming none means all users' keys that any of the chains has
// come to hold, so that a narrower chain never passes for all of the backup.
func (c Catalog) wanted(want span.Set) span.Set {
	if want == nil {
		for _, chain := range c {
			want = Union(want, chain.users())
		}
	}
	return want
}

// users returns the users' keys that the chain has come to hold, in lost links too. If nothing says, they may be any.
func (c Chain) users() span.Set {
	if len(c.Scope) == 0 || c.anyKeys {
		return span.Set{keys.Users}
	}
	return UsersOf(c.Scope)
}

// holding returns the links whose scope covers want. Scopes only grow, so these are the newest.
func (c Chain) holding(want span.Set) []Link {
	first := slices.IndexFunc(c.Links, func(l Link) bool { return len(Minus(want, chainpb.Set(l.Scope))) == 0 })
	if first < 0 {
		return nil
	}
	return c.Links[first:]
}

// Windows returns, in order, the periods in which want can be restored, as far as is known. Nil wants all chains' keys.
func (c Catalog) Windows(want span.Set) []*api.Window {
	var all, joined []*api.Window
	want = c.wanted(want)
	for _, chain := range c.sound() {
		if links := chain.holding(want); len(links) > 0 {
			all = append(all, &api.Window{Start: links[0].Start, End: chain.Last().End})
		}
	}
	slices.SortFunc(all, func(a, b *api.Window) int { return cmp.Compare(a.Start, b.Start) })
	for _, w := range all {
		if last := len(joined) - 1; last >= 0 && w.Start <= joined[last].End {
			joined[last].End = max(joined[last].End, w.End)
		} else {
			joined = append(joined, w)
		}
	}
	return joined
}

// Plan returns what to merge to get the state of want as of a time, which may be [Latest] (B7).
// Nil wants all chains' keys. It never answers for another time or for fewer keys.
func (c Catalog) Plan(asOf hlc.Timestamp, want span.Set) (*chainpb.Plan, error) {
	if asOf == Latest && len(c) > 0 {
		if damage := c.CutShort(); damage != nil {
			return nil, c.refusal(api.AsError(damage).Code, want, "the latest backup cannot be read")
		}
		asOf = c.End()
	}
	spans := c.wanted(want)
	if chain, link, ok := c.covering(asOf, spans); ok {
		return chain.plan(Run{0, link}, asOf, spans), nil
	}
	if len(c) == 0 {
		return nil, NoBackup()
	}
	what := "the time " + describeTime(asOf)
	if want != nil || len(spans) > 0 && len(Minus(spans, c[len(c)-1].users())) > 0 {
		what = Describe(spans) + " at " + what
	}
	return nil, c.refusal(api.Code_NOT_COVERED, want, "the backup does not cover "+what)
}

// covering returns the link to read for a time: one behind a flaw only if there is no other.
func (c Catalog) covering(asOf hlc.Timestamp, want span.Set) (found Chain, link uint32, ok bool) {
	found, link, ok = c.sound().nearest(asOf, want)
	if ok {
		return *c.Find(found.Number), link, true
	}
	return c.nearest(asOf, want)
}

// nearest returns a link that covers a time. A newer chain reaches back into an older one to stand in for
// its damage, so it comes first. At the moment where two links meet, the older one is the shorter way.
func (c Catalog) nearest(asOf hlc.Timestamp, want span.Set) (found Chain, link uint32, ok bool) {
	for _, chain := range c {
		links := chain.holding(want)
		i := slices.IndexFunc(links, func(l Link) bool { return l.Start <= asOf && asOf <= l.End })
		if i >= 0 && (!ok || links[0].Start < asOf) {
			found, link, ok = chain, links[i].Link, true
		}
	}
	return found, link, ok
}

// plan returns what to merge of a run of links. Later links, and their introductions, have no say.
func (c Chain) plan(run Run, asOf hlc.Timestamp, want span.Set) *chainpb.Plan {
	last, steps := c.link(run.Last), c.route(run, asOf)
	p := &chainpb.Plan{
		AsOf: asOf, Spans: chainpb.Spans(want), Ledger: StatusesOf(c.In(Run{0, run.Last})), Chain: c.Number, Link: last.Hash, Layers: c.layers(steps, want),
		Cluster: last.Cluster, OwnIdsFrom: last.OwnIdsFrom, Format: last.Format, Setup: last.Setup,
	}
	if asOf == last.End && len(Minus(UsersOf(chainpb.Set(last.Scope)), want)) == 0 {
		p.Fingerprint = last.Fingerprint
	}
	if len(steps) < len(c.In(run)) {
		c.Merged = nil
		p.Originals = c.layers(c.route(run, asOf), want)
	}
	return p
}

// layers takes each key from its last introduction onward.
func (c Chain) layers(steps []step, want span.Set) (layers []*chainpb.Layer) {
	live := chainpb.Spans(want)
	for _, s := range steps {
		if len(want) == 0 {
			break
		}
		layers = append(layers, &chainpb.Layer{Start: c.link(s.First).Start, Spans: live, Root: s.root})
		for _, l := range c.In(s.Run) {
			if len(l.Introduced) > 0 {
				want = Minus(want, chainpb.Set(l.Introduced))
				live = chainpb.Spans(want)
			}
		}
	}
	return layers
}

// Unmerged returns the plan that gives the same state from original links alone.
func Unmerged(p *chainpb.Plan) *chainpb.Plan {
	if len(p.Originals) == 0 {
		return p
	}
	return &chainpb.Plan{AsOf: p.AsOf, Spans: p.Spans, Ledger: p.Ledger, Layers: p.Originals}
}

// Clip returns the part of a plan that lies in s.
func Clip(p *chainpb.Plan, s span.Span) *chainpb.Plan {
	return &chainpb.Plan{
		AsOf: p.AsOf, Spans: clipSpans(p.Spans, s), Ledger: p.Ledger, Layers: clipLayers(p.Layers, s), Originals: clipLayers(p.Originals, s),
	}
}

func clipLayers(layers []*chainpb.Layer, to span.Span) (kept []*chainpb.Layer) {
	for _, layer := range layers {
		spans := clipSpans(layer.Spans, to)
		root := slices.DeleteFunc(slices.Clone(layer.Root), func(r *chainpb.Ref) bool { return !r.Span().Overlaps(to) })
		if len(spans) > 0 && len(root) > 0 {
			kept = append(kept, &chainpb.Layer{Start: layer.Start, Spans: spans, Root: root})
		}
	}
	return kept
}

func clipSpans(spans []*chainpb.Span, to span.Span) []*chainpb.Span {
	var kept span.Set
	for _, s := range spans {
		if part := s.Span().Intersect(to); !part.Empty() {
			kept = append(kept, part)
		}
	}
	return chainpb.Spans(kept)
}

// refusal explains what the catalog can do instead.
func (c Catalog) refusal(code api.Code, want span.Set, problem string) error {
	parts, windows := []string{problem}, c.Restorable(want)
	for _, damage := range c.Damage() {
		parts = append(parts, damage.Error())
	}
	for _, w := range windows {
		parts = append(parts, fmt.Sprintf("it covers %s to %s", describeTime(w.Start), describeTime(w.End)))
	}
	for _, chain := range c {
		if len(chain.Links) > 0 && len(chain.holding(c.wanted(want))) < len(chain.Links) {
			first := chain.Links[0]
			parts = append(parts, fmt.Sprintf("from %s it covers %s", describeTime(first.Start), Describe(chainpb.Set(first.Scope))))
		}
	}
	return &api.Error{Code: code, Message: strings.Join(parts, "; "), Windows: windows}
}

func describeTime(t hlc.Timestamp) string {
	return fmt.Sprintf("%d (%s)", t, hlc.Format(min(t, hlc.Max)))
}

// NoBackup is the error for reading a URL that holds no chain.
func NoBackup() error {
	return api.Errorf(api.Code_NOT_COVERED, "there is no backup at this URL: check it, or make one with `waybill backup create`")
}
