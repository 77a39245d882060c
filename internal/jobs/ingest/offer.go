package ingest

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/base/rows"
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
		o, offered := p.offers.Load(req.Block)
		if !offered {
			return errWithdrawn
		}
		return o.(*offer).send(send)
	}
}

var errWithdrawn = api.Errorf(api.Code_NOT_FOUND, "the block is no longer on offer")

// offer is a block whose memory is used again once it is withdrawn.
type offer struct {
	mu    sync.RWMutex
	block []byte
}

// send goes by way of a small copy, so that a fetch that has stalled neither holds up the withdrawal nor reads on after it.
func (o *offer) send(to func([]byte) error) error {
	piece := rows.Spare()
	defer rows.Recycle(piece)
	for sent, size := 0, 1; sent < size; sent += len(piece) {
		o.mu.RLock()
		size = len(o.block)
		if size > 0 {
			piece = piece[:copy(piece[:cap(piece)], o.block[sent:])]
		}
		o.mu.RUnlock()
		if size == 0 {
			return errWithdrawn
		}
		if err := to(piece); err != nil {
			return err
		}
	}
	return nil
}

func (o *offer) withdraw() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.block = nil
}

// ingest gives a block to the range of its first key. Nothing refers to the block afterwards.
func (p *Protocol) ingest(ctx context.Context, step *wire.ImportStep, s span.Span, block []byte) (resp *wire.Response, err error) {
	req := &wire.Request{Key: s.Start, End: s.End, ImportStep: step}
	if p.offers == nil || len(block) < offeredBytes {
		step.Block = bytes.Clone(block) // A request that was given up may still be queued.
		return p.router.Do(ctx, req)
	}
	step.Offer = &wire.Offer{Store: p.router.Node().Self, Id: rand.Uint64(), Bytes: uint32(len(block))}
	o := &offer{block: block}
	defer o.withdraw()
	p.offers.Store(step.Offer.Id, o)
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
