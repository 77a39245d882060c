package ingest

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/span"
)

// offeredBytes is the size from which a block is offered. A smaller one goes in its request, like any write.
const offeredBytes = 32 << 10

// reoffering gives up soon, because the holder may be out of this node's reach alone, and another can take the task.
var reoffering = retry.Policy{First: 20 * time.Millisecond, Max: time.Second, Patience: 3 * time.Second}

// offers is the blocks that holders may fetch from this node, by ID.
type offers struct{ sync.Map }

// OfferBlocks makes Writers keep large blocks until their holders fetch them from the source that it returns. The
// request is then small, and can be redirected, repeated or relayed like any other. Call it before use.
func (p *Protocol) OfferBlocks() wire.FetchSource {
	p.offers = &offers{}
	return func(req *wire.Fetch, send func([]byte) error) error {
		block, offered := p.offers.Load(req.Block)
		if !offered {
			return api.Errorf(api.Code_NOT_FOUND, "the block is no longer on offer")
		}
		return send(block.([]byte))
	}
}

// ingest gives a block to the range of its first key.
func (p *Protocol) ingest(ctx context.Context, id uint64, s span.Span, block []byte) (resp *wire.Response, err error) {
	step := &wire.ImportStep{Import: id, Step: wire.ImportStep_INGEST}
	req := &wire.Request{Key: s.Start, End: s.End, ImportStep: step}
	if p.offers == nil || len(block) < offeredBytes {
		step.Block = block
		return p.router.Do(ctx, req)
	}
	step.Offer = &wire.Offer{Store: p.router.Node().Self, Id: rand.Uint64(), Bytes: uint32(len(block))}
	p.offers.Store(step.Offer.Id, block)
	defer p.offers.Delete(step.Offer.Id)
	unfetched := func(err error) bool { return api.HasCode(err, api.Code_NOT_FOUND) }
	if err = reoffering.Do(ctx, unfetched, func() (err error) {
		resp, err = p.router.Do(ctx, req)
		return err
	}); unfetched(err) {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "%v", err)
	}
	return resp, err
}
