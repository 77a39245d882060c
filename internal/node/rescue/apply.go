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
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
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
	if err := p.saveLoss(disk, store.Loss); err != nil {
		return err
	}
	if err := rewind.Beside(disk, store.Loss).Save(p.order()); err != nil {
		return err
	}
	if err := s.shutOutLost(disk); err != nil {
		return err
	}
	for _, step := range []func(context.Context, *Replica) error{s.replay, s.settle} {
		for _, r := range p.surveys[own.Store].Replicas {
			if err := errors.Join(ctx.Err(), step(ctx, r)); err != nil {
				return err
			}
		}
	}
	return s.createEmpty()
}

// Upgrades reports whether the plan shuts an older program out.
func (p *Plan) Upgrades() bool {
	return slices.ContainsFunc(p.stores(), func(store wire.StoreID) bool { return p.surveys[store].ClusterVersion < protocol.Newest })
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
// all then sets its data aside (R4). This program is at hand on all the others, so it also raises the cluster
// version (U3): only with that are imports checked from the survivors' start on (I8).
func (s share) shutOutLost(disk vfs.FS) error {
	known, err := s.store.LoadMembers(disk)
	if err != nil {
		return err
	}
	putBack := member.LastPutBack(known.Members)
	for _, node := range s.lost {
		next := wire.NewStoreID(node, wire.LifeOf(s.latest[node])+1)
		if i := slices.IndexFunc(known.Members, func(m *wire.Member) bool { return wire.NodeOf(m.Store) == node }); i >= 0 {
			known.Members[i] = &wire.Member{Store: next, Address: known.Members[i].Address, Zone: known.Members[i].Zone, LostKnowing: putBack}
		} else {
			known.Members = append(known.Members, &wire.Member{Store: next, LostKnowing: putBack})
		}
	}
	known.Policy = member.WithVersion(known.Policy, protocol.Newest)
	return member.Save(disk, s.store.Members, known)
}

// replay applies a replica's whole log, if a change goes on from it or from one that has the same root. A survey has a
// range before those that split from it.
func (s share) replay(ctx context.Context, r *Replica) error {
	if !slices.ContainsFunc(s.Changes, func(c Change) bool { return c.Store == r.Store && c.From != nil && s.rootOf(c.From) == s.rootOf(r) }) {
		return nil
	}
	engine := s.store.Engine
	m, err := replica.Load(engine.Local, r.Range().Id)
	if api.HasCode(err, api.Code_DAMAGED) {
		return nil // Another replay has merged it away.
	} else if err != nil {
		return err
	}
	err = replica.Replay(s.store.Engine, s.store.Log.Group(groupOf(s.store, m)), &m, func(c *command.Command) error {
		return replica.WriteStopped(ctx, engine, m, c)
	})
	if err != nil {
		return err
	}
	return replica.CommitLocals(engine, replica.Locals(m))
}

// settle makes a spent replica the only one of its range, cuts new ranges out of it, or removes it.
func (s share) settle(_ context.Context, r *Replica) error {
	if !slices.Contains(s.spent, r) {
		return nil
	}
	changes := slices.DeleteFunc(slices.Clone(s.Changes), func(c Change) bool { return c.From != r })
	m, err := replica.Load(s.store.Engine.Local, r.Range().Id)
	switch {
	case len(changes) == 0 && api.HasCode(err, api.Code_DAMAGED):
		return nil // It was merged away, or is only in a log that was not replayed.
	case err != nil:
		return err
	case len(changes) == 0:
		return replica.RemoveStopped(s.store.Engine, s.storedGroup(r, m), m)
	}
	// L9: no ceiling can be asked for, but the lost holder served no read later than now.
	m.Progress.Floor, m.Progress.Released = max(m.Progress.Floor, s.now)+1, true
	m.State.Merge, m.State.FrozenFor = nil, 0
	m.State.LostUntil = m.Progress.Floor // X7: outcomes may be among the writes that it never got.
	s.endStandby(&m)
	batch := s.store.Engine.NewBatch()
	defer batch.Close()
	if changes[0].cut {
		return s.cutUp(batch, r, m, changes)
	}
	d := m.State.Range
	d.Replicas = []*wire.Replica{{Store: r.Store, Serial: changes[0].serial()}}
	d.Generation, d.NextSerial = s.generation, d.NextSerial+skipped
	if err := s.put(batch, m); err != nil {
		return err
	}
	return batch.Commit()
}

// storedGroup names a replica, whose log may have ended with its own removal.
func (s share) storedGroup(r *Replica, m command.Machine) raftlog.GroupID {
	id := groupOf(s.store, m)
	id.Serial = max(id.Serial, Change{Store: r.Store, From: r}.serial())
	return id
}

// cutUp replaces a replica with new ranges of some of its keys, and then deletes the other keys.
func (s share) cutUp(batch *mvcc.Batch, r *Replica, m command.Machine, changes []Change) error {
	engine, whole := s.store.Engine, m.State.Range.Span()
	m.State.Born = max(m.State.Born, m.Progress.Born)
	var kept span.Set
	for _, c := range changes {
		state := m.State.CloneVT()
		if !bytes.Equal(c.Span.Start, whole.Start) {
			_, state = state.Split(c.Span.Start, 0, false)
		}
		if !bytes.Equal(c.Span.End, whole.End) {
			state, _ = state.Split(c.Span.End, 0, false)
		}
		state.Range, kept = s.descriptor(c, state.Range.Pinned), append(kept, c.Span)
		// A part that writes past the cut could never be resolved. A holder takes one that has read past it for another range's.
		err := engine.Records(command.PartKind, c.Span, func(key, id, value []byte) error {
			part := &command.Part{}
			err := part.UnmarshalVT(value)
			if slices.ContainsFunc(part.Writes, func(w *command.Version) bool { return !c.Span.Contains(w.Key) }) {
				batch.DeleteRecord(command.PartKind, key, id)
			} else {
				batch.SetRecord(command.PartKind, key, id, command.Encode(part.Clip(c.Span)))
			}
			return err
		})
		if err := errors.Join(err, s.put(batch, command.NewMachine(state, m.Progress.Floor))); err != nil {
			return err
		}
	}
	replica.Bury(batch, s.storedGroup(r, m))
	err := batch.Commit()
	for _, rest := range kept.Gaps(whole) {
		if err == nil {
			err = engine.Remove(rest)
		}
	}
	return err
}

func (s share) descriptor(c Change, pinned bool) *wire.Descriptor {
	return &wire.Descriptor{
		Id: c.ID, Start: c.Span.Start, End: c.Span.End, Generation: s.generation, Pinned: pinned,
		Replicas: []*wire.Replica{{Store: c.Store, Serial: 1}}, NextSerial: 2,
	}
}

func (s share) createEmpty() error {
	for _, c := range s.Changes {
		if c.From == nil && c.Store == s.store.Identity.Store {
			m := command.NewMachine(&command.State{Oldest: s.now, LostUntil: s.now, Range: s.descriptor(c, true)}, s.now)
			s.endStandby(&m)
			if err := s.store.Engine.Remove(c.Span, replica.Locals(m)...); err != nil {
				return err
			}
		}
	}
	return nil
}

// put stores a range's new state. If it holds the counters of IDs, they pass any that it missed.
func (s share) put(batch *mvcc.Batch, m command.Machine) error {
	lastNode := uint64(slices.Max(slices.Collect(maps.Keys(s.latest))))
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
	return nil
}
