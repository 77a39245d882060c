package replica

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

var removedByAudit = probe.New("replica_removed_by_audit")

const (
	// lonelyTime is how often a replica without a leader asks whether it is still a member.
	lonelyTime = 10 * time.Second
	// returnedTime takes its place in a store's first lonelyTime, for a replica that nobody has vouched for. The range may
	// have been merged away meanwhile, and the store stays in doubt until the replica has gone. Most hear a leader sooner.
	returnedTime = 2 * time.Second
	// auditPause is the least time between two such questions.
	auditPause = time.Second
)

// Remove deletes the data of a replica that is known to be no member of its range any more.
func (r *Replica) Remove() {
	if r.removed {
		return
	}
	r.removed = true
	r.chores = append(r.chores, func() {
		if r.retired {
			return
		}
		r.noteParent()
		r.suspend()
		r.setHint(lease.ID{})
		keys := r.desc().Span()
		r.offload(func(context.Context) error { return r.erase(keys) }, func() { r.env.Host.Removed(r) })
	})
}

// erase never lowers a tombstone, which a split that is applied late may find in its new range's place.
func (r *Replica) erase(keys span.Span) error {
	locals := tombstoneLocals(r.id)
	if buried, err := HasTombstone(r.env.Engine, r.id); err != nil {
		return err
	} else if buried {
		locals = locals[1:]
	}
	return r.env.Engine.Remove(keys, locals...)
}

func (r *Replica) auditIfLonely(now time.Duration) {
	e := &r.election
	if e.auditDue != 0 && now >= e.auditDue && (r.env.Leftover(r.desc()) && r.env.LeftoverAudits.Allow() || r.env.LonelyAudits.Allow()) {
		r.Audit()
	}
	if now >= e.auditDue {
		wait := lonelyTime
		if r.Unvouched() && now < r.opened+lonelyTime {
			wait = returnedTime
		}
		// In step, the same few replicas would always get the store's allowance.
		e.auditDue = now + wait + rand.N(wait/2)
	}
}

// Audit asks the range's holder whether this replica is still a member, and removes it if not. Word of
// a removal can get lost, and nobody repeats it.
func (r *Replica) Audit() {
	now, d := r.env.Mono(), r.desc()
	if r.lead != nil && r.machine.State.FrozenFor == 0 || r.removed || now < r.audited+auditPause {
		return
	}
	r.audited = now
	r.env.Host.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, lonelyTime/2)
		defer cancel()
		response, err := r.env.Host.Ask(ctx, &wire.Request{Key: d.Start, Describe: &wire.Describe{}})
		if err != nil || len(response.Routes) == 0 {
			return
		}
		r.env.Host.Post(r, func() { r.judge(response.Routes[0].Range) })
	})
}

// Obstructs acts on the news that the replica keeps out a copy of another range. If that range has
// taken over its first key, the copy is the answer to an audit: nobody may hold that range until it is in.
func (r *Replica) Obstructs(copied *wire.Descriptor) {
	if copied.Span().Contains(r.desc().Start) {
		r.judge(copied)
	}
	r.Audit()
}

// judge removes the replica if it is of no more use, given the range that holds its first key.
func (r *Replica) judge(current *wire.Descriptor) {
	d := r.desc()
	if r.removed || current.Generation <= d.Generation {
		return
	}
	if current.Id == d.Id && current.ReplicaOn(r.env.Store).GetSerial() == r.id.Serial {
		return
	}
	// If the range was merged away, a neighbour here that has yet to apply that merge will need its rows.
	if left := r.env.Host.Lookup(d.Start, true); current.Id != d.Id && left != nil && left.Range.Generation <= r.machine.State.FrozenFor {
		// It never will if it has lost its own place.
		for _, neighbour := range r.env.Host.Overlapping(left.Range.Span()) {
			r.env.Host.Post(neighbour, neighbour.Audit)
		}
		return
	}
	removedByAudit.Hit()
	r.Remove()
}
