package transport

import (
	"bufio"
	"context"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/rpc"
)

const (
	// snapshotPatience bounds the wait for a peer to take a chunk, or to apply the whole.
	snapshotPatience = 30 * time.Second
	// busySlowdown is how many times slower snapshots go while clients' requests wait.
	busySlowdown = 4
)

// SendSnapshot streams what write produces, and returns once the peer has applied it. It waits its
// turn while too many others are under way.
func (t *Transport) SendSnapshot(ctx context.Context, to wire.StoreID, h *wire.SnapshotHeader, write func(io.Writer) error) error {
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

	// The peer may refuse at any moment, and is heard only by reading.
	var answer errgroup.Group
	answer.Go(s.awaitAck)
	chunks := &chunkWriter{s: s, stalled: time.AfterFunc(snapshotPatience, func() { s.cancel(errSilent) })}
	defer chunks.stalled.Stop()
	if err = chunks.sendAll(h, write); err == nil || s.Context().Err() != nil {
		return answer.Wait()
	}
	s.close()
	_ = answer.Wait() // only says that the stream was closed
	return err
}

func (w *chunkWriter) sendAll(h *wire.SnapshotHeader, write func(io.Writer) error) error {
	s, t := w.s, w.s.t
	if err := s.Send(t.stamp(&wire.PeerBatch{Header: h})); err != nil {
		return err
	}
	body := bufio.NewWriterSize(w, t.cfg.Limits.ChunkBytes)
	if err := write(body); err != nil {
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

// receiveSnapshot hands a peer's snapshot to the store.
func (t *Transport) receiveSnapshot(stream *rpc.Stream) error {
	from, err := t.accept(stream)
	if err != nil {
		return err
	}
	first := &wire.PeerBatch{}
	if err := stream.Recv(first); err != nil {
		return err
	}
	if first.Header.GetRange() == nil {
		return api.Errorf(api.Code_INVALID, "a snapshot must start with a header that names its range")
	}
	if !from.admit(first) {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d's disk has not been checked since it started", wire.NodeOf(from.id))
	}
	if err := acquire(stream.Context(), t.receiving); err != nil {
		return err
	}
	defer func() { <-t.receiving }()
	body := &chunkReader{stream: stream}
	if err := t.store.ReceiveSnapshot(stream.Context(), from.id, first.Header, body); err != nil {
		return err
	}
	// The store may have had no use for the rest, but the sender expects to reach its end.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return stream.Send(&wire.Ack{})
}

// chunkReader reads a snapshot's body. It gives io.EOF only at the end that the sender marked.
type chunkReader struct {
	stream *rpc.Stream
	rest   []byte
	ended  bool
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.ended {
			return 0, io.EOF
		}
		b := &wire.PeerBatch{}
		if err := r.stream.Recv(b); err != nil {
			return 0, err
		}
		r.rest, r.ended = b.Chunk, b.End
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
