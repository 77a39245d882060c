package hlc

import (
	"cmp"
	"slices"
	"time"
)

// No program can tell a stop of all nodes from a jump of their clocks, nor from disks that were put back with older settings.
// So a long stop counts as a jump, and after any stop, what was set before it deletes nothing newer for a while (T4).

const (
	// LongStop is the longest stop of all nodes that counts as time that has passed.
	LongStop = 24 * time.Hour
	// StopHold is how long after a stop an operator has to look at the settings and schedules.
	StopHold = 24 * time.Hour
	// stopGrain joins the stops that end together, so that a node which keeps crashing leaves few.
	stopGrain = Timestamp(time.Hour)
)

// AgesConfirmed is the setting that goes to [Jumps.Confirm].
const AgesConfirmed = "ages_confirmed"

// stops is what [Jumps] knows of the times at which no node ran.
type stops struct {
	// ranUntil is the last time at which some node is known to have run.
	ranUntil Timestamp
	// ownUntil is when this node's store last did. It stands in for ranUntil, which earlier releases did not keep.
	ownUntil Timestamp
	// running says that any stop before the cluster's present run is known.
	running bool
	// recent are in order of their ends. The slice is replaced, never changed.
	recent []Jump
}

// Record is what nodes tell each other, and save.
type Record struct {
	Jumps, Stops []Jump
	RanUntil     Timestamp
}

// Record returns all that the set holds, be it confirmed or not.
func (j *Jumps) Record() Record {
	if j == nil {
		return Record{}
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	return Record{j.all, j.recent, j.ranUntil}
}

// Merge takes in another node's record, or a saved one.
func (j *Jumps) Merge(r Record) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, jump := range r.Jumps {
		j.add(jump)
	}
	for _, stop := range r.Stops {
		j.addStop(stop)
	}
	j.ranUntil = max(j.ranUntil, r.RanUntil)
}

// NoteStop is for the node that begins a run, once it has the records of half of the members.
func (j *Jumps) NoteStop(began Timestamp) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if stop, long := j.longStopUntil(began); long {
		j.add(stop)
	}
	if j.ranUntil != 0 && j.ranUntil < began { // A run may be drawn late, beside nodes of an earlier release.
		j.addStop(Jump{j.ranUntil, began})
	}
	j.ranUntil = max(j.ranUntil, began)
}

// Run says that the node has joined a run, and has the record of one that is in it.
func (j *Jumps) Run() {
	if j != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.running = true
	}
}

// Confirm takes an operator's word that the clocks, settings and schedules were right at a time.
func (j *Jumps) Confirm(at Timestamp) {
	if j != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.confirmed = at
	}
}

// Holding returns the first stop that still holds back what was set at a time.
func (j *Jumps) Holding(set, now Timestamp) (stop Jump, ok bool) {
	if j == nil {
		return Jump{}, false
	}
	ended := j.Before(now, StopHold)
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.running && j.ranUntil != 0 {
		return Jump{j.ranUntil, now}, true
	}
	if i := slices.IndexFunc(j.recent, func(s Jump) bool { return s.To > max(set, j.confirmed, ended) }); i >= 0 {
		return j.recent[i], true
	}
	return Jump{}, false
}

func (s *stops) longStopUntil(t Timestamp) (stop Jump, long bool) {
	stop = Jump{cmp.Or(s.ranUntil, s.ownUntil), t}
	return stop, stop.From != 0 && Add(stop.From, LongStop) < t
}

func (s *stops) addStop(stop Jump) {
	var kept []Jump
	newest := stop.To
	for _, other := range s.recent {
		if newest = max(newest, other.To); other.To/stopGrain == stop.To/stopGrain {
			stop = Jump{min(stop.From, other.From), max(stop.To, other.To)}
		} else {
			kept = append(kept, other)
		}
	}
	kept = slices.DeleteFunc(append(kept, stop), func(old Jump) bool { return Add(old.To, StopHold) < newest })
	slices.SortFunc(kept, func(a, b Jump) int { return cmp.Compare(a.To, b.To) })
	s.recent = kept
}

// noteRunning follows the confirmed time, which no minority of clocks can move (T3). first is for a store's first agreement.
func (j *Jumps) noteRunning(a Agreement, first bool) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if first && a.Stale && a.Time > Timestamp(LongStop) { // A new store's time begins at zero.
		j.ownUntil = a.Time
	}
	if j.running {
		j.ranUntil = max(j.ranUntil, a.Confirmed)
	}
}

// SteadyFor is [Clock.Steady] for an age that an operator set at a time. After a stop of all nodes since then, it stays where
// that began for [StopHold], so a setting that came back with old disks deletes nothing that those had not yet given up.
func (c *Clock) SteadyFor(age time.Duration, set Timestamp) Timestamp {
	if stop, ok := c.Jumps.Holding(set, c.Now()); ok {
		return min(c.Steady(age), stop.From)
	}
	return c.Steady(age)
}
