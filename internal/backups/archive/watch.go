package archive

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// Watch looks again and again whether the chains at one URL are whole. It loads them as any reader does, but reads
// only the files that are new or have changed. Its zero value is ready, and it is safe for concurrent use.
type Watch struct {
	Reloader
	mu sync.Mutex
	// last is what the last look at all chains has found.
	last Findings
}

// Findings is what is known to be wrong under a URL.
type Findings struct {
	// Newest is about the chain that gets the next link.
	Newest error
	// Recent is what the chains just before it have lost since it began.
	Recent error
	// Older is all damage to the chains before the newest, with that which costs times first. It lasts until it is mended, or its links expire.
	Older []Harm
	// Last is the link that ends latest, or nil.
	Last *chainpb.Manifest
}

// Harm is the first damage to one chain.
type Harm struct {
	Err error
	// CostsTimes says that no other chain stands in for what is lost.
	CostsTimes bool
}

// Damage holds the chains against some tips, of which the first is the newest's. ownFrom is where the cluster's own times begin,
// if it is a promoted standby.
func (w *Watch) Damage(ctx context.Context, store blob.Store, tips []*chainpb.Tip, ownFrom hlc.Timestamp) (Findings, error) {
	damage := make([]error, len(tips))
	var group panics.Group
	for i, tip := range tips {
		group.Go(func() error {
			c, err := w.load(ctx, store, tip)
			if c != nil && i == 0 {
				c.EndBefore(ownFrom)
				damage[i] = c.KnownDamage()
			} else if c != nil {
				damage[i] = damageSince(*c, tip, tips[0].Chain)
			}
			return err
		})
	}
	err := group.Wait()
	found := w.lookAtAll(ctx, store, tips)
	found.Newest, found.Recent = damage[0], cmp.Or(damage[1:]...)
	return found, err
}

// load returns a tip's chain, or nil if that has expired or had no link left.
func (w *Watch) load(ctx context.Context, store blob.Store, tip *chainpb.Tip) (*chain.Chain, error) {
	s, err := readChains(ctx, w.files.over(store, fmt.Sprintf("%06d", tip.Chain)), tip.Chain, false, func(chain.File) bool { return false })
	if err != nil || len(tip.Hash) == 0 || slices.Contains(s.expired, tip.Chain) {
		return nil, err
	}
	return s.catalog.Expect(tip).Find(tip.Chain), nil
}

// damageSince returns what a chain has lost since a later one began, at which time it was trusted up to a tip.
func damageSince(c chain.Chain, tip *chainpb.Tip, later uint32) error {
	if !c.Incomplete && !(chain.Part{c}).Has(chain.ID{Chain: tip.Chain, Link: tip.Link}) {
		return c.Damage
	}
	for _, l := range c.Links {
		if flaw := c.Flaws[l.Link]; flaw.GetNewestChain() >= later {
			return chain.FlawError(l.ID(), flaw)
		}
	}
	return nil
}

// lookAtAll judges the whole catalog. That may be of years, so if time runs out the last finding stands.
func (w *Watch) lookAtAll(ctx context.Context, store blob.Store, tips []*chainpb.Tip) Findings {
	catalog, err := w.Load(ctx, store)
	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		return w.last
	}
	catalog = catalog.Expect(tips...)
	var costly, covered []Harm
	for _, c := range catalog {
		switch damage := c.KnownDamage(); {
		case damage == nil || c.Number >= tips[0].Chain:
		case catalog.LostTimesOf(c):
			costly = append(costly, Harm{damage, true})
		default:
			covered = append(covered, Harm{damage, false})
		}
	}
	w.last = Findings{Older: append(costly, covered...)}
	for _, l := range catalog.Links() {
		if l.End > w.last.Last.GetEnd() {
			w.last.Last = l.Manifest
		}
	}
	return w.last
}
