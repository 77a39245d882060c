package transport

import (
	"bufio"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// snapshotPatience bounds the wait for a peer to make room, to take a chunk, or to apply the whole.
	snapshotPatience = 30 * time.Second
	// progressEvery is how often a receiver says that chunks are still coming in. The sender cannot tell, since
	// the network may hold many seconds of them.
	progressEvery = time.Second
	// busySlowdown is how many times slower snapshots go while clients' requests wait.
	busySlowdown = 8
)

// SendSnapshot streams what write produces, and returns once the peer has applied it. It waits its
// turn while too many others are under way.
func (t *Transport) SendSnapshot(ctx context.Context, to wire.StoreID, write wire.SnapshotSource) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(t.ctx, cancel)()
	if !receive(ctx, t.started) {
		return api.AsError(ctx.Err())
	}
	connections := t.link(to).snapshots
	if err := acquire(ctx, connections); err != nil {
		return err
	}
	defer func() { <-connections }()
	// Connecting comes first, so that a peer that is away takes no turn from the others.
	s, err := t.connect(ctx, to, rpc.PeerSnapshot)
	if err != nil {
		return err
	}
	defer s.close()
	if err := acquire(ctx, t.sending); err != nil {
		return err
	}
	defer func() { <-t.sending }()

	chunks := &chunkWriter{s: s, stalled: time.AfterFunc(snapshotPatience, func() { s.cancel(errSilent) })}
	defer chunks.stalled.Stop()
	// Nothing is read or sent until the peer has room.
	if err := s.Send(&wire.PeerBatch{}); err != nil {
		return err
	}
	if err := s.Recv(&wire.Ack{}); err != nil {
		return err
	}
	chunks.stalled.Reset(snapshotPatience)
	// The peer may refuse at any moment, and is heard only by reading.
	var answer errgroup.Group
	answer.Go(chunks.awaitOutcome)
	if err = chunks.sendAll(write); err == nil || s.Context().Err() != nil {
		return answer.Wait()
	}
	s.close()
	_ = answer.Wait() // only says that the stream was closed
	return err
}

func (w *chunkWriter) awaitOutcome() error {
	for {
		ack := &wire.Ack{}
		if err := w.s.Recv(ack); err != nil || !ack.Proceed {
			return err
		}
		w.stalled.Reset(snapshotPatience)
	}
}

func (w *chunkWriter) sendAll(write wire.SnapshotSource) error {
	s, t := w.s, w.s.t
	begin := func(h *wire.SnapshotHeader) error { return s.Send(t.stamp(&wire.PeerBatch{Header: h})) }
	body := bufio.NewWriterSize(w, t.cfg.Limits.ChunkBytes)
	if err := write(begin, body); err != nil {
		return err
	}
	if err := body.Flush(); err != nil {
		return err
	}
	return s.Send(&wire.PeerBatch{End: true})
}

func acquire(ctx context.Context, tokens chan<- struct{}) error {
	if !offer(ctx, tokens, struct{}{}) {
		return api.AsError(ctx.Err())
	}
	return nil
}

// chunkWriter sends a snapshot's body in paced pieces.
type chunkWriter struct {
	s       *session
	stalled *time.Timer
}

func (w *chunkWriter) Write(data []byte) (written int, err error) {
	for chunk := range slices.Chunk(data, w.s.t.cfg.Limits.ChunkBytes) {
		if err := w.pace(len(chunk)); err != nil {
			return written, api.Errorf(api.Code_UNAVAILABLE, "sending a snapshot: %v", err)
		}
		if err := w.s.Send(&wire.PeerBatch{Chunk: chunk}); err != nil {
			return written, err
		}
		w.stalled.Reset(snapshotPatience)
		written += len(chunk)
	}
	return written, nil
}

func (w *chunkWriter) pace(bytes int) (err error) {
	times := 1
	if w.s.t.busy() {
		times = busySlowdown
	}
	for ; times > 0 && err == nil; times-- {
		err = w.s.t.pace.WaitN(w.s.ctx, bytes)
	}
	return err
}
