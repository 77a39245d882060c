package store

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
	"github.com/tallowmere/waybill/internal/storage/raftlog/shelf"
)

// While a replica's store is away, the range's other stores shelve its entries, since any of them may lead when it returns.
// The leader then sends those in place of a copy (R10).

var (
	probeShelfSent  = probe.New("follower_caught_up_from_the_shelf")
	probeShelfShort = probe.New("shelf_did_not_reach_a_follower")
)

// stuckTime is how long a replica may apply none of the shelved entries before it gets a copy.
const stuckTime = 20 * time.Second

// ShelfGaveWay reports whether the shelf has had no room for entries that an absent store lacks.
func (s *Store) ShelfGaveWay() bool { return s.cfg.Log.ShelfGaveWay() }

// SendCopy sends a stranded follower the entries that it lacks, if the shelf has them, and otherwise the range's rows.
func (h host) SendCopy(ctx context.Context, from raftlog.GroupID, to *wire.Replica, leaderTerm uint64, lack replica.Lack) (uint64, error) {
	r := h.index.get(from.Range)
	if r != nil && lack.Stranded && h.cfg.Log.ShelvedBytes() > 0 {
		index, err := h.sendShelved(ctx, r, to, leaderTerm, lack.Has)
		if !api.HasCode(err, api.Code_NOT_FOUND) {
			return index, err
		}
		probeShelfShort.Hit()
	}
	return h.sendRows(ctx, from, to, leaderTerm, lack)
}

func (h host) sendShelved(ctx context.Context, r *replica.Replica, to *wire.Replica, term, after uint64) (last uint64, err error) {
	d, from := r.Route().Range, r.ID()
	if after == 0 {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "a replica of range %d has yet to say how far it has come", d.Id)
	}
	defer h.retainBehind(ctx, d, from.Serial, after)()
	err = h.cfg.Network.SendSnapshot(ctx, to.Store, func(begin func(*wire.SnapshotHeader) error, body io.Writer) (err error) {
		if r.Route().Term > term {
			return errRangeChanged
		}
		for block := range h.cfg.Log.Shelved(from, after) {
			if last == 0 {
				err = begin(&wire.SnapshotHeader{Range: d, From: from.Serial, To: to.Serial, LeaderTerm: term, Body: wire.SnapshotHeader_ENTRIES})
			}
			last = block.Last()
			if err == nil {
				_, err = body.Write(block)
			}
			if err != nil {
				return err
			}
		}
		if last == 0 {
			return api.Errorf(api.Code_NOT_FOUND, "the shelf lacks the entry after %d of range %d", after, d.Id)
		}
		return nil
	})
	if err == nil {
		probeShelfSent.Hit()
	}
	return last, err
}

// receiveShelved succeeds once the replica's log durably has all the entries. It keeps at most two blocks ahead of those that have applied.
func (s *Store) receiveShelved(ctx context.Context, from wire.StoreID, h *wire.SnapshotHeader, body io.Reader) error {
	r := s.index.get(h.Range.Id)
	if r == nil || r.ID().Serial != h.To {
		return api.Errorf(api.Code_NOT_FOUND, "there is no such replica of range %d", h.Range.Id)
	}
	for given := uint64(0); ; {
		block, err := shelf.ReadBlock(body)
		if errors.Is(err, io.EOF) {
			return s.awaitDurable(ctx, r)
		} else if err != nil {
			return err
		}
		// The entries may fill it further before they get to any deletions.
		if s.cfg.DiskFull(s.cfg.ID) {
			return api.Errorf(api.Code_NOT_FOUND, "the disk has no room for the entries of range %d", h.Range.Id)
		}
		m, err := block.Unpack()
		if err == nil {
			err = s.giveShelved(ctx, r, given, func() (uint64, error) { return r.TakeShelved(from, h, m) })
		}
		if given = block.Last(); err != nil {
			return err
		}
	}
}

// giveShelved runs take on the replica's loop, and then waits until an index has applied.
func (s *Store) giveShelved(ctx context.Context, r *replica.Replica, index uint64, take func() (uint64, error)) (err error) {
	var applied uint64
	taken := make(chan error, 1)
	host{s}.Post(r, func() {
		var err error
		applied, err = take()
		taken <- err
	})
	select {
	case err = <-taken:
	case <-s.stopping.Done():
		return errClosed
	}
	for looks, moved := 1, time.Now(); err == nil && applied < index; looks++ {
		if time.Since(moved) > stuckTime {
			return api.Errorf(api.Code_NOT_FOUND, "the replica of range %d cannot apply entry %d", r.ID().Range, applied+1)
		} else if !awaitApplied.Wait(ctx, looks) {
			return ctx.Err()
		}
		m, busy := s.atRest(r, func() {})
		err = busy
		if m.Progress.GetIndex() > applied {
			applied, moved = m.Progress.Index, time.Now()
		}
	}
	return err
}

// awaitDurable is AwaitLogged that says whether it has waited to the end.
func (s *Store) awaitDurable(ctx context.Context, r *replica.Replica) error {
	s.AwaitLogged(ctx, r.ID().Range)
	if ctx.Err() != nil || s.ctx.Err() != nil || s.index.get(r.ID().Range) != r {
		return errClosed
	}
	return nil
}
