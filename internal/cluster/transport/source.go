package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// pieceBytes is small enough that even a very slow link shows progress.
	pieceBytes = 64 << 10
	// sourcePatience bounds the wait for an asker to take one piece.
	sourcePatience = 30 * time.Second
	// An asker says nothing while it reads, however long that takes. It closes an idle connection itself.
	askerPatience = time.Hour
	// A peer's word that its disk is full stands until gossip has had time to say the same.
	diskFullFor = 3 * time.Second
)

// sources answers the fetches that are not for entries.
type sources struct {
	mu             sync.RWMutex
	blocks, sorted wire.FetchSource
}

// ServeRows says who answers the fetches of imports' blocks and of sorted rows. A block is sent in pieces of any
// size, but the pieces of sorted rows arrive as they were given.
func (t *Transport) ServeRows(blocks, sorted wire.FetchSource) {
	t.sources.mu.Lock()
	defer t.sources.mu.Unlock()
	t.sources.blocks, t.sources.sorted = blocks, sorted
}

// DiskFull reports whether a peer has just said that it has no room for more rows.
func (t *Transport) DiskFull(peer wire.StoreID) bool {
	if !t.anyDiskFull.Load() {
		return false
	}
	said := t.link(peer).saidDiskFull.Load()
	return said != nil && time.Since(*said) < diskFullFor
}

// serveFetches answers a peer's fetches, one after another.
func (t *Transport) serveFetches(stream *rpc.Stream) error {
	from, err := t.accept(stream)
	if err != nil {
		return err
	}
	stalled := time.AfterFunc(sourcePatience, stream.Close)
	stalled.Stop()
	send := func(piece []byte) error {
		stalled.Reset(sourcePatience)
		defer stalled.Stop()
		f := rpc.NewFrame()
		f.Bytes = append(f.Bytes, piece...)
		return stream.SendFrame(f)
	}
	for {
		req := &wire.Fetch{}
		if err := stream.Recv(req); err != nil {
			return err
		}
		if req.DiskFull {
			t.link(from.id).saidDiskFull.Store(new(time.Now()))
			t.anyDiskFull.Store(true)
		}
		if err := t.answer(req, send); err != nil {
			return err
		}
		if err := send(nil); err != nil {
			return err
		}
	}
}

func (t *Transport) answer(req *wire.Fetch, send func([]byte) error) error {
	inPieces := func(data []byte) error {
		for piece := range slices.Chunk(data, pieceBytes) {
			if err := send(piece); err != nil {
				return err
			}
		}
		return nil
	}
	t.sources.mu.RLock()
	blocks, sorted := t.sources.blocks, t.sources.sorted
	t.sources.mu.RUnlock()
	switch {
	case req.Entries.GetWithheld() != nil:
		return t.sendEntries(req.Entries, inPieces)
	case blocks == nil:
		return api.Errorf(api.Code_UNAVAILABLE, "node %d is still starting", wire.NodeOf(t.cfg.Self))
	case req.Sorted != nil:
		return sorted(req, send)
	default:
		return blocks(req, inPieces)
	}
}
