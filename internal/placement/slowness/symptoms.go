package slowness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A time is slow if it reaches its floor, and factor times that of most peers. A node that is slow must get below
// half of each.
const (
	factor = 4

	lateFloor  = 20 * time.Millisecond
	writeFloor = 100 * time.Millisecond
	readFloor  = 50 * time.Millisecond
	linkFloor  = 25 * time.Millisecond
	// A host that takes so much stops threads while they hold locks, though timers are still nearly on time.
	stolenFloor = time.Second / 4
	// verySlowDisk is a time for a write or read that is no mere spell.
	verySlowDisk = 300 * time.Millisecond
)

// Steps are named by how soon they fill a score, or empty it.
const (
	inMoments      = fullScore / int(1500*time.Millisecond/Look)
	inThreeSeconds = fullScore / int(3*time.Second/Look)
	inSixSeconds   = fullScore / int(6*time.Second/Look)
	inEightSeconds = fullScore / int(8*time.Second/Look)
	well           = -fullScore / int(2*time.Second/Look)
	unknown        = -1
)

const (
	// A look that comes lateLook late shows a lack of CPU, which makes everything else seem slow too.
	lateLook = 15 * time.Millisecond
	// A process that gets busyCores, and busyFactor times as much CPU as a peer, is slowed by its own work.
	busyCores, busyFactor = 0.1, 1.25
	// A collection, a hot key or a slower processor gives it that much now and then. So it takes farBusier times a peer's CPU
	// to excuse stolen time, or a slow link while timers are under punctual late.
	punctual, farBusier = 5 * time.Millisecond, 2
)

var symptoms = [...]struct {
	cause Cause
	step  func(evidence) int
}{
	{CPU, evidence.cpu},
	{CPU, evidence.starved},
	{Writes, evidence.writes},
	{Reads, evidence.reads},
	{Link, evidence.link},
	{Relapses, evidence.relapses},
	{Stalls, evidence.stalls},
	{Silences, evidence.silences},
}

// evidence is all that is known at one look.
type evidence struct {
	now Reading
	own *wire.Vitals
	// peers are those in touch. The others say nothing of how quick a node can be, and a lost zone is half of them.
	peers []Peer
	// alone says that the node has no peers at all.
	alone   bool
	wasSlow bool
	stalled bool
	// ailing says that the symptom which is being judged makes the node slow already.
	ailing bool
}

// slow is the rule for every time. theirs gives a peer's, and whether that may be compared.
func (e evidence) slow(own, floor time.Duration, theirs func(Peer) (time.Duration, bool)) bool {
	if e.wasSlow {
		own *= 2
	}
	quicker := count(e.peers, func(p Peer) bool {
		took, counts := theirs(p)
		return counts && factor*took < own
	})
	// A slow peer is idle for want of leases, and would get none of this node's. So it speaks neither for nor against.
	abstaining := count(e.peers, func(p Peer) bool {
		took, counts := theirs(p)
		return !counts && factor*took < own && p.Vitals.GetSlow()
	})
	return own >= floor && 2*quicker > len(e.peers)-abstaining
}

// blurred reports whether a lack of CPU may be all that this look shows. That keeps a node from being found slow, and
// does not make it well.
func (e evidence) blurred() bool { return !e.wasSlow && e.now.Late >= lateLook }

// asBusy reports whether a peer does about as much as this node, or more. If it does not, the work would make it just
// as slow, and the leases would go round and round.
func (e evidence) asBusy(p Peer, within float32) bool {
	return p.Vitals != nil && (e.own.Cores < busyCores || e.own.Cores < within*p.Vitals.Cores)
}

func (e evidence) cpu() int {
	// A slow node has no leases to blame. If it is far busier than its peers, it is working off what it could not keep up with.
	stolen := func(p Peer) (time.Duration, bool) {
		return time.Duration(p.Vitals.GetStolen()), e.asBusy(p, farBusier) || e.wasSlow && p.Vitals != nil
	}
	if e.slow(time.Duration(e.own.Stolen), stolenFloor, stolen) {
		return inThreeSeconds
	}
	theirs := func(p Peer) (time.Duration, bool) {
		return time.Duration(p.Vitals.GetLateness()), e.asBusy(p, busyFactor)
	}
	if !e.slow(time.Duration(e.own.Lateness), lateFloor, theirs) {
		return well
	}
	return inSixSeconds
}

// writes is patient, since a sound disk has slow spells while it takes in an import.
func (e evidence) writes() int {
	return e.disk(e.now.Write, writeFloor, func(p Peer) (time.Duration, bool) { return p.Write, true })
}

// reads forgives a slow node that makes none, since it has no other way to show that it is well.
func (e evidence) reads() int {
	if e.now.Read == 0 && !e.wasSlow {
		return unknown
	}
	return e.disk(e.now.Read, readFloor, func(p Peer) (time.Duration, bool) { return time.Duration(p.Vitals.GetReadTime()), p.Vitals != nil })
}

func (e evidence) disk(took, floor time.Duration, theirs func(Peer) (time.Duration, bool)) int {
	switch {
	case e.blurred() || !e.slow(took, floor, theirs):
		return well
	case took < verySlowDisk:
		return inEightSeconds
	}
	return inMoments
}

func (e evidence) link() int {
	var within float32 = busyFactor
	if time.Duration(e.own.Lateness) < punctual {
		within = farBusier
	}
	theirs := func(p Peer) (time.Duration, bool) {
		return time.Duration(p.Vitals.GetRoundTrip()), p.Vitals.GetRoundTrip() != 0 && e.asBusy(p, within)
	}
	if e.blurred() || !e.slow(time.Duration(e.own.RoundTrip), linkFloor, theirs) {
		return well
	}
	return inSixSeconds
}

func (e evidence) relapses() int {
	if !e.own.Relapsing || !most(e.peers, func(p Peer) bool { return !p.Vitals.GetRelapsing() }) {
		return well
	}
	return inMoments
}

func (e evidence) stalls() int {
	if !e.stalled || most(e.peers, func(p Peer) bool { return p.Vitals.GetSlow() }) {
		return well
	}
	return fullScore
}

// nearest returns the shortest round trip to a peer in another zone or, if there is no such peer, to any. A commit waits
// for no less. One slow peer does not change it, and it is the same for all nodes if their zones are evenly far apart.
func nearest(peers []Peer) (shortest time.Duration) {
	zoned := slices.ContainsFunc(peers, func(p Peer) bool { return p.OtherZone })
	for _, p := range peers {
		if p.OtherZone == zoned && p.RoundTrip != 0 && (shortest == 0 || p.RoundTrip < shortest) {
			shortest = p.RoundTrip
		}
	}
	return shortest
}

// window is the readings of the last two seconds. A process under a quota runs in bursts, so some of its looks come on time.
// It is shorter than a score takes to fill, so that one long pause makes no node slow.
type window [2 * time.Second / Look]Reading

func (w *window) add(r Reading) {
	copy(w[1:], w[:])
	w[0] = r
}

func (w *window) means() Reading {
	var sum Reading
	for _, r := range w {
		sum.Late, sum.Cores, sum.Stolen = sum.Late+r.Late, sum.Cores+r.Cores, sum.Stolen+r.Stolen
	}
	const n = time.Duration(len(w))
	return Reading{Late: sum.Late / n, Cores: sum.Cores / float64(n), Stolen: sum.Stolen / n}
}
