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

// Members is what gossip has brought to a node.
type Members interface {
	Policy() *wire.Policy
	Fences() *wire.FenceNews
	TellOfFences(*wire.FenceNews)
}

// Gate says whether a node's ranges take users' writes. They take none until its [Service] has run.
type Gate struct {
	members Members
	// looked says that the node has looked for a fence since its start, or has failed to reach the storage.
	looked atomic.Bool
	// seen is a stop that this node has found cause for, and that its policy lacks.
	seen atomic.Pointer[wire.Stop]
	// awakeUntil is a reading of clock that passes only if the process stands still. A standby may take over meanwhile.
	awakeUntil atomic.Int64
	clock      *uptime.Clock
}

// NewGate returns the gate of a node.
func NewGate(members Members) *Gate {
	g := &Gate{members: members, clock: uptime.Start()}
	g.awakeUntil.Store(math.MaxInt64)
	return g
}

func (g *Gate) awake() bool { return int64(g.clock.Now()) < g.awakeUntil.Load() }

func (g *Gate) policy() *wire.Policy { return g.members.Policy() }

// Stop returns the stop in force, or nil.
func (g *Gate) Stop() *wire.Stop {
	p := g.policy()
	if p.GetStop().GetPhase() != wire.Stop_LIFTED {
		return p.Stop
	}
	return g.unrecorded(p)
}

// unrecorded returns a stop that this node or a peer has seen cause for, and that a policy has neither stored nor ended. It may be nil.
func (g *Gate) unrecorded(p *wire.Policy) *wire.Stop {
	for _, seen := range [...]*wire.Stop{g.members.Fences().GetSeen(), g.seen.Load()} {
		if p.GetStop().GetPhase() == wire.Stop_LIFTED && binds(seen, p) {
			return seen
		}
	}
	return nil
}

// see notes what a look at a URL has found. earlier is the node's own sighting from before the look, which may be older than another.
func (g *Gate) see(earlier *wire.Stop, url string, last *chainpb.Word, now hlc.Timestamp) {
	p := g.policy()
	stop := p.GetStop()
	if !forbidsWrites(last) || stop.GetPhase() != wire.Stop_LIFTED || unfenced(stop, url, last) {
		if earlier.GetUrl() == url {
			g.seen.CompareAndSwap(earlier, nil)
		}
		return
	}
	seen := stopFor(stop, url, last, now)
	if own := g.seen.Load(); !binds(own, p) {
		g.seen.CompareAndSwap(own, seen)
	}
	// Only the policy ends a fence, so a peer needs no storage to learn of that. An offer ends with a word.
	if seen.Phase == wire.Stop_FENCED && !binds(g.members.Fences().GetSeen(), p) {
		g.members.TellOfFences(&wire.FenceNews{Seen: seen})
	}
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
	p := g.policy()
	seen, stop := g.unrecorded(p), p.GetStop()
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
