package workload

import (
	"slices"
	"sync"
	"time"
)

// Phase is one step of a run. Its start lets it be laid beside what the machines have recorded.
type Phase struct {
	Name    string    `json:"name"`
	Started time.Time `json:"started"`
	Seconds float64   `json:"duration_s"`
}

// phases collects the steps that have ended. It is safe for concurrent use.
type phases struct {
	mu    sync.Mutex
	ended []Phase
}

func (p *phases) begin(name string) (end func()) {
	started := time.Now()
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = append(p.ended, Phase{name, started, rounded(time.Since(started).Seconds())})
	}
}

// list returns them and some backups, of which the first is full, in the order in which they began.
func (p *phases) list(backups []Backup) []Phase {
	p.mu.Lock()
	defer p.mu.Unlock()
	all, name := slices.Clone(p.ended), "full backup"
	for _, b := range backups {
		all, name = append(all, Phase{name, b.Started, b.Seconds}), "incremental"
	}
	slices.SortFunc(all, func(a, b Phase) int { return a.Started.Compare(b.Started) })
	return all
}
