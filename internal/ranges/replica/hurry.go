package replica

import "time"

// A handoff has two syncs and three messages in a row. Each costs CPU if it goes at once, and a few milliseconds if it
// keeps to the store's beat. So a handoff is urgent only once a request waits for it, which may be at any step.

// A range is busy if it has served busyRequests in its term, and one for each busyGap.
const busyRequests, busyGap = 16, 8 * time.Millisecond

// hurryIfBusy makes a handoff urgent from its start if a request is sure to come. An order that has missed its packet leaves
// only with the vote, and the two stores then sync one after the other.
func (r *Replica) hurryIfBusy(now time.Duration) {
	if served := r.traffic.requests.Load() - r.lead.requests; served >= busyRequests && time.Duration(served)*busyGap >= now-r.lead.began {
		r.urgent.Store(true)
	}
}

// hurrySync brings on the sync that an urgent replica waits for, even if it was not urgent when it wrote.
func (r *Replica) hurrySync(outgoing *Outgoing) {
	if r.Urgent() && r.lastSync >= r.env.Syncs.next() {
		outgoing.WantsSync, outgoing.Urgent = true, true
	}
}

// hurryFollowers has them sync a lease record that was not urgent when they got it. Any message will tell them.
func (r *Replica) hurryFollowers() {
	if lead := r.lead; r.Urgent() && lead != nil && lead.ordered && !lead.served && !lead.hurried {
		lead.hurried = true
		r.group.Probe()
	}
}

// relax ends the urgency, unless the lease is on its way from here, or to here.
func (r *Replica) relax() {
	if !r.election.leaving && (r.hint.Holder != r.env.Store || r.Holder() != nil) {
		r.urgent.Store(false)
	}
}
