package replica

import "github.com/tallowmere/waybill/internal/ranges/consensus"

// Withdraw takes a replica out of its range, and leaves its data and its log as a stop would. One that leads can do that only if it is frozen,
// and so serves no keys. It calls agree at the last moment, with whether it could, and goes only if that returns true.
//
// A follower goes whatever it knows of a holder, since one that missed its removal may back a leader that has long resigned.
func (r *Replica) Withdraw(agree func(could bool) bool, done func()) {
	r.chores = append(r.chores, func() {
		if !agree(!r.removed && r.group != nil && (r.lead == nil || r.machine.State.FrozenFor != 0)) {
			return
		}
		r.removed, r.retired = true, true
		r.suspend()
		r.declineHedges()
		r.publish()
		done()
	})
}

// Return undoes Withdraw, provided that nothing has changed the replica's data. It keeps all that it has promised (L2).
func (r *Replica) Return() (err error) {
	r.removed, r.retired = false, false
	if r.group, err = consensus.Open(r.env.Log, r.id, &r.machine); err == nil {
		r.publish()
		r.env.Host.Reshaped(r, nil)
	}
	return err
}
