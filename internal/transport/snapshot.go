package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// snapshotPatience bounds the wait for a peer to take a chunk, or to apply the whole.
const snapshotPatience = 30 * time.Second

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
	s, err := t.connect(ctx, to, wire.PeerClient.Snapshot)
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
	if err := s.send(t.stamp(&wire.PeerBatch{Header: h})); err != nil {
		return err
	}
	body := bufio.NewWriterSize(chunks, t.cfg.Limits.ChunkBytes)
	if err := write(body); err != nil {
		return err
	}
	if err := body.Flush(); err != nil {
		return err
	}
	if err := s.send(&wire.PeerBatch{End: true}); err != nil {
		return err
	}
	return s.awaitAck()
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
		if err := w.s.t.pace.WaitN(w.s.ctx, len(chunk)); err != nil {
			return written, api.Errorf(api.Code_UNAVAILABLE, "sending a snapshot: %v", err)
		}
		if err := w.s.send(&wire.PeerBatch{Chunk: chunk}); err != nil {
			return written, err
		}
		w.stalled.Reset(snapshotPatience)
		written += len(chunk)
	}
	return written, nil
}

// Snapshot hands a peer's snapshot to the store.
func (r receiver) Snapshot(stream inbound) error {
	from, err := r.accept(stream)
	if err != nil {
		return err
	}
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	if first.Header.GetRange() == nil {
		return api.Errorf(api.Code_INVALID, "a snapshot must start with a header that names its range")
	}
	if !from.admit(first) {
		return api.Errorf(api.Code_UNAVAILABLE, "node %d's disk has not been checked since it started", wire.NodeOf(from.id))
	}
	if err := acquire(stream.Context(), r.t.receiving); err != nil {
		return err
	}
	defer func() { <-r.t.receiving }()
	body := &chunkReader{stream: stream}
	if err := r.t.store.ReceiveSnapshot(stream.Context(), from.id, first.Header, body); err != nil {
		return err
	}
	// The store may have had no use for the rest, but the sender listens only after its end.
	if _, err := io.Copy(io.Discard, body); err != nil {
		return err
	}
	return stream.Send(&wire.Ack{})
}

// chunkReader reads a snapshot's body. It gives io.EOF only at the end that the sender marked.
type chunkReader struct {
	stream inbound
	rest   []byte
	ended  bool
}

func (r *chunkReader) Read(p []byte) (int, error) {
	for len(r.rest) == 0 {
		if r.ended {
			return 0, io.EOF
		}
		b, err := r.stream.Recv()
		if errors.Is(err, io.EOF) {
			return 0, io.ErrUnexpectedEOF
		} else if err != nil {
			return 0, err
		}
		r.rest, r.ended = b.Chunk, b.End
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}
