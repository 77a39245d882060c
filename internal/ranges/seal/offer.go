package seal

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var sealRenewed = probe.New("seal_made_with_new_keepers")

const (
	// absentTime is how long a store's support must have run out for it to be shut out.
	absentTime = 2 * time.Second
	// upkeepTime separates the looks at whether a seal's keepers still have their tickets.
	upkeepTime = 2 * time.Second
	// keepers is how many a seal has, if the cluster has so many other nodes.
	keepers = 3
)

// An offer is the seal that this store's leaders have for one follower and absent store, or want.
type offer struct {
	seal *wire.Seal
	due  time.Duration
}

// Offer returns the seal for ranges that have their other voters on these stores. It returns nil if the third is not absent,
// or there is no seal yet. The replicas are woken once there is.
func (b *Book) Offer(taker, absent wire.StoreID) *wire.Seal {
	b.mu.Lock()
	defer b.mu.Unlock()
	key, farewell := pair{taker, absent}, b.farewellOf(absent)
	if !farewell.Covers(b.self.Store, taker) {
		farewell = nil
		if b.heard(absent) || b.gone(absent) {
			return nil
		}
	}
	o := b.offers[key]
	if o == nil {
		o = &offer{}
		b.offers[key] = o
		b.Stir()
	}
	if farewell != nil && (!b.current(o.seal) || o.seal.Farewell == nil) {
		o.seal = b.newSeal(key)
		o.seal.Farewell = farewell
	}
	if !b.current(o.seal) {
		return nil
	}
	return o.seal
}

// current reports whether a seal that was made here stands, and names the taker's present run.
func (b *Book) current(s *wire.Seal) bool {
	return s != nil && b.stands(s) && s.Taker.Incarnation == b.live.Peer(s.Taker.Store).Incarnation()
}

func (b *Book) newSeal(key pair) *wire.Seal {
	b.made++
	taker := &wire.StoreRun{Store: key.taker, Incarnation: b.live.Peer(key.taker).Incarnation()}
	return &wire.Seal{Maker: b.self, Number: b.made, Taker: taker, Absent: key.absent}
}

// keepOffers makes the seals that are wanted, and replaces those whose keepers have restarted or fallen silent.
func (b *Book) keepOffers(ctx context.Context, now time.Duration) {
	due := map[pair]int{} // how many keepers have each seal
	for key, o := range b.offers {
		switch current := b.current(o.seal); {
		case current && o.seal.Farewell != nil:
		case b.heard(key.absent) || b.gone(key.absent) || b.gone(key.taker):
			delete(b.offers, key)
		case now < o.due || now < b.live.Peer(key.absent).Grant().Until+absentTime || !b.live.InTouch(key.taker):
		default:
			o.due, due[key] = never, 0
		}
	}
	if len(due) == 0 {
		return
	}
	looks, offers := round{}, map[pair]*offer{}
	for key := range due {
		offers[key] = b.offers[key]
		if b.current(offers[key].seal) {
			looks.confirm(offers[key].seal, offers[key].seal.Taker, func() { due[key]++ })
		}
	}
	b.calls.Go(func() {
		b.finish(ctx, looks)
		b.renew(ctx, offers, due)
	})
}

// renew replaces each seal for which more keepers can be had than it has.
func (b *Book) renew(ctx context.Context, offers map[pair]*offer, has map[pair]int) {
	candidates, issues, tickets := b.candidates(), round{}, map[pair][]*wire.Ticket{}
	for key := range offers {
		chosen := slices.DeleteFunc(slices.Clone(candidates), func(store wire.StoreID) bool { return store == key.taker || store == key.absent })
		chosen = chosen[:min(len(chosen), keepers)]
		if len(chosen) < max(has[key]+1, confirmations) {
			continue
		}
		for _, keeper := range chosen {
			var i int
			req := issues.ask(keeper, func(answer *wire.SealAnswer) {
				if i < len(answer.Issued) {
					tickets[key] = append(tickets[key], answer.Issued[i])
				}
			})
			i, req.Issue = int(req.Issue), req.Issue+1
		}
	}
	b.finish(ctx, issues)
	b.mu.Lock()
	defer b.mu.Unlock()
	for key, o := range offers {
		if len(tickets[key]) >= max(has[key]+1, confirmations) && (!b.current(o.seal) || o.seal.Farewell == nil) {
			renewed := b.current(o.seal)
			o.seal = b.newSeal(key)
			o.seal.Tickets = tickets[key]
			if renewed {
				sealRenewed.Hit()
				b.undertake(o.seal) // It must replace the old one, even if no lease is left here to offer it.
			}
			b.replicas.WakeAll()
		}
		o.due = b.live.Mono() + upkeepTime
	}
}

// candidates returns the stores that could be keepers, the likeliest to answer first. Each store begins with those
// after itself, which spreads the tickets, and keeps its own with few keepers.
func (b *Book) candidates() []wire.StoreID {
	live := slices.DeleteFunc(b.neighbours.Live(), func(store wire.StoreID) bool { return store == b.self.Store })
	b.mu.Lock()
	defer b.mu.Unlock()
	doubt := func(store wire.StoreID) time.Duration {
		if b.live.Echo(store) != nil && b.heard(store) { // Echo, unlike heard, makes no peer of a stranger.
			return b.failed[store]
		}
		return b.failed[store] + 1
	}
	slices.SortFunc(live, func(x, y wire.StoreID) int {
		return cmp.Or(cmp.Compare(doubt(x), doubt(y)), cmp.Compare(x-b.self.Store, y-b.self.Store))
	})
	return live
}
