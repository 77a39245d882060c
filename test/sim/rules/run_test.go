package rules

import (
	"flag"
	"fmt"
	"hash"
	"hash/fnv"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seeds = flag.String("seeds", "1-200", "the first and last seed to run; a single seed prints its events")

// run is one seed's dice, clock and diary.
type run struct {
	*rand.Rand
	now    time.Duration
	events []event
	// diary digests every event, and reached counts them by kind.
	diary   hash.Hash64
	reached map[string]int
	print   bool
	err     error
}

type event struct {
	at time.Duration
	do func()
}

func newRun(seed uint64) *run {
	return &run{Rand: rand.New(rand.NewPCG(seed, 0)), diary: fnv.New64a(), reached: map[string]int{}}
}

func (r *run) oneIn(n int) bool { return r.IntN(n) == 0 }

func (r *run) upTo(d time.Duration) time.Duration { return time.Duration(r.Int64N(int64(d))) }

// after keeps the events sorted with the next one last.
func (r *run) after(d time.Duration, do func()) {
	i, _ := slices.BinarySearchFunc(r.events, r.now+d, func(e event, at time.Duration) int { return int(at - e.at) })
	r.events = slices.Insert(r.events, i, event{r.now + d, do})
}

// every calls do again and again, at most gap apart.
func (r *run) every(gap time.Duration, do func()) {
	r.after(gap/2+r.upTo(gap/2), func() {
		do()
		r.every(gap, do)
	})
}

func (r *run) until(end time.Duration) {
	for r.err == nil && len(r.events) > 0 && r.events[len(r.events)-1].at <= end {
		next := r.events[len(r.events)-1]
		r.events, r.now = r.events[:len(r.events)-1], next.at
		next.do()
	}
}

func (r *run) note(kind string, details ...any) {
	line := fmt.Sprintln(r.now, kind, details)
	r.diary.Write([]byte(line))
	r.reached[kind]++
	if r.print {
		fmt.Print(line)
	}
}

func (r *run) check(holds bool, format string, args ...any) {
	if !holds && r.err == nil {
		r.err = fmt.Errorf("at %v: %s", r.now, fmt.Sprintf(format, args...))
	}
}

// simulate runs the seeds, which between them must reach the named kinds of event.
func simulate(t *testing.T, model func(*run), rare ...string) {
	var first, last uint64
	_, err := fmt.Sscanf(*seeds, "%d-%d", &first, &last)
	require.NoError(t, err, "-seeds takes FIRST-LAST")
	reached := map[string]int{}
	for seed := first; seed <= last; seed++ {
		r := newRun(seed)
		r.reached, r.print = reached, first == last
		model(r)
		require.NoError(t, r.err, "seed %d", seed)
	}
	for _, kind := range slices.Sorted(maps.Keys(reached)) {
		t.Logf("%9d %s", reached[kind], kind)
	}
	if last-first >= 100 {
		require.Subset(t, slices.Collect(maps.Keys(reached)), rare)
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for name, model := range map[string]func(*run){"leases": leases, "transactions": transactions, "hot key": hotKey, "chains": chains, "second crash": secondCrash} {
		diary := func(seed uint64) uint64 {
			r := newRun(seed)
			model(r)
			return r.diary.Sum64()
		}
		for seed := range uint64(10) {
			first, again := diary(seed), diary(seed)
			require.Equal(t, first, again, "%s, seed %d", name, seed)
			require.NotEqual(t, first, diary(seed+1), "%s, seed %d", name, seed)
		}
	}
}
