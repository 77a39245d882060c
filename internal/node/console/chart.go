package console

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/node/monitor"
)

// A chart's plot, in the units of its viewBox.
const (
	plotLeft, plotWidth = 56.0, 494.0
	plotTop, plotHeight = 10.0, 150.0
	gridSteps           = 4
)

// tick is a labelled place on an axis.
type tick struct {
	At    float64
	Label string
}

// series is a value for each period, newest first. NaN leaves a gap.
type series struct {
	Name, Class string
	values      []float64
	Path        string
}

type chart struct {
	Title   string
	Series  []series
	Grid    []tick
	Minutes []tick
	// IncompleteWidth is that of the oldest times, whose values leave some nodes out.
	IncompleteWidth float64

	periodWidth float64
}

// axis maps values to grid steps, and back.
type axis struct{ steps, value func(float64) float64 }

func linear(highest float64) axis {
	step := roundStep(highest / gridSteps)
	return axis{func(v float64) float64 { return v / step }, func(steps float64) float64 { return steps * step }}
}

// logarithmic keeps one slow moment from flattening the rest. Values too small for it lie on its floor.
func logarithmic(highest float64) axis {
	floor := math.Ceil(math.Log10(max(highest, 10))) - gridSteps
	return axis{
		func(v float64) float64 { return max(math.Log10(v)-floor, 0) },
		func(steps float64) float64 { return math.Pow(10, floor+steps) },
	}
}

func (a axis) y(v float64) float64 { return plotTop + plotHeight*(1-a.steps(v)/gridSteps) }

func newChart(title string, fit func(highest float64) axis, label func(float64) string, all ...series) chart {
	periods, highest := 0, 0.0
	for _, s := range all {
		periods = max(periods, len(s.values))
		for _, v := range s.values {
			if v > highest {
				highest = v
			}
		}
	}
	c, vertical := chart{Title: title, Series: all}, fit(highest)
	for i := range gridSteps + 1 {
		v := vertical.value(float64(i))
		c.Grid = append(c.Grid, tick{vertical.y(v), label(v)})
	}
	if vertical.value(0) > 0 {
		c.Grid[0].Label = "≤" + c.Grid[0].Label
	}
	minutes := max(int(math.Ceil((time.Duration(periods) * monitor.Period).Minutes())), 1)
	for m := 1; m <= minutes; m++ {
		c.Minutes = append(c.Minutes, tick{plotLeft + plotWidth*(1-float64(m)/float64(minutes)), fmt.Sprintf("−%dm", m)})
	}
	c.periodWidth = plotWidth * monitor.Period.Minutes() / float64(minutes)
	for i := range all {
		all[i].trace(c.periodWidth, vertical)
	}
	return c
}

// markIncomplete shades a period and all before it.
func (c *chart) markIncomplete(age int) { c.IncompleteWidth = plotWidth - float64(age)*c.periodWidth }

// roundStep returns the least of 1, 2, 5, 10, 20 and so on, or their fractions, that is at least x.
func roundStep(x float64) float64 {
	if x <= 0 {
		return 1
	}
	power := math.Pow(10, math.Floor(math.Log10(x)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*power >= x {
			return factor * power
		}
	}
	return 10 * power
}

func (s *series) trace(periodWidth float64, vertical axis) {
	var path strings.Builder
	for age, v := range s.values {
		if math.IsNaN(v) {
			continue
		}
		point := fmt.Sprintf("%.1f %.1f", plotLeft+plotWidth-float64(age)*periodWidth, vertical.y(v))
		// A line of no length shows a lone value as a dot.
		if age == 0 || math.IsNaN(s.values[age-1]) {
			path.WriteString("M" + point)
		}
		path.WriteString("L" + point)
	}
	s.Path = path.String()
}
