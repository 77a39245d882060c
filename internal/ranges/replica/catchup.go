package replica

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
)

var recallPutOff = probe.New("catching_up_put_off")

const (
	// A store's leaders begin to resend catchUpRate entries a second. All at once, that would stop its loops for seconds.
	catchUpRate = 50_000
	// A range counts as at least leastCatchUp entries, and at most mostCatchUp, beyond which Raft's window or a snapshot paces it.
	leastCatchUp, mostCatchUp = 16, 2048
	// After so many vain probes of the other followers, the one that is set aside is needed at once.
	probesUntilNeeded = 3
)

// NewCatchUps returns the limiter for [Env.CatchUps].
func NewCatchUps() *rate.Limiter { return rate.NewLimiter(catchUpRate, mostCatchUp) }

// paceFollowers sets aside a follower that is out of touch, and recalls one that is back when its turn comes.
func (r *Replica) paceFollowers() {
	aside, lacks := r.group.Aside()
	var absent uint32
	r.group.Followers(func(f consensus.Follower) {
		if f.Serial != aside && !r.inTouch(r.member(f.Serial).Store) {
			absent = f.Serial
		}
	})
	switch {
	case aside == 0:
		r.group.SetAside(absent)
	case !r.inTouch(r.member(aside).Store):
	case lacks == 0 || absent != 0 || r.lead.probes.tries >= probesUntilNeeded ||
		r.env.CatchUps.AllowN(time.Now(), int(min(leastCatchUp+lacks, mostCatchUp))):
		r.group.Recall()
	default:
		recallPutOff.Hit()
	}
}
