package rescue

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

const surveyVersion = 4

// Survey is what one store holds. Its JSON travels between machines.
type Survey struct {
	Version int
	Cluster uint64 `json:",string"`
	Store   wire.StoreID
	// Taken is what its machine's clock showed.
	Taken hlc.Timestamp `json:",string"`
	// Retired says that its node would not run it again.
	Retired bool `json:",omitempty"`
	// ClusterVersion is the highest that it has heard of.
	ClusterVersion uint32
	// OlderUntil, unless zero, is a time until which its cluster may have run a release that stored no receipts.
	OlderUntil hlc.Timestamp `json:",string"`
	// Members are all the stores that it knows of, and Removed those of decommissioned nodes. Recoveries have given up those in GivenUp.
	Members, Removed, GivenUp []wire.StoreID
	// Unborn are the Members whose nodes have not run in that life, as after a recovery.
	Unborn []wire.StoreID `json:",omitempty"`
	// Views are the last that it has heard from the members.
	Views map[wire.StoreID]View `json:",omitempty"`
	// LeftTables, unless zero, is the serial of the last replica of the cluster's own tables that was removed from it.
	LeftTables uint32 `json:",omitempty"`
	// Addresses are where it last knew the members to be, by number.
	Addresses map[uint32]string
	Replicas  []*Replica
	// Parts are those that write users' keys, and that the replicas' logs leave unresolved.
	Parts []Part
	// Commits has the timestamps of the imports that its replicas know to have committed.
	Commits map[uint64]hlc.Timestamp
	// Loss is that of the last plan that the store has carried out, in whole or in part.
	Loss Loss `json:",omitzero"`
	// Order is what that plan left for the running nodes to do.
	Order *rewind.Order `json:",omitempty"`
	// Standby comes from the newest policy that it has heard.
	Standby share.Standby `json:",omitzero"`
	// Running is set if the store was.
	Running *Running `json:",omitempty"`

	parts map[string]Part
	odd   span.Set
}

// View is what a member's lease went by, as of a version of its record.
type View struct {
	Version                    uint64 `json:",string"`
	CountsMembers, HighestNode uint32
}

// sameStore reports whether two surveys differ only in their time.
func (s Survey) sameStore(other *Survey) bool {
	if other != nil {
		s.Taken = other.Taken
	}
	return bytes.Equal(encode(&s), encode(other))
}

// Part is one range's share of a transaction that another range decides.
type Part struct {
	Anchor []byte
	Vote   hlc.Timestamp `json:",string"`
	Writes [][]byte
}

// Replica is one replica as it would be after applying its whole log.
type Replica struct {
	Store wire.StoreID
	// Parent, if not zero, is the range in whose log lies the split that makes this one.
	Parent uint64
	// Descriptors are the applied one and each later one in the log.
	Descriptors []*wire.Descriptor
	Term, Index uint64
	// Written is at or above its last write, and the commit of each import that it shows.
	Written hlc.Timestamp `json:",string"`
	// Floor is below every write that it may have missed, or that other replicas may have dropped, but for those of its parts.
	Floor hlc.Timestamp `json:",string"`
	// Unconfirmed, unless zero, is the earliest outcome under an own ID that other replicas may have dropped.
	Unconfirmed hlc.Timestamp `json:",string"`
	// Promised, unless zero, is the earliest time at which one of its Imports may have committed.
	Promised hlc.Timestamp `json:",string"`
	// Oldest is the earliest time at which it can be read, and Recovered is when it last lost history, or zero.
	Oldest, Recovered hlc.Timestamp `json:",string"`
	// Frozen says that it waits to be merged into the range on its left.
	Frozen bool
	// Imports are those whose outcome it does not know.
	Imports []uint64
	// Reached is at or above every commit that its log has, and Restores are the times of those that restored it.
	Reached  hlc.Timestamp   `json:",string"`
	Restores []hlc.Timestamp `json:",omitempty"`
	Standby  share.Standby   `json:",omitzero"`
	// Eras says which times it refuses for having been a standby.
	Eras *command.Standby `json:",omitempty"`
	// Forfeits are the periods that earlier recoveries gave up.
	Forfeits []*wire.Forfeit `json:",omitempty"`
	// Blanks are its other periods without a state.
	Blanks []*wire.Blank `json:",omitempty"`
	// Odd has the keys in which a majority has agreed against its rows.
	Odd span.Set `json:",omitempty"`
	// Serves says that it held the lease, in a running store.
	Serves bool `json:",omitempty"`
}

// Range returns the replica's last descriptor.
func (r *Replica) Range() *wire.Descriptor { return r.Descriptors[len(r.Descriptors)-1] }

// canRead reports whether the replica has the state of some keys at a time.
func (r *Replica) canRead(at hlc.Timestamp, of span.Span) bool {
	eras := (&command.State{Range: r.Range(), Standby: r.Eras, Forfeits: r.Forfeits, Blanks: r.Blanks}).Eras()
	eras = slices.DeleteFunc(eras, func(e command.Era) bool { return e.Cause == command.BeforeFill }) // A revert may empty the cluster again.
	return r.Oldest <= at && eras.Refusing(command.ReadAt, at, of).Cause == command.Own && eras.Refusing(command.ShowAt, at, of).Cause == command.Own
}

// Take surveys a stopped store, and changes none of its data.
func Take(store share.Store) (*Survey, error) {
	known, err := store.LoadMembers()
	if err != nil {
		return nil, err
	}
	return take(store, known, hlc.Timestamp(time.Now().UnixNano()), nil)
}

func take(store share.Store, known *wire.Gossip, now hlc.Timestamp, running *Running) (_ *Survey, err error) {
	s := &Survey{Version: surveyVersion, Cluster: store.Identity.Cluster, Store: store.Identity.Store, Commits: map[uint64]hlc.Timestamp{}, parts: map[string]Part{}}
	s.Taken, s.Retired, s.Addresses, s.Running = now, store.Identity.Retired, map[uint32]string{}, running
	s.ClusterVersion, s.Standby = member.ClusterVersion(known.Policy), standbyOfPolicy(known.Policy.GetStandby())
	s.GivenUp = known.GivenUp
	if s.OlderUntil, err = olderUntil(store, known.Policy); err != nil {
		return nil, err
	}
	if s.Loss, err = loadLoss(store); err != nil {
		return nil, err
	}
	if s.Order, err = rewind.Beside(store.Disk, store.Loss).Load(); err != nil {
		return nil, err
	}
	if s.LeftTables, _, err = replica.LastRemoved(store.Engine, tablesRange); err != nil {
		return nil, err
	}
	s.Views = map[wire.StoreID]View{}
	for _, m := range known.Members {
		s.Views[m.Store] = View{m.Version, m.CountsMembers, m.HighestNode}
		if member.Unborn(m) {
			s.Unborn = append(s.Unborn, m.Store)
		}
		if s.Members = append(s.Members, m.Store); known.Policy.OrderFor(wire.NodeOf(m.Store)).GetKind() == wire.Order_REMOVED {
			s.Removed = append(s.Removed, m.Store)
		} else if m.Address != "" {
			s.Addresses[wire.NodeOf(m.Store)] = m.Address
		}
	}
	if err := store.Engine.Records(command.PartKind, keys.Users, s.notePart); err != nil {
		return nil, err
	}
	odd, err := store.OddKeys()
	if err != nil {
		return nil, err
	}
	s.odd = odd.All()
	ids, err := replica.Stored(store.Engine)
	if err != nil {
		return nil, err
	}
	view, err := store.Engine.Pin()
	if err != nil {
		return nil, err
	}
	defer view.Close()
	for _, id := range ids {
		m, err := replica.Load(view.Local, id)
		if running != nil && api.HasCode(err, api.Code_DAMAGED) { // It has just been removed.
			continue
		}
		if err == nil {
			err = s.add(store, m, 0, m.Progress.Floor)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.parts)) {
		s.Parts = append(s.Parts, s.parts[name])
	}
	// The member table is saved only now and then.
	for _, r := range s.Replicas {
		for _, peer := range r.Range().Replicas {
			s.Members = append(s.Members, peer.Store)
		}
	}
	s.Members = slices.Compact(slices.Sorted(slices.Values(s.Members)))
	return s, nil
}

// add notes a replica, and after it those that its log would split off.
func (s *Survey) add(store share.Store, m command.Machine, parent uint64, floor hlc.Timestamp) error {
	r := &Replica{Store: s.Store, Parent: parent, Floor: floor, Descriptors: []*wire.Descriptor{m.State.Range}}
	s.Replicas = append(s.Replicas, r)
	var err error
	if !s.Running.leavesLog(m) {
		err = s.replay(store, r, &m)
	}
	r.Term, r.Index, r.Written = m.Progress.Term, m.Progress.Index, m.Progress.Written
	r.Frozen, r.Oldest, r.Recovered = m.State.FrozenFor != 0, m.State.Oldest, m.State.Recovered()
	r.Reached, r.Restores, r.Standby = m.Progress.Floor, restoresOf(m.State), share.StandbyOf(m.State.Standby)
	r.Eras, r.Forfeits, r.Blanks = m.State.Standby, m.State.Forfeits, m.State.Blanks
	r.Odd = within(s.odd, r.Range().Span())
	s.Running.note(r, m.State)
	for _, imp := range m.State.Imports {
		if imp.Promised() {
			r.Promised = earliest(r.Promised, imp.Timestamp)
		}
		if imp.Undecided() {
			r.Imports = append(r.Imports, imp.Id)
		} else if at := m.State.Committed(imp.Id); at != 0 {
			s.Commits[imp.Id], r.Reached, r.Written = at, max(r.Reached, at), max(r.Written, at)
		}
	}
	return err
}

// replay moves a replica through the rest of its log.
func (s *Survey) replay(store share.Store, r *Replica, m *command.Machine) error {
	log := store.Log.Group(store.GroupOf(*m))
	committed := log.State().Commit
	return replica.Replay(store.Engine, log, m, func(c *command.Command) error {
		if m.Progress.Index <= committed {
			r.Floor = m.Progress.Floor
		} else if slices.ContainsFunc(c.Writes, isOutcome) {
			r.Unconfirmed = earliest(r.Unconfirmed, c.Timestamp)
		}
		if d := m.State.Range; d.Generation != r.Range().Generation {
			r.Descriptors = append(r.Descriptors, d)
		}
		for _, record := range c.Records {
			if record.Kind == command.PartKind && keys.Users.Contains(record.Key) {
				if err := s.notePart(record.Key, record.Id, record.Value); err != nil {
					return err
				}
			}
		}
		if c.Right == nil {
			return nil
		}
		return s.add(store, command.NewMachine(c.Right, c.Timestamp), r.Range().Id, r.Floor)
	})
}

func isOutcome(w *command.Version) bool { return !w.Deleted && keys.Txns.Contains(w.Key) }

// notePart takes a part's record or, if that is empty, its removal.
func (s *Survey) notePart(key, id, value []byte) error {
	name, stored := string(id)+string(key), &command.Part{}
	if err := stored.UnmarshalVT(value); err != nil || len(stored.Writes) == 0 {
		delete(s.parts, name)
		return err
	}
	part := Part{Anchor: stored.Id.GetAnchor(), Vote: stored.Vote}
	for _, w := range stored.Writes {
		part.Writes = append(part.Writes, w.Key)
	}
	s.parts[name] = part
	return nil
}
