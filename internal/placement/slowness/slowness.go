// Package slowness decides whether a node is so much slower than its peers that its leases are better elsewhere.
// It does no I/O.
//
// Four times a second, each node measures its disk, its links and its timers, and tells the nodes that it shares ranges
// with. Each then judges only itself. A symptom counts if it is bad in itself, and several times as bad as that of most
// peers that are in touch. So if most nodes are slow alike, none is, and no lease moves to a node that would serve it no better.
//
// Time is counted in looks, and not read from a clock, so a pause of the process is one look however long it is.
package slowness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// Look is the time between two calls of [Judge.Look].
const Look = 250 * time.Millisecond

// Cause is what makes a node slow. Users see these words.
type Cause string

// The causes, in the order in which they are named. A lack of CPU shows in all the others too.
const (
	CPU      Cause = "cpu"
	Writes   Cause = "writes"
	Reads    Cause = "reads"
	Link     Cause = "link"
	Relapses Cause = "relapses"
	Stalls   Cause = "stalls"
	Silences Cause = "silences"
	// Warming is no finding of a Judge: the node has started, and is still reading its indexes.
	Warming Cause = "warming"
)

// Reading is what a node measures of itself at one look.
type Reading struct {
	// Write is how long the latest small write to its log took, or has taken so far.
	Write time.Duration
	// Read is how long reads of its disk have taken since the last look, or zero if there were none.
	Read time.Duration
	// Late is how long after its time the look came, and Cores how much CPU the process has used since the last.
	Late  time.Duration
	Cores float64
	// MostCores is how many it could use, and Loaded says that clients' work is close to being late in it.
	MostCores int
	Loaded    bool
	// Stolen is for how long in a second each core of the machine has waited for its host, since the last look.
	Stolen time.Duration
	// Stalls counts the leases that it has given up since its start, because their entries reached no follower.
	Stalls uint64
	// Ousted counts those that its followers have revoked, because it was silent.
	Ousted uint64
}

// Peer is a store that shares ranges with this one.
type Peer struct {
	Store       wire.StoreID
	Incarnation uint64
	OtherZone   bool
	// Draining says that an operator may be about to stop it.
	Draining bool
	// Heard changes whenever anything comes from it.
	Heard time.Duration
	// InTouch says that the rest is recent. RoundTrip is zero if it is not known, and Vitals nil if it tells none.
	InTouch          bool
	Write, RoundTrip time.Duration
	Vitals           *wire.Vitals
}

// Verdict is a node's state. The zero Verdict is that of a node that is well.
type Verdict struct {
	Cause Cause
	// OnProbation says that the node is as quick as the others at present, but is not trusted yet to stay so.
	OnProbation bool
}

// Slow reports whether the node should hold no lease.
func (v Verdict) Slow() bool { return v.Cause != "" }

const (
	// Each look adds a step to a symptom's score. It makes the node slow at fullScore, and until it is down to half of that.
	fullScore = 96
	// firstProbation is how long the node then stays without leases.
	firstProbation = 5 * time.Second
	// stallMemory is long, since only another stall can show that the fault is still there.
	stallMemory = time.Minute
)

// Judge judges one node. It is not safe for concurrent use.
type Judge struct {
	self    wire.StoreID
	verdict Verdict

	recent   window
	lastRead time.Duration
	lapses   lapses
	oustings oustings
	// The last of so many stalls counts for stalledFor more.
	stalls     uint64
	stalledFor time.Duration

	scores    [len(symptoms)]score
	probation Probation
}

type score struct {
	points int
	ailing bool
}

func (s score) plus(step int) score {
	points := min(max(s.points+step, 0), fullScore)
	return score{points: points, ailing: points == fullScore || s.ailing && points > fullScore/2}
}

// NewJudge returns the judge of a store that has just started, and is well.
func NewJudge(self wire.StoreID) *Judge {
	return &Judge{self: self, probation: Probation{First: firstProbation}}
}

// Look returns the verdict, and what the peers should be told.
func (j *Judge) Look(now Reading, peers []Peer) (Verdict, *wire.Vitals) {
	if now.Read != 0 {
		j.lastRead = now.Read
	}
	if j.stalledFor = max(j.stalledFor-Look, 0); now.Stalls != j.stalls {
		j.stalls, j.stalledFor = now.Stalls, stallMemory
	}
	j.recent.add(now)
	mean := j.recent.means()
	j.lapses = j.lapses.next(peers)
	own := &wire.Vitals{
		ReadTime: int64(j.lastRead), RoundTrip: int64(nearest(peers)), Lateness: int64(mean.Late), Cores: float32(mean.Cores),
		Stolen: int64(mean.Stolen), Relapsed: j.lapses.relapsed(), Relapsing: namedByMost(j.self, peers),
		Ousted: j.oustings.look(now.Ousted),
	}
	inTouch := slices.DeleteFunc(slices.Clone(peers), func(p Peer) bool { return !p.InTouch })
	j.conclude(evidence{now: now, own: own, peers: inTouch, alone: len(peers) == 0, wasSlow: j.verdict.Slow(), stalled: j.stalledFor > 0})
	own.Slow = j.verdict.Slow()
	return j.verdict, own
}

func (j *Judge) conclude(e evidence) {
	var cause Cause
	for i, s := range symptoms {
		e.ailing = j.scores[i].ailing
		j.scores[i] = j.scores[i].plus(s.step(e))
		if cause == "" && j.scores[i].ailing {
			cause = s.cause
		}
	}
	j.probation.Look(cause != "")
	// Nodes that were slow one after another must not leave all the leases to a few.
	if slow := count(e.peers, func(p Peer) bool { return p.Vitals.GetSlow() }); 2*slow >= len(e.peers) && (slow > 0 || e.alone) && cause == "" {
		j.probation.End()
	}
	switch {
	case cause != "":
		// Between two failures, nothing is wrong with a node that relapses or falls silent.
		j.verdict = Verdict{Cause: cause, OnProbation: cause == Relapses || cause == Silences}
	case j.probation.Lasts():
		j.verdict.OnProbation = true
	default:
		j.verdict = Verdict{}
	}
}

// count counts the peers that are in touch and match.
func count(peers []Peer, match func(Peer) bool) (n int) {
	for _, p := range peers {
		if p.InTouch && match(p) {
			n++
		}
	}
	return n
}

// most reports whether those are over half of the peers.
func most(peers []Peer, match func(Peer) bool) bool { return 2*count(peers, match) > len(peers) }
