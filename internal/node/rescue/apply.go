package rescue

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// skipped is how many replica serials and range IDs are passed over, since lost replicas may have used some.
const skipped = 1 << 16

// Apply carries out the share of the plan that falls to the store in a stopped node's directory. If it is
// interrupted, the store is left sound, and new surveys give a plan for the rest.
func (p *Plan) Apply(ctx context.Context, disk vfs.FS, dir string) (err error) {
	store, err := server.OpenStopped(disk, dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	own, err := take(disk, store)
	if err != nil {
		return err
	}
	if !same(own, p.surveys[own.Store]) {
		return refuse("node %d's store is not as its survey has it: stop all surviving nodes, and survey each again", wire.NodeOf(own.Store))
	}
	if err := p.CheckStopped(ctx); err != nil {
		return err
	}
	s := share{Plan: p, store: store, now: hlc.Timestamp(time.Now().Add(hlc.MaxOffset).UnixNano())}
	if err := s.shutOutLost(disk); err != nil {
		return err
	}
	for _, step := range []func(context.Context, Change) error{s.replay, s.takeOver} {
		for _, change := range p.Changes {
			if err := errors.Join(ctx.Err(), step(ctx, change)); err != nil {
				return err
			}
		}
	}
	return nil
}

func same(a, b *Survey) bool {
	first, _ := json.Marshal(a) // A survey always has a JSON form.
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}

// share is one store's part in a plan.
type share struct {
	*Plan
	store *server.Stopped
	now   hlc.Timestamp
}

// shutOutLost ends the lost nodes' lives, as a grant of their next ones would. One that comes back after
// all then sets its data aside (R4).
func (s share) shutOutLost(disk vfs.FS) error {
	known, err := member.Load(disk, s.store.Members)
	if err != nil {
		return err
	}
	for _, node := range s.lost {
		next := wire.NewStoreID(node, wire.LifeOf(s.latest[node])+1)
		if i := slices.IndexFunc(known.Members, func(m *wire.Member) bool { return wire.NodeOf(m.Store) == node }); i >= 0 {
			known.Members[i] = &wire.Member{Store: next, Address: known.Members[i].Address, Zone: known.Members[i].Zone}
		} else {
			known.Members = append(known.Members, &wire.Member{Store: next})
		}
	}
	return member.Save(disk, s.store.Members, known)
}

func (s share) replay(ctx context.Context, change Change) error {
	if change.From == nil || change.Store != s.store.Identity.Store {
		return nil
	}
	return s.replayRange(ctx, change.From)
}

// replayRange applies a replica's whole log, after that of the range that it splits from.
func (s share) replayRange(ctx context.Context, r *Replica) error {
	if r.Parent != 0 {
		if err := s.replayRange(ctx, s.best[r.Parent]); err != nil {
			return err
		}
	}
	engine := s.store.Engine
	m, err := replica.Load(engine.Local, r.Range().Id)
	if err != nil {
		return err
	}
	err = replica.Replay(s.store.Log.Group(groupOf(s.store, m)), &m, func(c *command.Command) error {
		return replica.WriteStopped(ctx, engine, m, c)
	})
	if err != nil {
		return err
	}
	return replica.CommitLocals(engine, replica.Locals(m))
}

func (s share) takeOver(_ context.Context, change Change) error {
	self, engine := s.store.Identity.Store, s.store.Engine
	if change.From == nil {
		if change.Store != self {
			return nil
		}
		return replica.CommitLocals(engine, replica.Locals(command.NewMachine(&command.State{Oldest: s.now, KnownFrom: s.now, Range: &wire.Descriptor{
			Id: change.ID, Start: change.Span.Start, End: change.Span.End, Generation: s.generation, Pinned: true,
			Replicas: []*wire.Replica{{Store: self, Serial: 1}}, NextSerial: 2,
		}}, s.now)))
	}
	m, err := replica.Load(engine.Local, change.ID)
	switch {
	case change.Store != self && api.HasCode(err, api.Code_DAMAGED):
		return nil // The range has no replica here.
	case err != nil:
		return err
	case change.Store != self:
		return replica.RemoveStopped(engine, groupOf(s.store, m), m)
	}
	// L9: no ceiling can be asked for, but the lost holder served no read later than now.
	m.Progress.Floor, m.Progress.Released = max(m.Progress.Floor, s.now)+1, true
	m.State.Merge, m.State.FrozenFor = nil, 0
	m.State.KnownFrom = m.Progress.Floor // X7: outcomes may be among the writes that it never got.
	d := m.State.Range
	d.Replicas = []*wire.Replica{{Store: self, Serial: change.serial()}}
	d.Generation, d.NextSerial = s.generation, d.NextSerial+skipped
	return s.commit(m)
}

// commit stores a range's new state. If it holds the counters of IDs, they pass any that it missed.
func (s share) commit(m command.Machine) error {
	lastNode := uint64(slices.Max(slices.Collect(maps.Keys(s.latest))))
	batch := s.store.Engine.NewBatch()
	defer batch.Close()
	for key, raise := range map[string]func(uint64) uint64{
		string(keys.RangeCounter): func(n uint64) uint64 { return n + skipped },
		string(keys.NodeCounter):  func(n uint64) uint64 { return max(n, lastNode) },
	} {
		if !m.State.Range.Span().Contains([]byte(key)) {
			continue
		}
		row, err := s.store.Engine.Get([]byte(key), m.Progress.Floor, nil)
		if err != nil {
			return err
		}
		n, _ := strconv.ParseUint(string(row.Value), 10, 64) // An absent counter is at zero.
		batch.Put([]byte(key), m.Progress.Floor, strconv.AppendUint(nil, raise(n), 10))
		m.Progress.Written = m.Progress.Floor
	}
	for _, local := range replica.Locals(m) {
		batch.SetLocal(local)
	}
	return batch.Commit()
}
