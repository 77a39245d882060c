package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	axisLeft, axisWidth = 90.0, 1000.0
	axisSteps           = 5
	// minBar keeps a moment visible, and markerWidth sets it off from a period.
	minBar, markerWidth = 4.0, 5.0
	listedLinks         = 200
)

// timeline draws one chain. It has no rows if damage has left the chain no link.
type timeline struct {
	chain.Chain
	Bytes  uint64
	Rows   []timelineRow
	Ticks  []tick
	Listed []chain.Link // newest first
	// Earlier counts the imports that were decided before the chain's start.
	Earlier int

	start, end hlc.Timestamp
}

type timelineRow struct {
	Label string
	Y     int
	Bars  []bar
}

type bar struct {
	X, Width     float64
	Class, Title string
}

// newTimeline draws the newest chain up to now, to show what no backup holds yet.
func newTimeline(ch chain.Chain, now hlc.Timestamp, newest bool) timeline {
	t := timeline{Chain: ch}
	if len(ch.Links) == 0 {
		return t
	}
	if t.start, t.end = ch.Links[0].Start, max(ch.Last().End, ch.Links[0].Start+1); newest {
		t.end = max(t.end, now)
	}
	for _, l := range slices.Backward(ch.Links) {
		if t.Bytes += l.Bytes; len(t.Listed) < listedLinks {
			t.Listed = append(t.Listed, l)
		}
	}
	imports := t.imports()
	t.Rows = []timelineRow{
		{"Restorable", 0, t.windows()}, {"Links", 26, t.links()}, {"Introduced", 52, t.introductions()},
		// Each outcome has its own row, since a period can cover any other.
		{"Committed", 78, slices.Concat(imports["committed"], imports["partial"], imports["commit"])},
		{"Aborted", 104, imports["aborted"]}, {"Undecided", 130, slices.Concat(imports["undecided"], imports["not_committed"])},
	}
	layout := time.TimeOnly
	if time.Duration(t.end-t.start) > 12*time.Hour {
		layout = "Jan 2 15:04"
	}
	for i := range uint64(axisSteps + 1) {
		at := t.start + (t.end-t.start)/axisSteps*i
		t.Ticks = append(t.Ticks, tick{t.x(at), hlc.Time(at).Format(layout)})
	}
	return t
}

func (t *timeline) x(at hlc.Timestamp) float64 {
	return axisLeft + axisWidth*float64(min(max(at, t.start), t.end)-t.start)/float64(t.end-t.start)
}

func (t *timeline) period(from, to hlc.Timestamp, class, what string) bar {
	title := fmt.Sprintf("%s, %s to %s", what, hlc.Format(from), hlc.Format(to))
	return bar{t.x(from), max(t.x(to)-t.x(from), minBar), class, title}
}

func (t *timeline) moment(at hlc.Timestamp, class, what string) bar {
	return bar{t.x(at) - markerWidth/2, markerWidth, class, what + " at " + hlc.Format(at)}
}

func (t *timeline) windows() (bars []bar) {
	soundTo := t.start
	if sound := t.Sound(); len(sound) > 0 {
		whole := chain.Catalog{{Links: sound, Scope: chainpb.Set(sound[len(sound)-1].Scope)}}.Windows(nil)[0]
		if t.start < whole.Start {
			bars = append(bars, t.period(t.start, whole.Start, "partial", "Restorable for some of the chain's keys"))
		}
		bars, soundTo = append(bars, t.period(whole.Start, whole.End, "window", "Restorable")), whole.End
	}
	reached := max(t.Last().End, t.ReachEnd)
	if t.KnownDamage() != nil {
		bars = append(bars, t.period(soundTo, reached, "failed", "Damaged"))
	}
	if reached < t.end {
		bars = append(bars, t.period(reached, t.end, "uncovered", "Not backed up yet"))
	}
	return bars
}

// links draws a run of incremental links as one while that is too narrow to see.
func (t *timeline) links() (bars []bar) {
	for i := 0; i < len(t.Links); i++ {
		first, class := t.Links[i], "link"
		if isFull(first) {
			class = "full"
		}
		name, size := fmt.Sprint("Link ", first.Link), first.Bytes
		for !isFull(first) && i+1 < len(t.Links) && !isFull(t.Links[i+1]) && t.x(t.Links[i+1].End)-t.x(first.Start) < minBar {
			i++
			name, size = fmt.Sprintf("Links %d to %d", first.Link, t.Links[i].Link), size+t.Links[i].Bytes
		}
		bars = append(bars, t.period(first.Start, t.Links[i].End, class, name+", "+humanize.IBytes(size)))
	}
	return bars
}

func isFull(l chain.Link) bool { return l.Link == 0 || l.IsBase() }

func (t *timeline) introductions() (bars []bar) {
	for _, l := range t.Links {
		if len(l.Introduced) > 0 {
			bars = append(bars, t.moment(l.Start, "introduced", fmt.Sprintf("Link %d introduces %s", l.Link, showSpans(l.Introduced))))
		}
	}
	return bars
}

// imports returns, by class, how long each import or restore ran and when its rows appeared. It goes by what the chain
// records, as a restore does, and not by what has happened since.
func (t *timeline) imports() map[string][]bar {
	bars := map[string][]bar{}
	for _, o := range chain.StatusesOf(t.Links) {
		state, end, kind := o.State(), cmp.Or(o.Decided(), t.Last().End), api.KindImport
		if end <= t.start {
			t.Earlier++
			continue
		}
		if o.Restore {
			kind = kindRestore
		}
		began := min(hlc.Timestamp(api.JobIDTime(o.Import).UnixNano()), end)
		bars[state] = append(bars[state], t.period(began, end, state, fmt.Sprintf("The %s %d (%s)", kind, o.Import, state)))
		if o.Committed != 0 {
			bars["commit"] = append(bars["commit"], t.moment(o.Committed, "commit", fmt.Sprintf("Job %d committed", o.Import)))
		}
	}
	return bars
}
