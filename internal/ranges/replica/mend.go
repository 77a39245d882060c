package replica

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A replica whose rows are damaged takes a copy in their place (R12). It keeps its log and its votes throughout, so it forgets
// nothing that it has promised (R6), and the range keeps its three voters.

var probeCopyBehind = probe.New("copy_took_a_replica_back")

// handOverTime bounds one try at giving an unsound replica's lease away.
const handOverTime = 2 * time.Second

// Unsound reports whether the replica needs a copy, however far it has come. It may be called on any goroutine.
func (r *Replica) Unsound() bool {
	return r.trust.differs.Load() || r.lacksEntry.Load() || r.env.Engine.Unreadable(r.Route().Range.Span())
}

// Distrust makes the replica Unsound until its next copy. It may be called on any goroutine.
func (r *Replica) Distrust() { r.trust.differs.Store(true) }

// AtRest calls visit at the next moment when the engine has all of the replica's applied state. That is empty if the replica is gone.
func (r *Replica) AtRest(visit func(command.Machine)) {
	r.chores = append(r.chores, func() {
		if r.group == nil || r.removed {
			visit(command.Machine{})
		} else {
			visit(command.Machine{State: r.machine.State, Progress: r.machine.Progress.CloneVT()})
		}
	})
}

// RepeatCommit has a leader say again what is committed. A follower of an idle range that has missed that never learns it otherwise.
func (r *Replica) RepeatCommit() {
	if r.group != nil && r.group.Status().Leads {
		r.group.Probe()
	}
}

// Mend takes the next step toward a copy for a replica that is Unsound. Only a leader sends one, so the lease must go first,
// to a store that is sound or, if it insists and there is none, to any.
func (r *Replica) Mend(sound func(wire.StoreID) bool, insists bool) {
	switch h := r.Holder(); {
	case r.group == nil || !r.Unsound():
	case r.lead == nil:
		r.askForCopy()
	case h != nil:
		current := h.CurrentFollowers()
		if best := slices.DeleteFunc(slices.Clone(current), func(s wire.StoreID) bool { return !sound(s) }); len(best) > 0 || !insists {
			current = best
		}
		key := r.desc().Start
		r.env.Host.Go(func(ctx context.Context) {
			r.handOver(ctx, key, current)
			r.env.Host.Post(r, func() {
				if len(current) > 0 && r.Unsound() { // The copy may have come meanwhile.
					r.askForCopy() // That steps down, if none would take the lease.
				}
			})
		})
	}
}

// noteDamaged takes a request for a copy. One that has an index is from a replica that exists, but cannot use its rows.
func (r *Replica) noteDamaged(m *wire.RangeMessage) {
	if r.lead != nil && m.Index != 0 {
		r.lead.follower(m.From).damagedUntil = r.env.Mono() + 2*damagePause
	}
}

func (r *Replica) handOver(ctx context.Context, key []byte, candidates []wire.StoreID) {
	ctx, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	for _, to := range candidates {
		if _, err := r.env.Host.Ask(ctx, &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: to}}); err == nil {
			break
		}
	}
}

// mayGoBackTo says why a copy that is no further than the replica cannot take its place, if it cannot. A busy range has always moved on
// by the time that its copy is in. Going back is then what a crash does to writes that were not flushed (R2): the log gives them again.
// But others rely on a replica's having applied a split, merge, freeze or change of replicas.
func (r *Replica) mayGoBackTo(m command.Machine) error {
	own := r.machine.State
	if m.State.Range.Generation != own.Range.Generation || m.State.FrozenFor != own.FrozenFor || r.env.Log.Group(r.id).Base().Index > m.Progress.Index {
		return api.Errorf(api.Code_REFUSED, "range %d has moved on too far since its copy was made", r.id.Range)
	}
	if m.Progress.Index < r.machine.Progress.Index {
		probeCopyBehind.Hit()
	}
	return nil
}
