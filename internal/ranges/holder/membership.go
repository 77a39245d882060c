package holder

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

const (
	// learnerPatience is how long a learner stays after the last request that wanted it.
	learnerPatience = 5 * time.Second
	// heirPatience is how long a new holder waits for such a request, which follows the lease at once. It is
	// short because a learner blocks repairs, and must go even if the lease keeps moving.
	heirPatience = 250 * time.Millisecond
	// repairPatience is how long an operator's lease move waits for a repair before it is refused.
	repairPatience = time.Second
)

// changeReplicas takes the next step of a replica change: add a learner; once it is ready, enter a
// joint configuration; leave it, which makes the old voter a learner; drop that learner. Each step is
// worked out from the descriptor alone, so any later holder can go on with it.
func (h *Holder) changeReplicas(c *Call, _ hlc.Timestamp) verdict {
	req, d := c.Request.ChangeReplicas, h.state.Range
	add, remove := d.ReplicaOn(req.Add), d.ReplicaOn(req.Remove)
	added := req.Add == 0 || add != nil && add.Role == wire.Replica_VOTER
	switch {
	case req.Add == req.Remove:
		return refuse(api.Errorf(api.Code_INVALID, "a replica change must add or remove a replica, on different stores"))
	case h.state.Merge != nil:
		return waitFor(soon)
	case d.Joint():
		c.begun = true
		return h.leaveJoint()
	case added && remove == nil:
		return h.describe()
	case added && remove.Role == wire.Replica_LEARNER:
		return h.dropLearner(remove.Store)
	case req.Remove == h.env.Store:
		return refuse(api.Errorf(api.Code_REFUSED, "the holder of range %d cannot be removed: move its lease first", d.Id))
	case req.Generation != d.Generation && (added || add == nil && !c.begun):
		// A voter leaves by itself only on a plan made from this very descriptor. Another request may have
		// added the same store in place of a different one.
		return refuse(api.Errorf(api.Code_REFUSED, "range %d has changed since the replica change was planned", d.Id))
	}
	c.begun = true
	if !added && add == nil {
		return h.addLearner(req.Add)
	}
	if !added && !slices.Contains(h.followers.Live, req.Add) && h.env.Mono() > h.followers.wanted+learnerPatience/2 {
		return refuse(api.Errorf(api.Code_REFUSED, "node %d cannot join range %d: it is not in touch with the holder", wire.NodeOf(req.Add), d.Id))
	}
	if slices.Contains(h.followers.Live, req.Add) {
		h.followers.wanted = h.env.Mono()
	}
	h.followers.keepUntil = h.followers.wanted + learnerPatience
	return h.enterJoint(req, added)
}

func (h *Holder) reconfigure(edit func(*wire.Descriptor)) verdict {
	return h.change(&command.Command{State: h.nextGeneration(func(s *command.State) { edit(s.Range) })})
}

func (h *Holder) learner() *wire.Replica {
	for _, r := range h.state.Range.Replicas {
		if r.Role == wire.Replica_LEARNER {
			return r
		}
	}
	return nil
}

// repairing reports whether the range has a learner and too few live voters to spare this one, or is about to
// drop the dead replica that it has replaced.
func (h *Holder) repairing() bool {
	learner := h.learner()
	if learner == nil {
		return false
	}
	liveFollower := func(store wire.StoreID) bool { return store != h.env.Store && slices.Contains(h.followers.Live, store) }
	return !lease.Majority(h.state.Range, liveFollower) || !liveFollower(learner.Store) && h.env.Mono() >= h.followers.keepUntil
}

// yieldToRepair holds up a lease move. Each new holder starts a learner's snapshot afresh, and its wait for an
// abandoned learner too, so a range whose lease kept moving would never get its replica back.
func (h *Holder) yieldToRepair(c *Call) verdict {
	if c.began == 0 {
		c.began = h.env.Mono()
	}
	if h.env.Mono() < c.began+repairPatience {
		return waitFor(Wait{For: longestWait})
	}
	return refuse(api.Errorf(api.Code_REFUSED, "range %d is being repaired, and keeps its lease until that is done", h.state.Range.Id))
}

func (h *Holder) addLearner(store wire.StoreID) verdict {
	if h.learner() != nil {
		return waitFor(Wait{For: longestWait})
	}
	h.followers.wanted = h.env.Mono()
	h.followers.keepUntil = h.followers.wanted + learnerPatience
	return h.reconfigure(func(d *wire.Descriptor) {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: store, Serial: d.NextSerial, Role: wire.Replica_LEARNER})
		d.NextSerial++
	})
}

func (h *Holder) enterJoint(req *wire.ChangeReplicas, added bool) verdict {
	edit := func(d *wire.Descriptor) {
		if !added {
			d.ReplicaOn(req.Add).Role = wire.Replica_INCOMING
		}
		if r := d.ReplicaOn(req.Remove); r != nil && r.Role == wire.Replica_VOTER {
			r.Role = wire.Replica_OUTGOING
		}
	}
	joint := h.state.Range.CloneVT()
	edit(joint)
	if !added && !h.ready(req.Add) || !lease.Majority(joint, h.ready) {
		h.wake(false)
		return waitFor(Wait{For: 5 * time.Millisecond})
	}
	return h.reconfigure(edit)
}

func (h *Holder) leaveJoint() verdict {
	d := h.state.Range
	if d.ReplicaOn(h.env.Store).Role == wire.Replica_OUTGOING {
		for _, r := range d.Replicas {
			if (r.Role == wire.Replica_VOTER || r.Role == wire.Replica_INCOMING) && h.ready(r.Store) {
				return h.handOff(r.Store)
			}
		}
		return waitFor(soon)
	}
	// The learner that this leaves behind is not waiting for anyone.
	h.followers.keepUntil = 0
	return h.reconfigure(func(d *wire.Descriptor) {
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
// still believes in the joint configuration would need the learner's vote.
func (h *Holder) dropLearner(store wire.StoreID) verdict {
	for _, r := range h.state.Range.Replicas {
		if r.Role == wire.Replica_VOTER && slices.Contains(h.followers.Live, r.Store) && !h.ready(r.Store) {
			h.wake(false)
			return waitFor(soon)
		}
	}
	return h.reconfigure(func(d *wire.Descriptor) {
		d.Replicas = slices.DeleteFunc(d.Replicas, func(r *wire.Replica) bool { return r.Store == store })
	})
}

// finishReplicaChange completes or undoes a change that nobody is asking for any more.
func (h *Holder) finishReplicaChange(mono time.Duration) {
	if h.state.Range.Joint() {
		h.leaveJoint()
	} else if learner := h.learner(); learner != nil && mono >= h.followers.keepUntil {
		h.dropLearner(learner.Store)
	}
}
