package liveness

import "time"

const (
	// A write is slow if it takes slowWrite, and slowFactor times as long as those of most peers.
	// A disk that has been found slow must get below half of each.
	slowWrite, verySlowWrite = 100 * time.Millisecond, 300 * time.Millisecond
	slowFactor               = 4
	// A disk is slow at slowScore, to which each tick adds a step. That takes a second and a half of very slow writes,
	// but 15 s of slow ones with hardly a break, since a sound disk has spells of those while it takes in an import.
	slowScore                         = 120
	verySlowStep, slowStep, quickStep = 20, 2, -10
	// A tick that comes lateTick late shows a lack of CPU, which makes writes look slow too.
	lateTick = 15 * time.Millisecond
	// A slow disk is well again once its score has stayed low for a probation. That doubles each time that
	// it relapses within longestProbation.
	firstProbation   = 5 * time.Second
	longestProbation = 5 * time.Minute
)

// diskHealth says whether this store's disk is much slower than its peers'. Its leases are then better
// elsewhere, which is not so if theirs are slow too.
type diskHealth struct {
	slow bool
	// writeTime is how long the last note took.
	writeTime time.Duration
	score     int
	// failed is when the score was last high, for a slow disk.
	failed, probation time.Duration
}

// judgeDisk is called when a tick is due.
func (m *machine) judgeDisk(now instant) {
	d := &m.disk
	d.score = min(max(d.score+m.diskStep(now), 0), slowScore)
	switch {
	case !d.slow && d.score == slowScore:
		if now.mono-d.failed > d.probation+longestProbation {
			d.probation = 0
		}
		d.slow, d.failed, d.probation = true, now.mono, min(max(2*d.probation, firstProbation), longestProbation)
	case d.slow && d.score > slowScore*3/4:
		d.failed = now.mono
	case d.slow && d.score == 0 && now.mono-d.failed >= d.probation:
		d.slow = false
	}
}

func (m *machine) diskStep(now instant) int {
	took := m.disk.writeTime
	if m.writing != nil {
		took = max(took, now.mono-m.writing.began)
	}
	if m.disk.slow {
		took *= 2
	}
	peers, faster := 0, 0
	for _, p := range m.peers {
		if !p.wanted {
			continue
		}
		peers++
		if s := &p.session; s.request != nil && now.mono-s.receivedAt < Period && slowFactor*time.Duration(s.request.WriteTime) < took {
			faster++
		}
	}
	switch {
	case took < slowWrite || 2*faster <= peers || !m.disk.slow && now.mono-m.nextTick >= lateTick:
		return quickStep
	case took < verySlowWrite:
		return slowStep
	}
	return verySlowStep
}
