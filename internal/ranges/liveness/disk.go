package liveness

import "time"

const (
	// A write is slow if it takes slowWrite, and slowFactor times as long as those of most peers.
	// A disk that has been found slow must get below half of both.
	slowWrite  = 100 * time.Millisecond
	slowFactor = 4
	// Each tick with a slow write adds two to a disk's score, and each other tick takes one off. At slowScore
	// the disk is slow, which takes a second and a half at least.
	slowScore = 12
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

// judgeDisk is called at each tick.
func (m *machine) judgeDisk(now instant) {
	d := &m.disk
	if m.writesSlowly(now) {
		d.score = min(d.score+2, slowScore)
	} else {
		d.score = max(d.score-1, 0)
	}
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

func (m *machine) writesSlowly(now instant) bool {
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
	return took >= slowWrite && 2*faster > peers
}
