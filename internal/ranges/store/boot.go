package store

import (
	"bytes"
	"cmp"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// format versions the replicas' states, commands and records.
var format = mvcc.Local{Name: []byte("replica-format"), Value: []byte{2}}

// Bootstrap writes a new cluster's ranges, each with its only replica on this store. The cluster
// covers no time before now. It begins at this program's newest version, so no earlier program reads these states.
func Bootstrap(e *mvcc.Engine, id wire.StoreID, now hlc.Timestamp) error {
	locals := []mvcc.Local{format}
	for i, s := range []span.Span{keys.Vacant, keys.Systems, keys.Txns, keys.Users} {
		state := &command.State{Oldest: now, Founded: now, Range: &wire.Descriptor{
			Id: uint64(i + 1), Start: s.Start, End: s.End, Generation: 1, Pinned: true,
			Replicas: []*wire.Replica{{Store: id, Serial: 1}}, NextSerial: 2,
		}}
		locals = append(locals, replica.Locals(command.NewMachine(state, now))...)
	}
	return writeDurably(e, locals...)
}

func writeDurably(e *mvcc.Engine, locals ...mvcc.Local) error {
	if err := replica.CommitLocals(e, locals); err != nil {
		return err
	}
	return e.Flush()
}

// CheckFormat refuses an engine whose replicas are in another format, and marks a new one.
func CheckFormat(e *mvcc.Engine) error {
	stored, err := e.Local(format.Name)
	switch {
	case err != nil:
		return err
	case stored == nil:
		return writeDurably(e, format)
	case !bytes.Equal(stored, format.Value):
		return api.Errorf(api.Code_REFUSED, "the store's replicas are in format %d, and this version of Waybill reads only %d", stored, format.Value)
	}
	return nil
}

func (s *Store) load() error {
	if err := cmp.Or(s.dropped.check(s.cfg.Log, s.cfg.Engine), s.horizon.load(s.cfg.Engine), s.env.OddKeys.Load(s.cfg.Log)); err != nil {
		return err
	}
	if err := replica.DropSparePieces(s.cfg.Engine); err != nil {
		return err
	}
	ids, err := replica.Stored(s.cfg.Engine)
	if err != nil {
		return err
	}
	for _, id := range ids {
		r, err := s.openReplica(id)
		if err != nil {
			return err
		}
		r.Inherit()
		s.start(r)
	}
	s.index.want()
	// A group with no replica stays unless it has a tombstone: a split that the engine lost will be applied
	// again, and its new range's votes and entries must be there for it.
	for _, id := range s.cfg.Log.Groups() {
		removed, err := replica.HasTombstone(s.cfg.Engine, id)
		if err != nil {
			return err
		}
		if removed {
			s.dropLog(id)
		}
	}
	return nil
}

func (s *Store) openReplica(id uint64) (*replica.Replica, error) {
	m, err := replica.Load(s.cfg.Engine.Local, id)
	if err != nil {
		return nil, err
	}
	return replica.Open(&s.env, m)
}

func (s *Store) loadReplica(id uint64) error {
	r, err := s.openReplica(id)
	if err == nil {
		s.start(r)
	}
	return err
}

// start puts a new replica to work, with the messages that came too early for it.
func (s *Store) start(r *replica.Replica) {
	s.index.put(r)
	s.loopOf(r).post(append(s.early.take(r, s.cfg.Liveness), event{replica: r})...)
}
