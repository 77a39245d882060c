package cli

import (
	"os"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"github.com/tallowmere/waybill/internal/client/apijson"
)

// progressLineEvery spaces out progress where it is written as lines, which end up in logs.
const progressLineEvery = 2 * time.Second

// progress shows on standard error how far some work has come: as a bar with rate and time left on
// a terminal, and otherwise as an occasional line. Only one goroutine may use it at a time.
type progress struct {
	app         *app
	label, unit string
	lastLine    time.Time
	// drawn says that standard error is a terminal.
	drawn, totalKnown bool
	bars              *mpb.Progress
	bar               *mpb.Bar
}

// progress starts showing work that is counted in unit, such as "bytes" or "rows". The caller must
// call finish before it prints anything else.
func (a *app) progress(label, unit string) *progress {
	return &progress{app: a, label: label, unit: unit, lastLine: time.Now(), drawn: !a.json && isTerminal(a.stderr)}
}

// draw starts a bar or, while the total is unknown, a spinner.
func (p *progress) draw(totalKnown bool) {
	p.finish()
	p.bars, p.totalKnown = mpb.New(mpb.WithOutput(p.app.stderr), mpb.WithWidth(40)), totalKnown
	done, counts, rate := decor.CurrentNoUnit("%d "+p.unit), decor.CountersNoUnit("%d / %d "+p.unit), decor.AverageSpeed(0, "%.0f/s")
	if p.unit == "bytes" {
		done, counts, rate = decor.CurrentKibiByte("% .1f"), decor.CountersKibiByte("% .1f / % .1f"), decor.AverageSpeed(decor.SizeB1024(0), "% .1f")
	}
	if !totalKnown {
		p.bar = p.bars.AddSpinner(0, mpb.BarWidth(1), mpb.PrependDecorators(decor.Name(p.label+" "), done), mpb.AppendDecorators(rate))
		return
	}
	p.bar = p.bars.AddBar(0,
		mpb.PrependDecorators(decor.Name(p.label+" "), counts),
		mpb.AppendDecorators(rate, decor.Name(", "), decor.AverageETA(decor.ET_STYLE_GO), decor.Name(" left")))
}

// set reports the amount done out of total, which is zero while unknown.
func (p *progress) set(done, total int64) {
	if p.drawn {
		if p.bar == nil || p.totalKnown != (total > 0) {
			p.draw(total > 0)
		}
		p.bar.SetTotal(max(total, done), false)
		p.bar.SetCurrent(done)
		return
	}
	if time.Since(p.lastLine) < progressLineEvery {
		return
	}
	p.lastLine = time.Now()
	switch {
	case p.app.json:
		_ = apijson.Write(p.app.stderr, map[string]any{
			"progress": map[string]any{"step": p.label, "done": done, "total": total, "unit": p.unit},
		})
	case total > 0:
		p.app.logf("%s: %d of %d %s", p.label, done, total, p.unit)
	default:
		p.app.logf("%s: %d %s", p.label, done, p.unit)
	}
}

// finish takes the bar away. It may be called more than once.
func (p *progress) finish() {
	if p.bar != nil {
		p.bar.Abort(true)
		p.bars.Wait()
		p.bar = nil
	}
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	if !ok {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
