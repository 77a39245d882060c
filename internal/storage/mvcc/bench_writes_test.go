//go:build unix

package mvcc

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// BenchmarkWriteSteps prints the CPU time that a post costs in each step of its way down the tree, as the median of several
// rounds. Run it with -benchtime 1x.
func BenchmarkWriteSteps(b *testing.B) {
	const rounds, flushes, postsPerFlush = 7, 2, 90_000
	l := newLedger(b)
	took := map[string][]time.Duration{}
	step := func(name string, posts time.Duration, op func() error) {
		start := cpuTime()
		must(b, op())
		took[name] = append(took[name], (cpuTime()-start)/posts)
	}
	for range rounds {
		for range flushes {
			step("insert", postsPerFlush, func() error {
				for range postsPerFlush {
					l.post(b)
				}
				return l.batch.Commit()
			})
			step("flush", postsPerFlush, l.Flush)
		}
		step("merge", flushes*postsPerFlush, func() error { return l.db.CompactRuns(func(int) (int, int) { return 0, flushes - 1 }) })
		must(b, l.Remove(everything, applied("removed")))
	}
	for _, name := range []string{"insert", "flush", "merge"} {
		slices.Sort(took[name])
		fmt.Printf("%-8s %.3f µs\n", name, took[name][len(took[name])/2].Seconds()*1e6)
	}
}
