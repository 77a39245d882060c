package kvservice

import (
	"context"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

var probeOfferRepeated = probe.New("import_offer_repeated")

// A node that takes a block is likely to be taking those of other holders too, as their follower, and cannot
// refuse them. So it keeps room for this many.
const blocksPerOffer = 3

// Offers is a Store that first fetches the block of an ingest that only offers one.
type Offers struct {
	Store
	self      wire.StoreID
	fetch     wire.Fetcher
	admission *admission.Controller
	disk      *diskspace.Disk
	tasks     *route.Tasks

	mu sync.Mutex
	// taking has, for each offer that is being taken, the calls that wait for it.
	taking map[uint64][]func(*wire.Response)
}

// FetchOffers returns store with the fetching of offers added.
func FetchOffers(store Store, self wire.StoreID, fetch wire.Fetcher, c *admission.Controller, disk *diskspace.Disk) *Offers {
	return &Offers{
		Store: store, self: self, fetch: fetch, admission: c, disk: disk,
		tasks: route.NewTasks(), taking: map[uint64][]func(*wire.Response){},
	}
}

// Close ends the fetches.
func (o *Offers) Close() { o.tasks.Close() }

// Submit implements Store. A request that is repeated while its block is on its way shares the first one's answer.
func (o *Offers) Submit(req *wire.Request, done func(*wire.Response)) {
	offer := req.ImportStep.GetOffer()
	if offer == nil {
		o.Store.Submit(req, done)
		return
	}
	o.mu.Lock()
	earlier := o.taking[offer.Id]
	o.taking[offer.Id] = append(earlier, done)
	o.mu.Unlock()
	if len(earlier) > 0 {
		probeOfferRepeated.Hit()
		return
	}
	answerAll := func(resp *wire.Response) {
		o.mu.Lock()
		waiting := o.taking[offer.Id]
		delete(o.taking, offer.Id)
		o.mu.Unlock()
		for _, done := range waiting {
			done(resp.CloneVT())
		}
	}
	if !o.tasks.Go(func(ctx context.Context) { answerAll(o.take(ctx, req)) }) {
		answerAll(wire.Failure(errNotServing))
	}
}

// take holds room for the block, in memory and on disk, until the range has answered.
func (o *Offers) take(ctx context.Context, req *wire.Request) *wire.Response {
	if elsewhere := o.redirect(req); elsewhere != nil {
		return elsewhere
	}
	offer := req.ImportStep.Offer
	cost := admission.Cost{Bytes: int64(offer.Bytes)}
	if o.admission.Acquire(ctx, admission.Bulk, cost) != nil {
		return wire.Failure(errNotServing)
	}
	defer o.admission.Release(admission.Bulk, cost)
	release, err := o.disk.Reserve(ctx, blocksPerOffer*uint64(offer.Bytes), diskspace.NewData)
	if err != nil {
		return wire.Failure(err)
	}
	defer release()
	if elsewhere := o.redirect(req); elsewhere != nil {
		return elsewhere
	}
	whole := req.CloneVT()
	whole.ImportStep.Offer = nil
	if whole.ImportStep.Block, err = o.block(ctx, offer); err == nil {
		err = checkImportStep(whole.ImportStep)
	}
	if err != nil {
		return wire.Failure(err)
	}
	answered := make(chan *wire.Response, 1)
	o.Store.Submit(whole, func(resp *wire.Response) { answered <- resp })
	select {
	case resp := <-answered:
		return resp
	case <-ctx.Done():
		return wire.Failure(errNotServing)
	}
}

// redirect returns nil if the range's lease seems to be here.
func (o *Offers) redirect(req *wire.Request) *wire.Response {
	switch known := o.Lookup(req.Key, false); {
	case known == nil:
		return &wire.Response{Redirect: true}
	case known.Holder != o.self:
		return &wire.Response{Redirect: true, Routes: []*wire.Route{known}}
	}
	return nil
}

func (o *Offers) block(ctx context.Context, offer *wire.Offer) ([]byte, error) {
	var block []byte
	err := o.fetch(ctx, offer.Store, &wire.Fetch{Block: offer.Id}, func(piece []byte) error {
		if block == nil { // It takes no memory while it waits for its turn.
			block = make([]byte, 0, offer.Bytes)
		}
		block = append(block, piece...)
		return nil
	})
	switch {
	case ctx.Err() != nil:
		return nil, errNotServing
	case err != nil:
		return nil, api.Errorf(api.Code_NOT_FOUND, "node %d cannot fetch rows from node %d: %v", wire.NodeOf(o.self), wire.NodeOf(offer.Store), err)
	case len(block) != int(offer.Bytes):
		return nil, api.Errorf(api.Code_INTERNAL, "a block of %d bytes came with %d", offer.Bytes, len(block))
	}
	return block, nil
}
