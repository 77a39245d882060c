package slowness

import "time"

// A node that loses its time in short slices has timers that are only a little late. That does no harm while it carries its
// share, and is no reason to move its leases. It is starved once clients' work queues for it too, though it gets to use
// less than half of its cores.
const (
	// A node is short of cores, for admission too, from starvedFloor.
	starvedFloor = 4 * time.Millisecond
	starvedShare = 0.5
)

// starved needs no queue once it holds, since a node without leases has none.
func (e evidence) starved() int {
	theirs := func(p Peer) (time.Duration, bool) {
		return time.Duration(p.Vitals.GetLateness()), e.asBusy(p, busyFactor) || e.ailing && p.Vitals != nil
	}
	switch {
	case !e.slow(time.Duration(e.own.Lateness), starvedFloor, theirs):
		return well
	case e.ailing || e.now.Loaded && float64(e.own.Cores) < starvedShare*float64(e.now.MostCores):
		return inThreeSeconds
	}
	return unknown // Credit keeps a queue near its limit, so some looks find it shorter.
}
