package slowness

import (
	"math/bits"
	"time"
)

// A node that freezes now and then is on time at most looks. But each freeze that outlasts a permit costs it some leases.
// It is slow if that has happened oftenOusted times within oustedMemory, and over oustedFactor times as often as to most peers.
const (
	oustedMemory = 10 * time.Second
	oftenOusted  = 4
	oustedFactor = 2
)

// oustings remembers at which of the latest looks a node had lost leases so.
type oustings struct {
	leases uint64
	// looks has a bit for each, the latest lowest.
	looks uint64
}

// look is told how many leases have been lost in all, and returns on how many occasions some lately were.
func (o *oustings) look(leases uint64) (occasions uint32) {
	o.looks = o.looks << 1 & (1<<(oustedMemory/Look) - 1)
	if leases != o.leases {
		o.leases, o.looks = leases, o.looks|1
	}
	return uint32(bits.OnesCount64(o.looks))
}

// silences is not compared with a slow peer's, which has no leases to lose.
func (e evidence) silences() int {
	steadier := func(p Peer) bool { return !p.Vitals.GetSlow() && oustedFactor*p.Vitals.GetOusted() < e.own.Ousted }
	if e.own.Ousted < oftenOusted || !most(e.peers, steadier) {
		return well
	}
	return fullScore
}
