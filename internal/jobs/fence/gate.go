package fence

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/uptime"
)

// Gate says whether a node's ranges take users' writes. They take none until its [Service] has run.
type Gate struct {
	policy func() *wire.Policy
	// looked says that the node has looked for a fence since its start, or need not.
	looked atomic.Bool
	// seen is a stop that this node has found cause for, and that its policy lacks.
	seen atomic.Pointer[wire.Stop]
	// awakeUntil is a reading of clock that passes only if the process stands still. A standby may take over meanwhile.
	awakeUntil atomic.Int64
	clock      *uptime.Clock
}

// NewGate returns the gate of a node that has heard of the given policy.
func NewGate(policy func() *wire.Policy) *Gate {
	g := &Gate{policy: policy, clock: uptime.Start()}
	g.awakeUntil.Store(math.MaxInt64)
	return g
}

func (g *Gate) awake() bool { return int64(g.clock.Now()) < g.awakeUntil.Load() }

// Stop returns the stop in force, or nil.
func (g *Gate) Stop() *wire.Stop {
	if stop := g.policy().GetStop(); stop.GetPhase() != wire.Stop_LIFTED {
		return stop
	}
	return g.seen.Load()
}

// FencedAt returns the time as of which a standby has taken over, or zero.
func (g *Gate) FencedAt() hlc.Timestamp {
	if stop := g.Stop(); stop.GetPhase() == wire.Stop_FENCED && !ForRejoin(stop) {
		return stop.Word.End
	}
	return 0
}

// Writable is for a range that has stored the stop which began at a time. The range knows of that even if gossip has yet to bring it.
func (g *Gate) Writable(stopped hlc.Timestamp) (wait bool, refusal error) {
	looked := g.looked.Load() && g.awake() // The look sets seen first.
	seen, stop := g.seen.Load(), g.policy().GetStop()
	switch {
	case stop.GetPhase() != wire.Stop_LIFTED:
	case seen != nil:
		stop = seen
	case stopped <= stop.GetLifted():
		return !looked, nil
	}
	return false, api.Errorf(api.Code_READ_ONLY, "this cluster takes no writes: %s", Describe(stop))
}

// Describe says why a stop is in force.
func Describe(stop *wire.Stop) string {
	switch word := stop.GetWord(); {
	case stop.GetPhase() == wire.Stop_LIFTED:
		return "it has stopped them for a standby; see 'waybill status'"
	case ForRejoin(stop):
		return "it has stopped them to rejoin a backup as of " + hlc.Format(word.End)
	case word.Kind == chainpb.Word_FENCE:
		return fmt.Sprintf("its standby, cluster %.16q, has taken over as of %s, so use that one", word.Standby, hlc.Format(word.End))
	default:
		return fmt.Sprintf("it is switching to its standby, cluster %.16q", word.Standby)
	}
}
