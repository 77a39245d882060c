package replica

import (
	"time"

	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// pairedBackoff is the back-off from which a candidate asks even a voter that is out of touch.
const pairedBackoff = time.Second

// onlyAbsent returns the replica that is out of touch if there is just one, or else zero.
func (r *Replica) onlyAbsent() (serial uint32) {
	for _, other := range r.desc().Replicas {
		switch {
		case other.Store == r.env.Store || r.inTouch(other.Store):
		case serial != 0:
			return 0
		default:
			serial = other.Serial
		}
	}
	return serial
}

// lastHolderIsLost reports whether a new leader may ask about the last lease that it has applied, without first applying the rest of
// its log. Should that hold a later lease, its record fails, and it asks again. The group must be steady, since the rest
// then changes no replicas, and so the right stores report (L9). A damaged leader would wait out the ceilings,
// only to find that it cannot apply its record.
func (r *Replica) lastHolderIsLost() bool {
	p := r.machine.Progress
	return r.group.Steady() && !r.Unsound() && !r.lead.ordered && !p.Released && p.Holder != 0 &&
		(r.peer(p.Holder).Supported() == 0 || r.backing.Revoked(lease.ID{Holder: p.Holder, Term: p.LeaseTerm}))
}

// askAbout has a leader collect reports on the lease of state m, and acquire its own above them.
func (r *Replica) askAbout(m command.Machine) {
	prior := lease.ID{Holder: m.Progress.Holder, Term: m.Progress.LeaseTerm}
	r.lead.Ask(prior)
	own := r.backing.Report(prior)
	own.Doubtful = !r.Vouched()
	r.lead.Reported(r.env.Store, own)
	r.lead.claims = repeat{}
	r.acquireAboveReports()
	r.claim(r.env.Mono())
}
