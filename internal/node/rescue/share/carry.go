package share

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/datadir"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// skipped is how many replica serials and range IDs are passed over, since lost replicas may have used some.
const skipped = 1 << 16

// skippedNodes is the same for nodes' numbers. There are few of those, so none is passed over from lastSkippedNode on.
const skippedNodes, lastSkippedNode = 100, 60_000

// Store is one that is open. It does not run, or withholds the replicas that are to change.
type Store struct {
	datadir.Paths
	Disk     vfs.FS
	Identity *wire.Identity
	Engine   *mvcc.Engine
	Log      *raftlog.Log
	// Amend durably replaces the identity.
	Amend func(*wire.Identity) error
	// Odd is set if the store runs.
	Odd *replica.OddKeys
}

// OddKeys returns those in which a majority has agreed against the store's rows.
func (s Store) OddKeys() (*replica.OddKeys, error) {
	if s.Odd != nil {
		return s.Odd, nil
	}
	odd := &replica.OddKeys{}
	return odd, odd.Load(s.Log)
}

// LoadMembers returns the member table or, if its file is lost, the log's roster.
func (s Store) LoadMembers() (*wire.Gossip, error) {
	if saved, err := member.Load(s.Disk, s.Members); err != nil || len(saved.Members) > 0 {
		return saved, err
	}
	return member.Roster(s.Log)
}

// work is a share on its way into its store.
type work struct {
	*Share
	store Store
	now   hlc.Timestamp
}

// CarryOut changes the store, and then removes the share from it. If it is interrupted, the store is left sound.
// Another call then does the rest, and so does a plan from new surveys.
//
// The loss is dated for good, and a machine that has just started may have any time. So clocks must be the lowest of the survivors' (R21).
func (s *Share) CarryOut(ctx context.Context, store Store, clocks hlc.Timestamp) error {
	w := work{Share: s, store: store, now: hlc.Add(max(s.Applied, clocks), hlc.MaxOffset)}
	steps := []func() error{func() error { return statefile.Write(store.Disk, store.Loss, fileVersion, s.Loss) }}
	if !s.Order.Running() { // A running node has seen to these itself.
		steps = append(steps, func() error { return rewind.Beside(store.Disk, store.Loss).Save(s.Order) }, w.rename, w.shutOutLost)
	}
	for _, id := range s.Replay {
		steps = append(steps, func() error { return w.replay(ctx, id) })
	}
	for _, spent := range s.Spent {
		steps = append(steps, func() error { return w.settle(spent) })
	}
	steps = append(steps, w.createEmpty, store.Engine.Flush, func() error { return w.endFindings(ctx) })
	for _, step := range steps {
		if err := errors.Join(step(), ctx.Err()); err != nil {
			return err
		}
	}
	return Remove(store.Disk, store.Paths)
}

// rename comes after the order is saved, which links the new ID to the old one for a plan that has to complete this one.
func (w work) rename() error {
	if w.Cluster == 0 {
		return nil
	}
	identity := w.store.Identity.CloneVT()
	identity.Cluster, identity.Retired, identity.Displaced, identity.Successor = w.Cluster, false, false, 0
	return w.store.Amend(identity)
}

// shutOutLost ends the lost nodes' lives, as a grant of their next ones would. One that comes back after
// all then sets its data aside (R4). This program is at hand on all the others, so it also raises the cluster
// version (U3): only with that are imports checked from the survivors' start on (I8).
func (w work) shutOutLost() error {
	known, err := w.store.LoadMembers()
	if err != nil {
		return err
	}
	putBack := member.LastPutBack(known.Members)
	for _, lost := range w.Lost {
		node := wire.NodeOf(lost)
		switch i := slices.IndexFunc(known.Members, func(m *wire.Member) bool { return wire.NodeOf(m.Store) == node }); {
		case i < 0:
			known.Members = append(known.Members, member.NextLife(lost, nil, putBack))
		default:
			known.Members[i] = member.NextLife(lost, known.Members[i], putBack)
		}
	}
	known.Policy, known.GivenUp = member.WithVersion(known.Policy, w.Version), member.Union(known.GivenUp, w.Order.GivenUp)
	return member.Save(w.store.Disk, w.store.Members, known)
}

// load reports false for a replica that an earlier call has settled, that a replay has merged away, or that is only in a log
// which was not replayed.
func (w work) load(id uint64) (m command.Machine, unsettled bool, err error) {
	m, err = replica.Load(w.store.Engine.Local, id)
	if api.HasCode(err, api.Code_DAMAGED) {
		return m, false, nil
	}
	return m, err == nil && m.State.Range.Generation != w.Generation, err
}

func (w work) replay(ctx context.Context, id uint64) error {
	m, unsettled, err := w.load(id)
	if !unsettled {
		return err
	}
	engine := w.store.Engine
	err = replica.Replay(engine, w.store.Log.Group(w.store.GroupOf(m)), &m, func(c *command.Command) error {
		return replica.WriteStopped(ctx, engine, m, c)
	})
	if err != nil {
		return err
	}
	return replica.CommitLocals(engine, replica.Locals(m))
}

// GroupOf names the log of one of the store's replicas.
func (s Store) GroupOf(m command.Machine) raftlog.GroupID {
	d := m.State.Range
	return raftlog.GroupID{Range: d.Id, Serial: d.ReplicaOn(s.Identity.Store).GetSerial()}
}

// settle makes a replica the only one of its range, cuts new ranges out of it, or removes it.
func (w work) settle(r Spent) error {
	m, unsettled, err := w.load(r.ID)
	if err != nil {
		return err
	} else if !unsettled {
		return w.removeOffcuts(r)
	}
	stored := w.store.GroupOf(m)
	stored.Serial = max(stored.Serial, r.Serial)
	if !r.Kept && len(r.Cuts) == 0 {
		return replica.RemoveStopped(w.store.Engine, stored, m)
	}
	// L9: no ceiling can be asked for, but the lost holder served no read later than now.
	m.Progress.Floor, m.Progress.Released = max(m.Progress.Floor, w.now)+1, true
	m.State.Merge, m.State.FrozenFor = nil, 0
	m.State.LostUntil = m.Progress.Floor // X7: outcomes may be among the writes that it never got.
	m.State.Spared = nil
	w.enlist(&m)
	w.StandbyEnd.End(&m)
	if err := w.fenceUnreconciled(&m); err != nil {
		return err
	}
	batch := w.store.Engine.NewBatch()
	defer batch.Close()
	if r.Kept {
		d := m.State.Range
		d.Replicas = []*wire.Replica{{Store: w.store.Identity.Store, Serial: r.Serial}}
		d.Generation, d.NextSerial = w.Generation, d.NextSerial+skipped
		err = w.put(batch, m)
	} else {
		err = w.cutUp(batch, m, r.Cuts)
		replica.Bury(batch, stored)
	}
	if err == nil {
		err = batch.Commit()
	}
	if err != nil {
		return err
	}
	return w.removeOffcuts(r)
}

// fenceUnreconciled has a range refuse each import of whose last phase it has only a part. The job may have gone on as if
// it had all, so its rows would show beneath later versions. It now counts as lacking them (I8).
func (w work) fenceUnreconciled(m *command.Machine) error {
	for _, imp := range m.State.Imports {
		if imp.Phase != command.Import_CLOSED && !imp.Promised() {
			continue
		}
		whole, err := holder.Reconciled(w.store.Engine, m.State, imp)
		if err != nil {
			return err
		}
		if !whole {
			m.State = m.State.WithImport(imp.Id, func(imp *command.Import) { imp.Enter(command.Import_FENCED, m.Progress.Floor) })
		}
	}
	return nil
}

// cutUp makes new ranges of some of a replica's keys.
func (w work) cutUp(batch *mvcc.Batch, m command.Machine, cuts []Piece) error {
	whole := m.State.Range.Span()
	m.State.Born = max(m.State.Born, m.Progress.Born)
	for _, c := range cuts {
		state := m.State.CloneVT()
		if !bytes.Equal(c.Span.Start, whole.Start) {
			_, state = state.Split(c.Span.Start, 0, false)
		}
		if !bytes.Equal(c.Span.End, whole.End) {
			state, _ = state.Split(c.Span.End, 0, false)
		}
		state.Range = w.descriptor(c, state.Range.Pinned)
		// A part that writes past the cut could never be resolved. A holder takes one that has read past it for another range's.
		err := w.store.Engine.Records(command.PartKind, c.Span, func(key, id, value []byte) error {
			part := &command.Part{}
			err := part.UnmarshalVT(value)
			if slices.ContainsFunc(part.Writes, func(w *command.Version) bool { return !c.Span.Contains(w.Key) }) {
				batch.DeleteRecord(command.PartKind, key, id)
			} else {
				batch.SetRecord(command.PartKind, key, id, command.Encode(part.Clip(c.Span)))
			}
			return err
		})
		if err := errors.Join(err, w.put(batch, command.NewMachine(state, m.Progress.Floor))); err != nil {
			return err
		}
	}
	return nil
}

// removeOffcuts deletes the keys that no cut of a replica has.
func (w work) removeOffcuts(r Spent) (err error) {
	var kept span.Set
	for _, c := range r.Cuts {
		kept = append(kept, c.Span)
	}
	for _, rest := range kept.Gaps(r.Span) {
		if err == nil && len(kept) > 0 {
			err = w.store.Engine.Remove(rest)
		}
	}
	return err
}

func (w work) descriptor(p Piece, pinned bool) *wire.Descriptor {
	return &wire.Descriptor{
		Id: p.ID, Start: p.Span.Start, End: p.Span.End, Generation: w.Generation, Pinned: pinned,
		Replicas: []*wire.Replica{{Store: w.store.Identity.Store, Serial: 1}}, NextSerial: 2,
	}
}

func (w work) createEmpty() error {
	for _, p := range w.Empty {
		m := command.NewMachine(&command.State{Oldest: w.now, LostUntil: w.now, Range: w.descriptor(p, true)}, w.now)
		w.enlist(&m)
		w.StandbyEnd.End(&m)
		w.outdateIndexes(&m)
		if err := w.store.Engine.Remove(p.Span, replica.Locals(m)...); err != nil {
			return err
		}
	}
	return nil
}

// endFindings lets the changed ranges serve. Their odd rows are gone by now, unless the operator has chosen to keep them (R12).
func (w work) endFindings(ctx context.Context) error {
	odd, err := w.store.OddKeys()
	if err != nil || len(odd.All()) == 0 {
		return err
	}
	changed := slices.Clone(w.Empty)
	for _, r := range w.Spent {
		if changed = append(changed, r.Cuts...); r.Kept {
			changed = append(changed, r.Piece)
		}
	}
	for _, p := range changed {
		odd.Clear(p.Span)
	}
	select {
	case <-odd.Synced():
	case <-ctx.Done():
	}
	return ctx.Err()
}

// put stores a range's new state. If it holds the counters of IDs, they pass any that it missed.
func (w work) put(batch *mvcc.Batch, m command.Machine) error {
	for key, raise := range map[string]func(uint64) uint64{
		string(keys.RangeCounter): func(n uint64) uint64 { return n + skipped },
		string(keys.NodeCounter): func(n uint64) uint64 {
			n = max(n, uint64(w.LastNode))
			return max(n, min(n+skippedNodes, lastSkippedNode))
		},
	} {
		if !m.State.Range.Span().Contains([]byte(key)) {
			continue
		}
		row, err := w.store.Engine.Get([]byte(key), m.Progress.Floor, nil)
		if err != nil {
			return err
		}
		n, _ := strconv.ParseUint(string(row.Value), 10, 64) // An absent counter is at zero.
		batch.Put([]byte(key), m.Progress.Floor, strconv.AppendUint(nil, raise(n), 10))
		m.Progress.Written = m.Progress.Floor
	}
	w.outdateIndexes(&m)
	for _, local := range replica.Locals(m) {
		batch.SetLocal(local)
	}
	return nil
}

// outdateIndexes has a range wait for the end of each index over its rows, even one whose mark it has missed.
func (w work) outdateIndexes(m *command.Machine) {
	for _, index := range w.Indexes {
		if index.Rows().Overlaps(m.State.Range.Span()) {
			m.State = m.State.WithIndex(index, func(x *command.IndexState) { x.Marked, x.WentBack = cmp.Or(x.Marked, w.now), true })
		}
	}
}
