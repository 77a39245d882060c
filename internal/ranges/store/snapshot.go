package store

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

var (
	copyCreated  = probe.New("snapshot_created_replica")
	copyDeclined = probe.New("snapshot_was_not_needed")
	copyBlocked  = probe.New("snapshot_met_overlapping_replica")
)

// packedBytes is how much of a copy is compressed at once.
const packedBytes = 64 << 10

// unreadablePause keeps a range served most of the time, should none of its replicas be able to make a copy.
const unreadablePause = 5 * time.Second

// sendRows reads the range's state from the same pinned view as its rows, so the two agree whatever
// happens to the replica meanwhile (R3). It pins nothing until the network gives it a turn.
func (h host) sendRows(ctx context.Context, own raftlog.GroupID, to *wire.Replica, leaderTerm uint64, lack replica.Lack) (index uint64, err error) {
	rangeID, from, release := own.Range, own.Serial, func() {}
	defer func() { release() }()
	var unreadable atomic.Bool
	var needlessFrom uint64
	err = h.cfg.Network.SendSnapshot(ctx, to.Store, func(begin func(*wire.SnapshotHeader) error, body io.Writer) (err error) {
		defer func() { unreadable.Store(h.cfg.Engine.MetDamage(err)) }()
		view, err := h.cfg.Engine.Pin()
		if err != nil {
			return err
		}
		defer view.Close()
		m, err := replica.Load(view.Local, rangeID)
		if err != nil {
			return err
		}
		if h.env.OddKeys.Overlaps(m.State.Range.Span()) {
			return api.Errorf(api.Code_REFUSED, "the replica of range %d here differs from the others, so it sends no copy", rangeID)
		}
		index = m.Progress.Index
		release = h.retainBehind(ctx, m.State.Range, from, index)
		bytes, err := h.cfg.Engine.Size(m.State.Range.Span())
		if err != nil {
			return err
		}
		header := &wire.SnapshotHeader{
			Range: m.State.Range, From: from, To: to.Serial, LeaderTerm: leaderTerm, Bytes: bytes,
			State: command.Encode(m.State), Progress: command.Encode(m.Progress), Horizon: h.horizon.at.Load(),
		}
		needlessFrom = h.needlessFrom(own, lack)
		header.Body, header.NeedlessFrom = wire.SnapshotHeader_PACKED_ROWS, needlessFrom
		if err := begin(header); err != nil {
			return err
		}
		return writeRows(body, view, header, h.cfg.Has != nil && h.cfg.Has(protocol.CopiesInBlocks))
	})
	if api.HasCode(err, api.Code_ALREADY_EXISTS) {
		return needlessFrom, nil // Raft asks for copies until it is told how far the follower has come.
	} else if err != nil {
		h.cfg.Logger.Debug("snapshot not taken", "range", rangeID, "node", wire.NodeOf(to.Store), "error", err)
	}
	// Only the leader sends copies, and it hands its lease to no node that has a fault too, wherever that is.
	if r := h.index.get(rangeID); r != nil && unreadable.Load() && pace.Sleep(ctx, unreadablePause) {
		h.Post(r, r.Yield)
	}
	return index, err
}

// needlessFrom returns how far a follower must have come to do without a copy. While this one waited for its turn, another
// leader's may have arrived, or the follower have applied the split that creates it.
func (h host) needlessFrom(own raftlog.GroupID, lack replica.Lack) uint64 {
	switch {
	case !lack.Stranded:
		return 1
	case h.cfg.Log.Spoiled() != nil:
		return 0
	}
	return h.cfg.Log.Group(own).Base().Index
}

func writeRows(body io.Writer, view *mvcc.View, h *wire.SnapshotHeader, inBlocks bool) error {
	write := view.WriteSnapshot
	if inBlocks {
		write = view.WriteSnapshotInBlocks
	}
	if h.Body == wire.SnapshotHeader_ROWS {
		return write(body, h.Range.Span())
	}
	packed := s2.NewWriter(body, s2.WriterConcurrency(1), s2.WriterBlockSize(packedBytes))
	return cmp.Or(write(packed, h.Range.Span()), packed.Close())
}

// ReceiveSnapshot creates or replaces a replica from a copy of its range. It succeeds once the replica
// is durably at least as far as the copy.
func (s *Store) ReceiveSnapshot(ctx context.Context, from wire.StoreID, h *wire.SnapshotHeader, body io.Reader) error {
	if !s.enter() {
		return errClosed
	}
	defer s.leave()
	switch h.Body {
	case wire.SnapshotHeader_ENTRIES:
		return s.receiveShelved(ctx, from, h, body)
	case wire.SnapshotHeader_PACKED_ROWS:
		body = s2.NewReader(body, s2.ReaderMaxBlockSize(packedBytes))
	case wire.SnapshotHeader_ROWS:
	}
	m, err := replica.Decode(h.State, h.Progress)
	if err != nil {
		return err
	}
	id := raftlog.GroupID{Range: m.State.Range.Id, Serial: h.To}
	if m.State.Range.ReplicaOn(s.cfg.ID).GetSerial() != h.To || h.To == 0 {
		return api.Errorf(api.Code_REFUSED, "the copy of range %d does not list this replica", id.Range)
	}
	own := s.index.get(id.Range)
	if own != nil && (own.ID() != id || h.LeaderTerm == 0) {
		own = nil
	}
	if own != nil && h.NeedlessFrom != 0 && !own.AwaitsCopy() {
		if has, err := s.atRest(own, func() {}); err == nil && has.Progress.Index >= h.NeedlessFrom {
			copyDeclined.Hit()
			return api.Errorf(api.Code_ALREADY_EXISTS, "the replica of range %d needs no copy", id.Range)
		}
	}
	release, obstacles := s.index.reserve(m.State.Range, own)
	if release == nil {
		for _, obstacle := range obstacles {
			copyBlocked.Hit()
			s.loopOf(obstacle).post(event{replica: obstacle, run: func() { obstacle.Obstructs(m.State.Range) }})
		}
		return api.Errorf(api.Code_REFUSED, "another replica here still holds keys of range %d", id.Range)
	}
	defer func() {
		if s.stopping.Err() == nil { // Otherwise the copy may still be going in.
			release()
		}
	}()
	if err := s.horizon.raise(s.cfg.Engine, h.Horizon); err != nil {
		return err
	}
	if own != nil {
		return s.replace(own, m, body)
	}
	return s.create(ctx, id, m, body)
}

var errClosed = api.Errorf(api.Code_UNAVAILABLE, "the store is closing")

func (s *Store) replace(r *replica.Replica, m command.Machine, body io.Reader) error {
	staged, err := s.cfg.Engine.Stage(body, m.State.Range.Span())
	if err != nil {
		return err
	}
	back := r.Unsound()
	if back {
		release := s.holdLog()
		if release == nil {
			staged.Discard()
			return errClosed
		}
		defer func() {
			if s.stopping.Err() == nil {
				release()
			}
		}()
	}
	// Either outcome may rest on log writes that are not durable yet.
	installed := make(chan error, 1)
	s.loopOf(r).post(event{replica: r, run: func() {
		r.Install(staged, m, back, func(err error) { s.cfg.Log.Append(nil, func() { installed <- err }) })
	}})
	select {
	case err = <-installed:
		staged.Discard()
		return err
	case <-s.stopping.Done():
		// The files may be in use. The engine removes them when it next opens.
		return errClosed
	}
}

func (s *Store) create(ctx context.Context, id raftlog.GroupID, m command.Machine, body io.Reader) error {
	d := m.State.Range
	if removed, err := replica.HasTombstone(s.cfg.Engine, id); err != nil {
		return err
	} else if removed {
		return api.Errorf(api.Code_REFUSED, "this replica of range %d was removed", d.Id)
	}
	staged, err := s.cfg.Engine.Stage(body, d.Span())
	if err != nil {
		return err
	}
	defer staged.Discard()
	if err := ctx.Err(); err != nil {
		return err
	}
	if err = staged.Apply(d.Span(), replica.Locals(m)...); err == nil {
		copyCreated.Hit()
		s.env.OddKeys.Clear(d.Span())
		err = s.loadReplica(d.Id)
	}
	if err != nil {
		s.fatal(err)
	}
	return err
}
