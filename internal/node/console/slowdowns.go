package console

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

const (
	// A step is slow if the slowest node's p99 is slowFactor times the usual one, and longer by slowMargin.
	slowFactor, slowMargin = 3, 2 * time.Millisecond
	// A node is named for a stall or a write to its disk of so many milliseconds.
	namedMs = 100
	// A caller is named if it made surgeFactor times its usual requests, and the rise is a surgeShare of all callers' requests.
	surgeFactor, surgeShare = 3, 0.2
	// On an idle cluster any caller has that share, so the rise must also be of so many requests a second.
	leastSurge = 100
	// A page lists so many slowdowns, and each so many nodes, jobs and callers.
	listedSlowdowns, listedCauses = 20, 3
)

// slowdown is a run of slow steps, and what was unusual during it.
type slowdown struct {
	From, To hlc.Timestamp
	// X and Width place it in a lane.
	X, Width     int
	Read, Commit struct{ Worst, Usual time.Duration }
	// Node had the highest p99.
	Node   uint32
	Causes []string
	Events int
}

func stalled(s *wire.HourStep) bool { return s.GetLongestStallMs() >= namedMs }

// usualOf returns the lower quartile of the steps with requests, which holds even if most of the hour was slow.
func usualOf(p99s []time.Duration) time.Duration {
	sorted := slices.DeleteFunc(slices.Sorted(slices.Values(p99s)), func(d time.Duration) bool { return d == 0 })
	if len(sorted) == 0 {
		return 0
	}
	return sorted[len(sorted)/4]
}

// slowdowns returns those within so many steps, newest first. A stall counts even if callers were spared it.
func (h *lastHour) slowdowns(steps int) (found []slowdown) {
	reads, commits := h.worst(readP99), h.worst(commitP99)
	usualRead, usualCommit := usualOf(reads), usualOf(commits)
	isSlow := func(p99, usual time.Duration) bool { return p99 > max(slowFactor*usual, usual+slowMargin) }
	slow := make([]bool, monitor.Steps+2)
	for age := range monitor.Steps {
		slow[age] = isSlow(reads[age], usualRead) || isSlow(commits[age], usualCommit) ||
			slices.ContainsFunc(h.nodes, func(n nodeHour) bool { return stalled(n.steps[age]) })
	}
	for newest := 0; newest < steps; newest++ {
		if !slow[newest] {
			continue
		}
		end := newest + 1
		for slow[end] {
			end++
		}
		s := slowdown{From: h.ago(end), To: h.ago(newest), X: max(steps-end, 0), Width: min(end, steps) - newest}
		s.Read.Worst, s.Read.Usual = slices.Max(reads[newest:end]), usualRead
		s.Commit.Worst, s.Commit.Usual = slices.Max(commits[newest:end]), usualCommit
		h.explain(&s, newest, end, slow)
		found, newest = append(found, s), end
	}
	// On a noisy machine, blips must not push out the slowdowns that matter.
	weight := func(s slowdown) time.Duration { return time.Duration(s.Width) * (s.Read.Worst + s.Commit.Worst) }
	slices.SortStableFunc(found, func(a, b slowdown) int { return cmp.Compare(weight(b), weight(a)) })
	found = found[:min(len(found), listedSlowdowns)]
	slices.SortFunc(found, func(a, b slowdown) int { return cmp.Compare(b.From, a.From) })
	return found
}

// causes are of one kind, and have weights by which the greatest are named.
type causes []cause

type cause struct {
	weight float64
	text   string
}

func (cs causes) greatest(kind string) (texts []string) {
	slices.SortFunc(cs, func(a, b cause) int { return cmp.Or(cmp.Compare(b.weight, a.weight), cmp.Compare(a.text, b.text)) })
	for _, c := range cs[:min(len(cs), listedCauses)] {
		texts = append(texts, c.text)
	}
	if len(cs) > listedCauses {
		texts = append(texts, fmt.Sprintf("So did %d more %s.", len(cs)-listedCauses, kind))
	}
	return texts
}

func (h *lastHour) explain(s *slowdown, newest, end int, slow []bool) {
	var stalls, disks, jobs causes
	for _, n := range h.nodes {
		var inAll, longest, disk uint32
		for _, step := range slices.Compact(slices.Clone(n.steps[newest:end])) {
			inAll, longest, disk = inAll+step.GetStalledMs(), max(longest, step.GetLongestStallMs()), max(disk, step.GetDiskMs())
			if p99 := p99Of(step); p99 > 0 && p99 == max(s.Read.Worst, s.Commit.Worst) {
				s.Node = n.id
			}
		}
		if longest >= namedMs {
			stalls = append(stalls, cause{float64(inAll), fmt.Sprintf("Node %d stood still for at least %s in all, and %d ms at a stretch.",
				n.id, showAge(time.Duration(inAll)*time.Millisecond), longest)})
		}
		// A write that a stall has held up says nothing of the disk.
		if disk >= namedMs && disk > 2*longest {
			disks = append(disks, cause{float64(disk), fmt.Sprintf("Node %d took %d ms for a write to its disk.", n.id, disk)})
		}
	}
	// The nodes' steps are placed to within half of one.
	from, to := float64(end)+0.5, float64(newest)-0.5
	for _, j := range h.jobs {
		began, ended := h.ageOf(j.Created), h.ageOf(jobRow{Job: j}.end(h.now))
		if began > to && ended < from {
			// A job that ran at just that time comes before a short one, and before one that always runs.
			match := (min(began, from) - max(ended, to)) / (max(began, from) - min(ended, to))
			jobs = append(jobs, cause{match, describeJob(j)})
		}
	}
	for _, e := range h.events {
		if e.Timestamp > s.From && e.Timestamp <= s.To {
			s.Events++
		}
	}
	s.Causes = slices.Concat(stalls.greatest("nodes"), disks.greatest("nodes"), h.surges(newest, end, slow).greatest("callers"), jobs.greatest("jobs"))
}

// surges finds the callers that asked for far more between two ages than at the times that were not slow.
func (h *lastHour) surges(newest, end int, slow []bool) (found causes) {
	var quiet []int
	for age := range monitor.Steps {
		if !slow[age] && slices.ContainsFunc(h.nodes, func(n nodeHour) bool { return p99Of(n.steps[age]) > 0 }) {
			quiet = append(quiet, age)
		}
	}
	all := 0.0
	for _, rates := range h.callers {
		all += slices.Max(rates[newest:end])
	}
	for name, rates := range h.callers {
		peak := slices.Max(rates[newest:end])
		if peak < surgeShare*all || len(quiet) == 0 {
			continue
		}
		calm := make([]float64, len(quiet))
		for i, age := range quiet {
			calm[i] = rates[age]
		}
		slices.Sort(calm)
		if usual := calm[len(calm)/2]; peak > surgeFactor*usual && peak-usual >= max(surgeShare*all, leastSurge) {
			found = append(found, cause{peak - usual, fmt.Sprintf("Caller %s made up to %s requests a second, and usually makes %s.", name, showRate(peak), showRate(usual))})
		}
	}
	return found
}

func describeJob(j *api.Job) string {
	by, until := "", "is still "+j.State.Name()
	if j.Author != "" {
		by = " by " + j.Author
	}
	if j.State.Finished() {
		until = j.State.Name() + " at " + showClock(j.Finished)
	}
	if j.State == api.Job_CANCELLED {
		until = "was " + until
	}
	return fmt.Sprintf("Job %d (%s%s) began at %s and %s: %s", j.Id, j.Kind, by, showClock(j.Created), until, j.Description)
}
