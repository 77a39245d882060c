package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	// sharePeriod is how often shares are set anew.
	sharePeriod = 100 * time.Millisecond
	// A name takes part for activeFor after its last call.
	activeFor = time.Second
	// The level falls by shareCut in a period in which the node is loaded, and otherwise rises by shareGrowth.
	shareCut, shareGrowth = 0.8, 1.05
	// A level of unusedLevel times what any name uses holds back none, so it falls from that use instead.
	unusedLevel = 4
	// Within nearEdge of the level that last loaded the node, it rises by only edgeGrowth, so that it overshoots seldom and little.
	nearEdge, edgeGrowth = 0.25, 1.01
	// A name that has been quiet may use shareBurst's worth of its share at once.
	shareBurst = 10 * time.Millisecond
	// The most that the node has served counts half as much after peakHalfLife.
	peakHalfLife = 5 * time.Second
)

func weightOf(p api.CallerRule_Priority) float64 {
	switch p {
	case api.CallerRule_LOW:
		return 1
	case api.CallerRule_HIGH:
		return 16 * 16
	default:
		return 16
	}
}

// division divides a loaded node among the names that call it. Each may use the level times its priority's weight. Those who want
// less use less, so the level holds back only those that use the most for their weight. It has no lock and no timer.
type division struct {
	// level is in rows a second. Zero means no limit.
	level float64
	// spare also limits each name of low priority while another name calls, to what keeps cores idle (see spare.go). Zero means no limit.
	spare float64
	// edge is the level at which the node last became loaded.
	edge   float64
	loaded bool
	// peak is the most rows a second that all names have lately used together.
	peak    float64
	began   time.Time
	periods uint64
}

// step ends the period if its time is up.
func (s *division) step(now time.Time, names map[string]*caller, isLoaded func() bool, idle func() float64) {
	passed := now.Sub(s.began)
	if passed < sharePeriod {
		return
	}
	s.began, s.periods = now, s.periods+1
	var active, activeLow int
	var total, weights, greediest, greediestLow float64
	loaded := isLoaded()
	for name, n := range names {
		n.last, n.now = n.now, activity{}
		switch quiet := now.Sub(n.seen); {
		case quiet < activeFor:
			used, weight := float64(n.last.rows)/passed.Seconds(), weightOf(n.rule.GetPriority())
			active, total, weights, greediest = active+1, total+used, weights+weight, max(greediest, used/weight)
			if n.isLow() {
				activeLow, greediestLow = activeLow+1, max(greediestLow, used)
			}
		case quiet > forgetAfter && n.rule == nil:
			delete(names, name)
		}
	}
	s.peak = max(total, s.peak*math.Exp2(-passed.Seconds()/peakHalfLife.Seconds()))
	switch {
	case active < 2:
		s.level = 0
	case loaded:
		if s.level == 0 || greediest < s.level/unusedLevel {
			s.level = greediest
		}
		if !s.loaded {
			s.edge = s.level
		}
		// A node is also loaded behind a failover, where no cut helps. So each name keeps its weight's part of the peak, and is never starved.
		s.level = max(s.level*shareCut, s.peak/weights, 1)
	case s.level > s.peak: // No name would be held back even if it were alone.
		s.level = 0
	case math.Abs(s.level-s.edge) < nearEdge*s.edge:
		s.level *= edgeGrowth
	default:
		s.level *= shareGrowth
	}
	s.loaded = loaded
	if activeLow == 0 || activeLow == active {
		s.spare = 0
	} else {
		s.followIdle(spareFactor(idle()), greediestLow, max(s.peak/weights, 1))
	}
	for _, n := range names {
		limit := s.level * weightOf(n.rule.GetPriority())
		if n.isLow() && s.spare > 0 {
			limit = min(cmp.Or(limit, s.spare), s.spare)
		}
		n.share.set(now, limit, shareBurst)
	}
}

// followIdle moves the limit of the names of low priority, of which the greediest has used so much.
func (s *division) followIdle(factor, used, least float64) {
	unused := s.spare == 0 || used < s.spare/unusedLevel
	switch {
	case !unused:
		s.spare = max(s.spare*factor, least)
	case factor < 1:
		s.spare = max(used*factor, least)
	default:
		s.spare = 0
	}
}

func (n *caller) isLow() bool { return n.rule.GetPriority() == api.CallerRule_LOW }
