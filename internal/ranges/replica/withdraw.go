package replica

// Withdraw ends a replica that knows of no holder, and leaves its data and its log as a stop would. A frozen one may know of a holder,
// since that serves no keys. It calls agree at the last moment, with whether it could, and ends only if that returns true.
func (r *Replica) Withdraw(agree func(could bool) bool, done func()) {
	r.chores = append(r.chores, func() {
		led := r.lead != nil || r.hint.Holder != 0
		if !agree(!r.removed && r.group != nil && (!led || r.machine.State.FrozenFor != 0)) {
			return
		}
		r.removed, r.retired = true, true
		r.suspend()
		r.declineHedges()
		r.hint.Holder = 0
		r.publish()
		done()
	})
}
