package chain

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// tierLinks is how many links of one tier make one of the next.
	tierLinks = 8
	// layerCost is what one more layer costs a restore, counted as bytes.
	layerCost = 256 << 10
)

// Run is consecutive links of a chain, both ends included.
type Run struct{ First, Last uint32 }

// Len returns the number of links.
func (r Run) Len() int { return int(r.Last-r.First) + 1 }

// MergedName returns the name of a merged link's manifest.
func MergedName(m *chainpb.Merged) string {
	return File{MergedPrefix, m.Chain, Run{m.First, m.Last}}.Name()
}

// AddMerged lets plans use the merged link in a file, or says why they must not. It passes over one
// that reaches beyond the trusted links, or that the base or a joined link has replaced.
func (c *Chain) AddMerged(name string, file []byte) error {
	m := &chainpb.Merged{}
	err := Decode(file, m)
	f, _ := ParseName(name)
	_, joinedOver := c.JoinedOver(f)
	switch {
	case err != nil:
	case MergedName(m) != name || m.Chain != c.Number || m.First >= m.Last:
		err = damaged("is not the one that was published there")
	case len(c.Links) == 0 || m.Last > c.Last().Link:
		c.Jobs = append(c.Jobs, m.Job)
	case c.Replaces(name):
		c.Jobs, c.Replaced = append(c.Jobs, m.Job), append(c.Replaced, m.Writers...)
	case joinedOver:
		c.Jobs, c.Superseded[f] = append(c.Jobs, m.Job), m.Writers
	case !bytes.Equal(m.Link, c.link(m.Last).Hash):
		err = damaged("comes from another chain")
	default:
		c.Merged, c.Jobs = append(c.Merged, m), append(c.Jobs, m.Job)
	}
	if err != nil && !c.Replaces(name) && !joinedOver {
		return fmt.Errorf("the merged link %s %w; no restore needs it, so it may be deleted", name, err)
	}
	return nil
}

// step is a link, or a merged link, on the way to a state.
type step struct {
	Run
	root []*chainpb.Ref
	// links is how many of the chain's links it stands for.
	links int
}

// route returns the cheapest way to read a run of links, newest step first. A merged link has lost the
// times before its end, so it serves only from then on (B8).
func (c Chain) route(run Run, asOf hlc.Timestamp) (steps []step) {
	run, links := c.held(run), c.In(run)
	mergedTo := map[uint32][]*chainpb.Merged{}
	for _, m := range c.Merged {
		mergedTo[m.Last] = append(mergedTo[m.Last], m)
	}
	// best[i] is the last step of the cheapest way through links[i], and cost[i+1] is that way's cost.
	best, cost := make([]step, len(links)), make([]uint64, len(links)+1)
	for i, l := range links {
		costVia := func(s step) uint64 { return cost[i+1-s.links] + chainpb.Weight(s.root) + layerCost }
		best[i] = step{l.Run(), l.Root, 1}
		for _, m := range mergedTo[l.Link] {
			merged := c.held(Run{m.First, m.Last})
			// A plan tells merged links by their standing for several, which one no longer does once those are joined.
			s := step{merged, m.Root, len(c.In(merged))}
			if s.links > 1 && s.First >= run.First && l.End <= asOf && costVia(s) < costVia(best[i]) {
				best[i] = s
			}
		}
		cost[i+1] = costVia(best[i])
	}
	for i := len(best) - 1; i >= 0; i -= best[i].links {
		steps = append(steps, best[i])
	}
	return steps
}

// Reads returns how many links, merged or not, a restore of the chain's end reads at most.
func (c Chain) Reads() int { return len(c.route(Run{0, c.Last().Link}, c.Last().End)) }

// Compactions returns the runs to merge next, or none once the chain is compact. They may be merged at
// the same time, and later ones are made from them.
//
// The incrementals are merged in tiers, which shorten the way to every time. Then the way to the end is
// shortened: to one step if the increments weigh half as much as what they lie on, and otherwise by
// merging the links that fill no tier yet.
func (c Chain) Compactions() (runs []Run) {
	last := c.Last().Link
	for size := uint32(tierLinks); size <= last && len(runs) == 0; size *= tierLinks {
		for first := uint32(1); first+size-1 <= last; first += size {
			runs = c.addIfMissing(runs, Run{first, first + size - 1})
		}
	}
	if len(runs) > 0 {
		return runs
	}
	steps := c.route(Run{0, last}, c.Last().End)
	above, bottom := steps[:len(steps)-1], steps[len(steps)-1]
	if len(above) > 0 && 2*weightOf(above) >= chainpb.Weight(bottom.root) {
		return c.addIfMissing(nil, Run{0, last})
	}
	loose := slices.IndexFunc(steps, func(s step) bool { return s.links > 1 || s.First == bottom.First })
	if loose < 2 {
		return nil
	}
	return c.addIfMissing(nil, Run{steps[loose-1].First, last})
}

func (c Chain) addIfMissing(runs []Run, run Run) []Run {
	// A merged link takes whole links, and two at least.
	first, last := c.link(run.First), c.link(run.Last)
	if run.First > 0 && first.Run().First != run.First || last.Link != run.Last || first.Link == last.Link {
		return runs
	}
	if c.replacesRun(run) || slices.ContainsFunc(c.Merged, func(m *chainpb.Merged) bool { return m.First == run.First && m.Last == run.Last }) {
		return runs
	}
	return append(runs, run)
}

// DraftMerged returns the place of a run's merged link, and the plan that gives its content.
func (c Chain) DraftMerged(run Run) (*chainpb.Merged, *chainpb.Plan) {
	last := c.link(run.Last)
	return &chainpb.Merged{Chain: c.Number, First: run.First, Last: run.Last, Link: last.Hash, Format: last.Format}, c.plan(run, last.End, chainpb.Set(last.Scope))
}
