package rescue

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// Loss is what a plan admits to. A store keeps it from before its first change, since a range that has been rescued looks sound.
type Loss struct {
	Changes []Change
	Whole   hlc.Timestamp `json:",string"`
	Earlier hlc.Timestamp `json:",string"`
	Doubts  []Part
	Imports []uint64
	Aged    bool `json:",omitempty"`
	// Stores are the lost ones, and Generations those that the rescued ranges start with.
	Stores      []wire.StoreID
	Generations []uint64
}

func loadLoss(store share.Store) (loss Loss, _ error) {
	content, err := share.LoadLoss(store.Disk, store.Paths)
	if content != nil {
		err = json.Unmarshal(content, &loss)
	}
	return loss, err
}

func (p *Plan) loss() Loss {
	loss := Loss{
		Changes: p.Admitted(), Whole: p.Whole, Earlier: p.Earlier, Doubts: p.Doubts, Imports: p.Imports, Aged: p.Aged,
		Stores: slices.Clone(p.earlier.Stores), Generations: append(slices.Clone(p.earlier.Generations), p.generation),
	}
	for d := range p.descriptors {
		for _, peer := range d.Replicas {
			if slices.Contains(p.lost, wire.NodeOf(peer.Store)) {
				loss.Stores = append(loss.Stores, peer.Store)
			}
		}
	}
	loss.Stores = slices.Compact(slices.Sorted(slices.Values(loss.Stores)))
	loss.Generations = slices.Compact(slices.Sorted(slices.Values(loss.Generations)))
	return loss
}

// descriptors yields the last descriptor of every surveyed replica.
func (p *Plan) descriptors(yield func(*wire.Descriptor) bool) {
	for _, s := range p.surveys {
		for _, r := range s.Replicas {
			if !yield(r.Range()) {
				return
			}
		}
	}
}

// isOver reports whether no range still counts on a store of that loss, or is as its rescue left it.
func (p *Plan) isOver(loss Loss) bool {
	for d := range p.descriptors {
		if slices.Contains(loss.Generations, d.Generation) ||
			slices.ContainsFunc(loss.Stores, func(store wire.StoreID) bool { return d.ReplicaOn(store) != nil }) {
			return false
		}
	}
	return true
}

// finished reports whether the last recovery that a store took part in has ended. Clients may have been served since.
func (p *Plan) finished(s *Survey) bool {
	return s.Order != nil && slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool {
		known := p.surveys[store].Order
		return known != nil && known.Done != 0 && compareOrders(*known, *s.Order) >= 0
	})
}

// checkNotRepeated refuses a plan that would only give up the nodes that a finished one has.
func (p *Plan) checkNotRepeated() error {
	left := slices.Clone(p.lost)
	for _, s := range p.surveys {
		for _, store := range s.Loss.Stores {
			left = slices.DeleteFunc(left, func(node uint32) bool { return node == wire.NodeOf(store) })
		}
	}
	if done := p.lastOrder().Done; done != 0 && !p.running() && len(p.Changes) == 0 && len(p.lost) > 0 && len(left) == 0 {
		return refuse("the recovery from the loss of these nodes was finished at %s, and no range needs another: start the nodes", hlc.Format(done))
	}
	return nil
}

// inherit takes on the losses that unfinished plans admitted, and that the cluster is not yet over.
func (p *Plan) inherit() {
	for _, store := range p.stores() {
		if loss := p.surveys[store].Loss; !p.finished(p.surveys[store]) && !p.isOver(loss) {
			p.takeOn(loss)
		}
	}
}

func (p *Plan) takeOn(loss Loss) {
	if loss.Whole != 0 {
		p.lowerWhole(loss.Whole)
	}
	p.Earlier = max(p.Earlier, loss.Earlier)
	p.Doubts, p.Imports = append(p.Doubts, loss.Doubts...), append(p.Imports, loss.Imports...)
	p.earlier.Changes = append(p.earlier.Changes, loss.Changes...)
	p.earlier.Stores = append(p.earlier.Stores, loss.Stores...)
	p.earlier.Generations = append(p.earlier.Generations, loss.Generations...)
}

// Admitted returns, in key order, the changes of this plan and of the earlier ones that it completes.
func (p *Plan) Admitted() []Change {
	all := slices.Clone(p.Changes)
	for _, c := range p.earlier.Changes {
		if !slices.ContainsFunc(all, c.keepsAs) {
			all = append(all, c)
		}
	}
	slices.SortStableFunc(all, func(a, b Change) int { return bytes.Compare(a.Span.Start, b.Span.Start) })
	return all
}

// keepsAs reports whether two changes keep the same writes of the same keys.
func (c Change) keepsAs(other Change) bool {
	if c.From == nil || other.From == nil {
		return c.Span.Equal(other.Span) && c.From == other.From
	}
	return c.Span.Equal(other.Span) && c.From.Written == other.From.Written
}
