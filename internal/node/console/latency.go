package console

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

const (
	// Of more nodes or callers than these, the slowest and the busiest get lanes.
	nodeLanes, callerLanes = 12, 5
	// hourJobs and hourEvents bound what is read of each, from the newest.
	hourJobs, hourEvents = 500, 1000
	// A lane's cells have so many shades.
	tones = 5
)

// lastHour is all that the latency page draws on. Its slices are indexed by age, in steps.
type lastHour struct {
	// now is the end of the axis, which is ahead of the reading by up to half a step, or behind it.
	now     hlc.Timestamp
	ahead   time.Duration
	nodes   []nodeHour
	callers map[string][]float64 // requests a second, at all nodes
	jobs    []*api.Job
	events  []*api.ClusterEvent // newest first
	Silent  []uint32
	// Errs says what could not be read.
	Errs []error
}

type nodeHour struct {
	id    uint32
	steps []*wire.HourStep // nil where the node has no record
}

func (c *Console) loadHour(ctx context.Context, _ string) (*lastHour, error) {
	// The axis ends at a whole step, so that a slowdown keeps its times from one reading to the next.
	now, step := c.cfg.Now(), hlc.Timestamp(monitor.Step)
	h := &lastHour{now: (now + step/2) / step * step, callers: map[string][]float64{}}
	h.ahead = hlc.Time(h.now).Sub(hlc.Time(now))
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var jobsErr, eventsErr error
	var reads sync.WaitGroup
	reads.Go(func() { h.jobs, jobsErr = c.recentJobs(ctx) })
	reads.Go(func() { h.events, eventsErr = c.cfg.Events(ctx, h.ago(monitor.Steps), hlc.Max, hourEvents) })
	var hours []*wire.HourResponse
	hours, h.Silent = c.cfg.Hour(ctx)
	for _, answer := range hours {
		h.place(answer)
	}
	slices.SortFunc(h.nodes, func(a, b nodeHour) int { return cmp.Compare(a.id, b.id) })
	reads.Wait()
	if jobsErr != nil {
		h.Errs = append(h.Errs, fmt.Errorf("the jobs cannot be read: %w", jobsErr))
	}
	if eventsErr != nil {
		h.Errs = append(h.Errs, fmt.Errorf("the events cannot be read: %w", eventsErr))
	} else if len(h.events) == hourEvents {
		h.Errs = append(h.Errs, fmt.Errorf("only the newest %d events are marked", hourEvents))
	}
	return h, nil
}

func (c *Console) recentJobs(ctx context.Context) ([]*api.Job, error) {
	jobs, err := c.cfg.Unfinished(ctx)
	if err != nil {
		return nil, err
	}
	unfinished := len(jobs)
	for record, err := range c.cfg.Older(ctx, math.MaxUint64, hourJobs) {
		if err != nil {
			return jobs, err
		}
		if !slices.ContainsFunc(jobs[:unfinished], func(j *api.Job) bool { return j.Id == record.Job.Id }) {
			jobs = append(jobs, record.Job)
		}
	}
	return jobs, nil
}

// place goes by ages, so that a wrong clock cannot misplace a node. A node that stood still has one long step, which fills several.
func (h *lastHour) place(answer *wire.HourResponse) {
	const stepMs = int(monitor.Step / time.Millisecond)
	node, age := nodeHour{answer.Node, make([]*wire.HourStep, monitor.Steps)}, int(answer.AgeMs)+int(h.ahead.Milliseconds())
	for _, s := range answer.Steps {
		newest := (age + stepMs/2) / stepMs
		age += int(s.LengthMs)
		for i := newest; i < min(max((age+stepMs/2)/stepMs, newest+1), monitor.Steps); i++ {
			if known := node.steps[i]; known != nil {
				if p99Of(s) > p99Of(known) {
					node.steps[i] = s
				}
				continue
			}
			node.steps[i] = s
			for j, caller := range s.Callers {
				name := answer.Callers[caller]
				if h.callers[name] == nil {
					h.callers[name] = make([]float64, monitor.Steps)
				}
				h.callers[name][i] += 1000 * float64(s.Calls[j]) / float64(s.LengthMs)
			}
		}
	}
	h.nodes = append(h.nodes, node)
}

func micros(us uint32) time.Duration { return time.Duration(us) * time.Microsecond }

func readP99(s *wire.HourStep) time.Duration { return micros(s.GetReadP99Us()) }

func commitP99(s *wire.HourStep) time.Duration { return micros(s.GetCommitP99Us()) }

func p99Of(s *wire.HourStep) time.Duration { return max(readP99(s), commitP99(s)) }

// ago returns the time so many steps before the reading.
func (h *lastHour) ago(steps int) hlc.Timestamp {
	return h.now - min(h.now, hlc.Timestamp(time.Duration(steps)*monitor.Step))
}

// ageOf is the inverse of ago, with fractions.
func (h *lastHour) ageOf(t hlc.Timestamp) float64 {
	return max(hlc.Time(h.now).Sub(hlc.Time(t)).Seconds()/monitor.Step.Seconds(), 0)
}

// worst returns, for each age, the highest latency of any node.
func (h *lastHour) worst(of func(*wire.HourStep) time.Duration) []time.Duration {
	highest := make([]time.Duration, monitor.Steps)
	for _, n := range h.nodes {
		for age, s := range n.steps {
			highest[age] = max(highest[age], of(s))
		}
	}
	return highest
}

// latencyPage has lanes that share one axis of time. Each is a drawing that is Steps wide, and is stretched to the page.
type latencyPage struct {
	Hour           result[*lastHour]
	Minutes, Steps int
	Axis           []string
	Grid           []string
	Lines          []series
	Slowdowns      []slowdown
	Groups         []laneGroup
}

type laneGroup struct {
	Title string
	Lanes []timeLane
}

type timeLane struct {
	Name  string
	Cells []laneCell
}

type laneCell struct {
	X, Width     float64
	Class, Title string
}

func (c *Console) latency(r *http.Request) any {
	page := &latencyPage{Hour: c.hour.get(r.Context(), ""), Minutes: 60}
	if minutes, _ := strconv.Atoi(r.URL.Query().Get("minutes")); minutes == 10 { // Anything else gives the hour.
		page.Minutes = minutes
	}
	page.Steps = page.Minutes * int(time.Minute/monitor.Step)
	h := page.Hour.Value
	if h == nil {
		return page
	}
	const labels = 4
	for i := range labels + 1 {
		page.Axis = append(page.Axis, showClock(h.ago(page.Steps*(labels-i)/labels)))
	}
	page.drawLines(h)
	page.Slowdowns = h.slowdowns(page.Steps)
	page.Groups = []laneGroup{page.nodeLanes(h), page.callerLanes(h), page.jobLanes(h), page.eventLanes(h)}
	return page
}

func (p *latencyPage) drawLines(h *lastHour) {
	reads, commits := h.worst(readP99)[:p.Steps], h.worst(commitP99)[:p.Steps]
	vertical := logarithmic(millis(max(slices.Max(reads), slices.Max(commits))))
	for i := gridSteps; i >= 0; i-- {
		p.Grid = append(p.Grid, showMillis(vertical.value(float64(i)))+" ms")
	}
	line := func(name, class string, values []time.Duration) series {
		var path strings.Builder
		for age, v := range values {
			y := gridSteps - vertical.steps(millis(v))
			switch {
			case v == 0:
			case age == 0 || values[age-1] == 0:
				fmt.Fprintf(&path, "M%d %.2fh-1", p.Steps-age, y)
			default:
				fmt.Fprintf(&path, "V%.2fh-1", y)
			}
		}
		return series{Name: name, Class: class, Path: path.String()}
	}
	p.Lines = []series{line("reads", "read", reads), line("commits", "write", commits)}
}

// newLane joins neighbouring steps of one class into a cell. An empty class leaves a gap.
func (p *latencyPage) newLane(name string, classOf func(age int) string) timeLane {
	l, last := timeLane{Name: name}, ""
	for age := p.Steps - 1; age >= 0; age-- {
		switch class := classOf(age); class {
		case "":
			last = ""
		case last:
			l.Cells[len(l.Cells)-1].Width++
		default:
			l.Cells, last = append(l.Cells, laneCell{X: float64(p.Steps - 1 - age), Width: 1, Class: class}), class
		}
	}
	return l
}

// classOfStep has a shade for each power of ten from 1 ms.
func classOfStep(s *wire.HourStep) string {
	switch {
	case s == nil:
		return "uncovered"
	case stalled(s):
		return "failed"
	case p99Of(s) == 0:
		return ""
	}
	return "heat" + strconv.Itoa(min(max(int(math.Floor(math.Log10(millis(p99Of(s)))))+1, 0), tones-1))
}

func (p *latencyPage) nodeLanes(h *lastHour) laneGroup {
	group, nodes := laneGroup{Title: "Nodes, by p99"}, slices.Clone(h.nodes)
	var others []nodeHour
	if len(nodes) > nodeLanes {
		trouble := map[uint32]time.Duration{}
		for _, n := range nodes {
			for _, s := range n.steps[:p.Steps] {
				trouble[n.id] += p99Of(s) + time.Duration(s.GetStalledMs())*time.Millisecond
			}
		}
		slices.SortStableFunc(nodes, func(a, b nodeHour) int { return cmp.Compare(trouble[b.id], trouble[a.id]) })
		nodes, others = nodes[:nodeLanes-1], nodes[nodeLanes-1:]
	}
	for _, n := range nodes {
		group.Lanes = append(group.Lanes, p.newLane(fmt.Sprint("node ", n.id), func(age int) string { return classOfStep(n.steps[age]) }))
	}
	if len(others) > 0 {
		group.Lanes = append(group.Lanes, p.newLane(fmt.Sprint(len(others), " others"), func(age int) string {
			var worst *wire.HourStep
			for _, n := range others {
				if s := n.steps[age]; worst == nil || stalled(s) || !stalled(worst) && p99Of(s) > p99Of(worst) {
					worst = s
				}
			}
			return classOfStep(worst)
		}))
	}
	return group
}

func (p *latencyPage) callerLanes(h *lastHour) laneGroup {
	peaks, highest := map[string]float64{}, 0.0
	var names []string
	for name, rates := range h.callers {
		if peaks[name] = slices.Max(rates[:p.Steps]); peaks[name] > 0 {
			names, highest = append(names, name), max(highest, peaks[name])
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(peaks[b], peaks[a]), cmp.Compare(a, b)) })
	group := laneGroup{Title: fmt.Sprintf("Callers, by requests: the darkest is %s a second", showRate(highest))}
	for _, name := range names[:min(len(names), callerLanes)] {
		group.Lanes = append(group.Lanes, p.newLane(name, func(age int) string {
			if rate := h.callers[name][age]; rate > 0 {
				return "heat" + strconv.Itoa(min(int(tones*rate/highest), tones-1))
			}
			return ""
		}))
	}
	return group
}

// mark adds a cell between two ages to the lane of a name. It is wide enough to see.
func (p *latencyPage) mark(group *laneGroup, name string, from, to float64, class, title string) {
	i := slices.IndexFunc(group.Lanes, func(l timeLane) bool { return l.Name == name })
	if i < 0 {
		i, group.Lanes = len(group.Lanes), append(group.Lanes, timeLane{Name: name})
	}
	steps := float64(p.Steps)
	width := max(min(from, steps)-to, steps/200)
	group.Lanes[i].Cells = append(group.Lanes[i].Cells, laneCell{min(max(steps-from, 0), steps-width), width, class, title})
}

func (p *latencyPage) jobLanes(h *lastHour) laneGroup {
	group := laneGroup{Title: "Jobs"}
	for _, j := range h.jobs {
		if ended := h.ageOf(jobRow{Job: j}.end(h.now)); ended < float64(p.Steps) {
			p.mark(&group, j.Kind, h.ageOf(j.Created), ended, "introduced", describeJob(j))
		}
	}
	return group
}

func (p *latencyPage) eventLanes(h *lastHour) laneGroup {
	group := laneGroup{Title: "Events"}
	for _, e := range h.events {
		if age := h.ageOf(e.Timestamp); age < float64(p.Steps) && e.Kind != "job" {
			p.mark(&group, e.Kind, age, age, "commit", showClock(e.Timestamp)+" "+e.Message)
		}
	}
	return group
}
