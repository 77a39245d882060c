package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	axisLeft, axisWidth = 90.0, 1000.0
	axisSteps           = 5
	// minMark keeps a moment visible, and markerWidth sets it off from a period.
	minMark, markerWidth = 4.0, 5.0
	listedLinks          = 200
)

// timeline draws one chain. It has no rows if damage has left the chain no link.
type timeline struct {
	chain.Chain
	Bytes  uint64
	Rows   []timelineRow
	Ticks  []tick
	Listed []chain.Link // newest first

	start, end hlc.Timestamp
}

type timelineRow struct {
	Label string
	Y     int
	Marks []mark
}

type mark struct {
	X, Width     float64
	Class, Title string
}

// newTimeline draws the newest chain up to now, to show what no backup holds yet.
func newTimeline(ch chain.Chain, jobs []*api.Job, now hlc.Timestamp, newest bool) timeline {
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
	t.Rows = []timelineRow{
		{"Restorable", 0, t.windows()}, {"Links", 26, t.links()}, {"Introduced", 52, t.introductions()}, {"Imports", 78, t.imports(jobs, now)},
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

func (t *timeline) period(from, to hlc.Timestamp, class, what string) mark {
	title := fmt.Sprintf("%s, %s to %s", what, hlc.Format(from), hlc.Format(to))
	return mark{t.x(from), max(t.x(to)-t.x(from), minMark), class, title}
}

func (t *timeline) moment(at hlc.Timestamp, class, what string) mark {
	return mark{t.x(at) - markerWidth/2, markerWidth, class, what + " at " + hlc.Format(at)}
}

func (t *timeline) windows() (marks []mark) {
	whole := chain.Catalog{t.Chain}.Windows(nil)[0]
	if t.start < whole.Start {
		marks = append(marks, t.period(t.start, whole.Start, "partial", "Restorable for some of the chain's keys"))
	}
	marks = append(marks, t.period(whole.Start, whole.End, "window", "Restorable"))
	if whole.End < t.end {
		marks = append(marks, t.period(whole.End, t.end, "uncovered", "Not backed up yet"))
	}
	return marks
}

func (t *timeline) links() (marks []mark) {
	for _, l := range t.Links {
		class := "link"
		if l.Link == 0 || l.IsBase() {
			class = "full"
		}
		marks = append(marks, t.period(l.Start, l.End, class, fmt.Sprintf("Link %d, %s", l.Link, humanize.IBytes(l.Bytes))))
	}
	return marks
}

func (t *timeline) introductions() (marks []mark) {
	for _, l := range t.Links {
		if len(l.Introduced) > 0 {
			marks = append(marks, t.moment(l.Start, "introduced", fmt.Sprintf("Link %d introduces %s", l.Link, showSpans(l.Introduced))))
		}
	}
	return marks
}

// imports shows how long each import or restore ran, from its job, and when its rows appeared, from
// the chain's own ledger.
func (t *timeline) imports(jobs []*api.Job, now hlc.Timestamp) (marks []mark) {
	for _, j := range slices.Backward(jobs) {
		if end := endOf(j, now); j.Kind != "backup" && j.Created <= t.end && end >= t.start {
			marks = append(marks, t.period(j.Created, end, j.State.Name(), fmt.Sprintf("The %s %d (%s)", j.Kind, j.Id, j.State.Name())))
		}
	}
	for _, outcome := range t.Last().Ledger {
		if t.start < outcome.Committed && outcome.Committed <= t.end {
			marks = append(marks, t.moment(outcome.Committed, "committed", fmt.Sprintf("Job %d committed", outcome.Import)))
		}
	}
	return marks
}
