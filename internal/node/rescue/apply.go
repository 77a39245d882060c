package rescue

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// Apply leaves its share of the plan with a stopped store, in place of any other.
// It changes none of the store's data, nor its survey.
func (p *Plan) Apply(ctx context.Context, store share.Store) error {
	if err := p.checkOddRows(); err != nil {
		return err
	}
	own, err := Take(store)
	switch {
	case err != nil:
		return err
	case slices.Contains(p.lost, wire.NodeOf(own.Store)):
		return refuse("%s has the store of node %d, which is named in --lost", store.Disk.PathDir(store.Root), wire.NodeOf(own.Store))
	case !own.sameStore(p.surveys[own.Store]):
		return refuse("node %d's store is not as its survey has it: stop all surviving nodes, and survey each again", wire.NodeOf(own.Store))
	}
	if err := p.CheckStopped(ctx); err != nil {
		return err
	}
	s := p.shareOf(own.Store, p.common())
	s.Applied = hlc.Timestamp(time.Now().UnixNano())
	if err := p.checkClock(s.Applied); err != nil {
		return err
	}
	return s.Save(store.Disk, store.Paths)
}

// clockSlack is more than right clocks differ by, and than a write lies ahead of them.
const clockSlack = 2 * time.Second

// checkClock holds a reading against the other survivors' clocks, and against the lost nodes' as their writes show them (R21).
func (p *Plan) checkClock(now hlc.Timestamp) error {
	for _, store := range p.stores() {
		latest := p.surveys[store].Taken
		for _, r := range p.surveys[store].Replicas {
			latest = max(latest, r.Written)
		}
		if latest > hlc.Add(now, clockSlack) {
			return refuse("this machine's clock shows %s, but node %d's survey has the later time %s: set the survivors' clocks right, and survey each again",
				hlc.Format(now), wire.NodeOf(store), hlc.Format(latest))
		}
	}
	return nil
}

// ID is the same for two plans only if they come from the same surveys, lost nodes and choice. It is never zero.
func (p *Plan) ID() uint64 {
	sum := sha256.Sum256(encode([]any{p.surveys, p.lostStores(), p.reverts, p.renames, len(p.dropped), p.order()}))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// Upgrades reports whether the plan shuts an older program out.
func (p *Plan) Upgrades() bool {
	return slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool { return p.surveys[store].ClusterVersion < protocol.Newest })
}

func encode(v any) []byte {
	text, _ := json.Marshal(v) // All of this package's types have a JSON form.
	return text
}

func (p *Plan) lostStores() (stores []wire.StoreID) {
	for _, node := range slices.Compact(slices.Sorted(slices.Values(p.lost))) {
		stores = append(stores, p.latest[node])
	}
	return stores
}

// common returns what all shares have.
func (p *Plan) common() share.Share {
	s := &share.Share{
		Order: p.order(), Survivors: p.stores(), Lost: p.lostStores(), Addresses: p.addresses(), Version: protocol.Newest, Loss: encode(p.loss()),
		Generation: p.generation, LastNode: slices.Max(slices.Collect(maps.Keys(p.latest))), StandbyEnd: p.standbyEnd, Unloaded: p.unloaded(),
	}
	if p.running() {
		p.adaptToRunning(s)
	}
	s.Order.Plan, s.Order.Serial = p.ID(), p.lastOrder().Serial+1
	s.Order.GivenUp = member.Union(s.Lost, p.lastOrder().GivenUp)
	for _, survey := range p.surveys {
		s.Order.GivenUp = member.Union(s.Order.GivenUp, survey.GivenUp)
	}
	p.part(s)
	return *s
}

func (p *Plan) shareOf(store wire.StoreID, common share.Share) *share.Share {
	s := &common
	// A survey has a range before those that split from it.
	for _, r := range p.surveys[store].Replicas {
		if slices.ContainsFunc(p.Changes, func(c Change) bool { return c.From != nil && p.rootOf(c.From) == p.rootOf(r) }) {
			s.Replay = append(s.Replay, r.Range().Id)
		}
		if slices.Contains(p.spent, r) {
			s.Spent = append(s.Spent, p.fateOf(r))
		}
	}
	for _, c := range p.Changes {
		if c.From == nil && c.Store == store {
			s.Empty = append(s.Empty, share.Piece{ID: c.ID, Span: c.Span})
		}
	}
	return s
}

func (p *Plan) fateOf(r *Replica) share.Spent {
	spent := share.Spent{Piece: share.Piece{ID: r.Range().Id, Span: r.Range().Span()}, Serial: r.Descriptors[0].ReplicaOn(r.Store).GetSerial()}
	for _, c := range p.Changes {
		switch {
		case c.From != r:
		case c.cut:
			spent.Cuts = append(spent.Cuts, share.Piece{ID: c.ID, Span: c.Span})
		default:
			spent.Kept = true
		}
	}
	return spent
}
