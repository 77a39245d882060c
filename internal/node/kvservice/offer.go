package kvservice

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

var probeOfferRepeated = probe.New("import_offer_repeated")

// A node that takes a block is likely to be taking those of other holders too, as their follower, and cannot
// refuse them. So it keeps room for this many.
const blocksPerOffer = 3

// offers is the ingests whose blocks the node is to fetch.
type offers struct {
	fetch wire.Fetcher
	disk  *diskspace.Disk

	mu sync.Mutex
	// taking has, for each offer that is being taken, the calls that wait for it.
	taking map[uint64][]func(*wire.Response)
}

// startOffer serves an ingest that only offers its block. One that is repeated meanwhile shares the first one's answer.
func (s *Server) startOffer(req *wire.Request, done func(*wire.Response)) {
	o, offer := &s.offers, req.ImportStep.Offer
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
	if !s.tasks.Go(func(ctx context.Context) { answerAll(s.takeOffer(ctx, req)) }) {
		answerAll(wire.Failure(errNotServing))
	}
}

// takeOffer holds room for the block, in memory and on disk, until the range has answered.
func (s *Server) takeOffer(ctx context.Context, req *wire.Request) *wire.Response {
	if elsewhere := s.redirect(req); elsewhere != nil {
		return elsewhere
	}
	offer := req.ImportStep.Offer
	cost := admission.Cost{Calls: 1, Bytes: int64(offer.Bytes)}
	if s.admission.Acquire(ctx, admission.Bulk, cost) != nil {
		return wire.Failure(errNotServing)
	}
	defer s.admission.Release(admission.Bulk, cost)
	release, err := s.offers.disk.Reserve(ctx, blocksPerOffer*uint64(offer.Bytes), diskspace.NewData)
	noRoomForValues := err
	if api.HasCode(err, api.Code_DISK_FULL) {
		release, err = s.offers.disk.Reserve(ctx, blocksPerOffer*uint64(offer.Bytes), diskspace.Deletions)
	}
	if err != nil {
		return wire.Failure(err)
	}
	defer release()
	if elsewhere := s.redirect(req); elsewhere != nil {
		return elsewhere
	}
	whole := req.CloneVT()
	whole.ImportStep.Offer = nil
	if whole.ImportStep.Block, err = s.fetchBlock(ctx, req.Key, offer); err == nil {
		err = checkImportStep(whole.ImportStep)
	}
	if err == nil && !rows.OnlyDeletions(whole.ImportStep.Block) {
		err = noRoomForValues
	}
	if errors.Is(err, errLeaseLeft) {
		return cmp.Or(s.redirect(req), &wire.Response{Redirect: true})
	}
	if err != nil {
		return wire.Failure(err)
	}
	answered := make(chan *wire.Response, 1)
	s.bulk.add(func() { s.submit(whole, 0, s.store.Submit, func(resp *wire.Response) { answered <- resp }) }, false)
	select {
	case resp := <-answered:
		// A range that has taken the rows has made its own copy. Any other answer may come from elsewhere, or quote a key.
		if resp.Error == nil && !resp.Redirect && len(resp.Rows) == 0 {
			rows.Recycle(whole.ImportStep.Block)
		}
		return resp
	case <-ctx.Done():
		return wire.Failure(errNotServing)
	}
}

// redirect returns nil if the range's lease seems to be here.
func (s *Server) redirect(req *wire.Request) *wire.Response {
	switch known := s.store.Lookup(req.Key, false); {
	case known == nil:
		return &wire.Response{Redirect: true}
	case known.Holder != s.node.Self:
		return &wire.Response{Redirect: true, Routes: []*wire.Route{known}}
	}
	return nil
}

var errLeaseLeft = errors.New("another node has taken the lease")

func (s *Server) fetchBlock(ctx context.Context, key []byte, offer *wire.Offer) ([]byte, error) {
	var block []byte
	err := s.offers.fetch(ctx, offer.Store, &wire.Fetch{Block: offer.Id}, func(piece []byte) error {
		// A lease that has only lapsed may come back, and the block would have to start again.
		if holder := s.store.Lookup(key, false).GetHolder(); holder != 0 && holder != s.node.Self {
			return errLeaseLeft
		}
		if block == nil { // It takes no memory while it waits for its turn.
			block = rows.Bulk(int(offer.Bytes))
		}
		block = append(block, piece...)
		return nil
	})
	switch {
	case ctx.Err() != nil:
		return nil, errNotServing
	case errors.Is(err, errLeaseLeft):
		return nil, err
	case err != nil:
		return nil, api.Errorf(api.Code_NOT_FOUND, "node %d cannot fetch rows from node %d: %v", wire.NodeOf(s.node.Self), wire.NodeOf(offer.Store), err)
	case len(block) != int(offer.Bytes):
		return nil, api.Errorf(api.Code_INTERNAL, "a block of %d bytes came with %d", offer.Bytes, len(block))
	}
	return block, nil
}
