package holder

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

const (
	// learnerPatience is how long a learner stays after the last request that wanted it.
	learnerPatience = 5 * time.Second
	// readyPatience is that time for one that has caught up, which such a request would have made a voter at once.
	// A split leaves one in the half that nobody asked about, where it holds up merges and repairs.
	readyPatience = 500 * time.Millisecond
	// heirPatience is how long a new holder waits for such a request, which follows the lease at once. It is
	// short because a learner blocks repairs, and must go even if the lease keeps moving.
	heirPatience = 250 * time.Millisecond
	// repairPatience is how long an operator's lease move waits for a repair before it is refused.
	repairPatience = time.Second
	// leavePatience is how long a replica change waits for a store that has just started to get its leave (R16).
	leavePatience = 500 * time.Millisecond
	// laggardPatience is how long a learner stays for the sake of a live voter that is behind.
	laggardPatience = 5 * time.Second
)

// changeReplicas takes the next step of a replica change: add a learner; once it is ready, enter a
// joint configuration; leave it, which makes the old voter a learner; drop that learner. Each step is
// worked out from the descriptor alone, so any later holder can go on with it.
func (s *shaper) changeReplicas(c *Call) move {
	req, d := c.Request.ChangeReplicas, s.state.Range
	add, remove := d.ReplicaOn(req.Add), d.ReplicaOn(req.Remove)
	added := req.Add == 0 || add != nil && add.Role == wire.Replica_VOTER
	switch {
	case req.Add == req.Remove:
		return move{verdict: refuse(api.Errorf(api.Code_INVALID, "a replica change must add or remove a replica, on different stores"))}
	case s.state.Merge != nil:
		return move{verdict: waitFor(soon)}
	case d.Joint():
		c.begun = true
		return s.leaveJoint()
	case added && remove == nil:
		return move{describe: true}
	case added && remove.Role == wire.Replica_LEARNER:
		return s.dropLearner(remove.Store)
	case req.Remove == s.self:
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "the holder of range %d cannot be removed: move its lease first", d.Id))}
	case req.Generation != d.Generation && (added || add == nil && !c.begun):
		// A voter leaves by itself only on a plan made from this very descriptor. Another request may have
		// added the same store in place of a different one.
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d has changed since the replica change was planned", d.Id))}
	}
	c.begun = true
	if !added && add == nil {
		return s.addLearner(req.Add)
	}
	if !added && !slices.Contains(s.followers.Live, req.Add) && s.now > s.wanted+learnerPatience/2 {
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "node %d cannot join range %d: it is not in touch with the holder", wire.NodeOf(req.Add), d.Id))}
	}
	if !added && s.followers.Generation == d.Generation && slices.Contains(s.followers.Failing, req.Add) {
		s.keepUntil = 0
		return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "node %d cannot join range %d: its copy keeps failing", wire.NodeOf(req.Add), d.Id))}
	}
	if slices.Contains(s.followers.Live, req.Add) {
		s.wanted = s.now
	}
	s.keepUntil = s.wanted + learnerPatience
	return s.enterJoint(c, added)
}

func (s *shaper) reconfigure(edit func(*wire.Descriptor)) move {
	return move{change: &command.Command{State: s.nextGeneration(func(next *command.State) { edit(next.Range) })}}
}

func (s *shaper) learner() *wire.Replica {
	for _, r := range s.state.Range.Replicas {
		if r.Role == wire.Replica_LEARNER {
			return r
		}
	}
	return nil
}

// repairing reports whether the range has a learner and too few live voters to spare this one, or is about to
// drop the dead replica that it has replaced.
func (s *shaper) repairing() bool {
	learner := s.learner()
	if learner == nil {
		return false
	}
	liveFollower := func(store wire.StoreID) bool { return store != s.self && slices.Contains(s.followers.Live, store) }
	return !lease.Majority(s.state.Range, liveFollower) || !liveFollower(learner.Store) && s.now >= s.keepUntil
}

// yieldToRepair holds up a lease move. Each new holder starts a learner's snapshot afresh, and its wait for an
// abandoned learner too, so a range whose lease kept moving would never get its replica back.
func (s *shaper) yieldToRepair(c *Call) move {
	if s.now < c.Began+repairPatience {
		return move{verdict: waitFor(Wait{For: longestWait})}
	}
	return move{verdict: refuse(api.Errorf(api.Code_REFUSED, "range %d is being repaired, and keeps its lease until that is done", s.state.Range.Id))}
}

func (s *shaper) addLearner(store wire.StoreID) move {
	if s.learner() != nil {
		return move{verdict: waitFor(Wait{For: longestWait})}
	}
	s.wanted = s.now
	s.keepUntil = s.wanted + learnerPatience
	return s.reconfigure(func(d *wire.Descriptor) {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: store, Serial: d.NextSerial, Role: wire.Replica_LEARNER})
		d.NextSerial++
	})
}

func (s *shaper) enterJoint(c *Call, added bool) move {
	req := c.Request.ChangeReplicas
	edit := func(d *wire.Descriptor) {
		if !added {
			d.ReplicaOn(req.Add).Role = wire.Replica_INCOMING
		}
		if r := d.ReplicaOn(req.Remove); r != nil && r.Role == wire.Replica_VOTER {
			r.Role = wire.Replica_OUTGOING
		}
	}
	joint := s.state.Range.CloneVT()
	edit(joint)
	if !added && !s.ready(req.Add) || !lease.Majority(joint, s.ready) {
		return move{verdict: waitFor(Wait{For: 5 * time.Millisecond}), nudge: true}
	}
	// A farewell binds only a voter, so a learner can be ready though it would be shunned from this step on.
	mayVote := func(store wire.StoreID) bool {
		return s.ready(store) && (store == s.self || s.shuns == nil || !s.shuns(store, joint))
	}
	switch {
	case lease.Majority(joint, mayVote):
		return s.reconfigure(edit)
	case s.now < c.Began+leavePatience:
		return move{verdict: waitFor(Wait{For: longestWait})}
	}
	s.keepUntil = 0
	return move{verdict: refuse(api.Errorf(api.Code_REFUSED,
		"range %d cannot change its replicas so: a node that it would need has been stopped, and awaits an absent node's leave to vote", joint.Id))}
}

func (s *shaper) leaveJoint() move {
	d := s.state.Range
	if d.ReplicaOn(s.self).Role == wire.Replica_OUTGOING {
		if to := cmp.Or(s.heir(lease.Fit), s.heir(lease.LastResort)); to != 0 {
			return s.handOff(to)
		}
		return move{verdict: waitFor(soon)}
	}
	// The learner that this leaves behind is not waiting for anyone.
	s.keepUntil = 0
	return s.reconfigure(func(d *wire.Descriptor) {
		for _, r := range d.Replicas {
			switch r.Role {
			case wire.Replica_INCOMING:
				r.Role = wire.Replica_VOTER
			case wire.Replica_OUTGOING:
				r.Role = wire.Replica_LEARNER
			}
		}
	})
}

// dropLearner waits until the voters that are in touch know that the learner is one. A voter that
// still believes in the joint configuration would need the learner's vote. One that stays behind, as on a disk that
// takes no writes, is in the end passed over like a silent one, since the learner keeps it from being replaced.
func (s *shaper) dropLearner(store wire.StoreID) move {
	d := s.state.Range
	if s.dropping != d.Generation {
		s.dropping, s.droppingSince = d.Generation, s.now
	}
	lags := func(r *wire.Replica) bool {
		return r.Role == wire.Replica_VOTER && slices.Contains(s.followers.Live, r.Store) && !s.ready(r.Store)
	}
	if slices.ContainsFunc(d.Replicas, lags) && (s.now < s.droppingSince+laggardPatience || !lease.Majority(d, s.ready)) {
		return move{verdict: waitFor(soon), nudge: true}
	}
	return s.reconfigure(func(d *wire.Descriptor) {
		d.Replicas = slices.DeleteFunc(d.Replicas, func(r *wire.Replica) bool { return r.Store == store })
	})
}

// finishReplicaChange completes or undoes a change that nobody is asking for any more.
func (s *shaper) finishReplicaChange() move {
	if s.state.Range.Joint() {
		return s.leaveJoint()
	}
	if learner := s.learner(); learner != nil && (s.now >= s.keepUntil || s.now >= s.wanted+readyPatience && s.ready(learner.Store)) {
		return s.dropLearner(learner.Store)
	}
	return move{}
}
