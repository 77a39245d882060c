package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/programs/workload"
)

type machine struct {
	name    string
	samples []sample
}

// during returns the seconds between the samples that enclose a phase, and false if there are none on one side.
func (m machine) during(phase workload.Phase) (sample, bool) {
	at := func(t time.Time) int {
		i, _ := slices.BinarySearchFunc(m.samples, t, func(s sample, t time.Time) int { return s.Time.Compare(t) })
		return i
	}
	first, last := at(phase.Started.Add(1))-1, at(phase.Started.Add(time.Duration(phase.Seconds*float64(time.Second))))
	if first < 0 || last == len(m.samples) || first >= last {
		return sample{}, false
	}
	return m.samples[last].plus(-1, m.samples[first]), true
}

func (s sample) plus(times float64, o sample) sample {
	return sample{s.Time, s.Code + times*o.Code, s.Busy + times*o.Busy, s.Disk + times*o.Disk, s.Stolen + times*o.Stolen, s.Idle + times*o.Idle}
}

func (s sample) percent(part float64) float64 {
	return 100 * part / (s.Busy + s.Disk + s.Stolen + s.Idle)
}

// table has a row in Markdown for each phase that some machine has samples of. Its shares are of all their cores.
func table(phases []workload.Phase, machines []machine) string {
	var text strings.Builder
	text.WriteString("| Phase | Took, s | Code | Kernel and others | Disk | Stolen | Idle | Least idle |\n|---|---|---|---|---|---|---|---|\n")
	for _, phase := range phases {
		var sum, fullest sample
		var name string
		for _, m := range machines {
			own, ok := m.during(phase)
			if !ok {
				continue
			}
			if sum = sum.plus(1, own); name == "" || own.percent(own.Idle) < fullest.percent(fullest.Idle) {
				name, fullest = m.name, own
			}
		}
		if name != "" {
			fmt.Fprintf(&text, "| %s | %.1f | %.0f | %.0f | %.0f | %.0f | %.0f | %s: %.0f idle, %.0f stolen |\n", phase.Name, phase.Seconds,
				sum.percent(sum.Code), sum.percent(sum.Busy-sum.Code), sum.percent(sum.Disk), sum.percent(sum.Stolen), sum.percent(sum.Idle),
				name, fullest.percent(fullest.Idle), fullest.percent(fullest.Stolen))
		}
	}
	return text.String()
}
