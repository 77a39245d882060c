package liveness

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// uptimes is when the store may have let timestamps be served. To a disk that was put back, its lost history is a time when it was down (F5).
type uptimes struct {
	// earlier is oldest first.
	earlier []*wire.Uptime
	// began is the start of the present run.
	began hlc.Timestamp
}

// newUptimes ends the last run at its bound. A release that noted no start counts as having run all the time before.
func newUptimes(identity, promises *wire.LivenessNote) uptimes {
	earlier := identity.Uptimes
	if identity.Incarnation != 0 {
		earlier = append(earlier, &wire.Uptime{From: promises.Began, Until: promises.Bound})
	}
	if len(earlier) > maxLineage {
		earlier = withoutShortestOutage(earlier)
	}
	return uptimes{earlier: earlier}
}

// withoutShortestOutage joins two runs, so that a loop of crashes pushes no long outage out.
func withoutShortestOutage(runs []*wire.Uptime) []*wire.Uptime {
	before := func(i int) int64 { return int64(runs[i].From - runs[i-1].Until) }
	shortest := 1
	for i := 2; i < len(runs); i++ {
		if before(i) < before(shortest) {
			shortest = i
		}
	}
	a, b := runs[shortest-1], runs[shortest]
	return slices.Replace(runs, shortest-1, shortest+1, &wire.Uptime{From: min(a.From, b.From), Until: max(a.Until, b.Until)})
}

// observe keeps the lowest estimate of the start, so a clock that was ahead then makes no outage of the present run.
func (u *uptimes) observe(now instant) {
	u.began = min(cmp.Or(u.began, hlc.Max), max(hlc.Add(now.wall, -now.mono), 1))
}

func (u *uptimes) at(t hlc.Timestamp) wire.Uptime_State {
	switch {
	case t >= u.began || slices.ContainsFunc(u.earlier, func(run *wire.Uptime) bool { return run.From <= t && t <= run.Until }):
		return wire.Uptime_UP
	case len(u.earlier) == 0 || t < u.earlier[0].From:
		return wire.Uptime_UNMADE
	default:
		return wire.Uptime_DOWN
	}
}

// around returns a period that holds t, and for all of which at says the same.
func (u *uptimes) around(t hlc.Timestamp) *wire.Uptime {
	if t >= u.began {
		return &wire.Uptime{From: u.began, Until: hlc.Max}
	}
	gap := &wire.Uptime{Until: u.began - 1}
	for _, run := range u.earlier {
		switch {
		case run.Until < t:
			gap.From = max(gap.From, run.Until+1)
		case t < run.From:
			gap.Until = min(gap.Until, run.From-1)
		default:
			return run.CloneVT()
		}
	}
	return gap
}

// StateAt says whether the store was running at a time, as far as its disk knows, and for how long around it.
func (t *Table) StateAt(at hlc.Timestamp) (wire.Uptime_State, *wire.Uptime) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.uptimes.at(at), t.machine.uptimes.around(at)
}

// Restarts returns when each run but the first began.
func (t *Table) Restarts() (began []hlc.Timestamp) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, run := range t.machine.uptimes.earlier {
		began = append(began, run.From)
	}
	return append(began, t.machine.uptimes.began)[1:]
}
