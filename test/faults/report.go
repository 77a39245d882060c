package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/test/history"
)

// totals sums up a run.
type totals struct {
	mu            sync.Mutex
	calls, faults map[string]int
	// failovers has, by fault, how long the slowest range took each time.
	failovers map[string][]time.Duration
	// recoveries has how long the old rate took to come back, each time that was checked, and slowest after which fault.
	recoveries []time.Duration
	slowest    string
	// longest is the most that a call took in a healthy cluster.
	longest time.Duration
	// messages has an example of each error code.
	messages map[string]string
}

func newTotals() *totals {
	return &totals{calls: map[string]int{}, faults: map[string]int{}, failovers: map[string][]time.Duration{}, messages: map[string]string{}}
}

func (t *totals) addRound(record *history.Record, report history.Report) {
	for name, n := range report.Counts {
		t.calls[name] += n
	}
	for _, calm := range record.Calms {
		for _, w := range record.Waits {
			t.longest = max(t.longest, calm.Overlap(w.Period))
		}
	}
	for _, op := range record.Ops {
		if op.Message != "" {
			t.messages[op.Code] = op.Name + ": " + op.Message
		}
	}
}

func (t *totals) addFault(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.faults[name]++
}

func (t *totals) addRecovery(fault string, took time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.recoveries = append(t.recoveries, took); took == slices.Max(t.recoveries) {
		t.slowest = fault
	}
}

// checkFailovers also checks the recoveries, unless the run has no time limits.
func (t *totals) checkFailovers(limit time.Duration) (err error) {
	if limit > 0 && len(t.recoveries) > 0 && slices.Max(t.recoveries) > recoveryLimit {
		err = fmt.Errorf("P10: after %s the old rate took %v to come back, and the limit is %v", t.slowest, slices.Max(t.recoveries), recoveryLimit)
	}
	for name, times := range t.failovers {
		if worst := slices.Max(times); limit > 0 && worst > limit {
			err = errors.Join(err, fmt.Errorf("%s: a range took %v to serve again, and the limit is %v", name, worst, limit))
		}
	}
	return err
}

func (t *totals) print(out io.Writer) {
	printCounts(out, "Operations", t.calls)
	fmt.Fprintln(out, "An example of each error:")
	for _, code := range slices.Sorted(maps.Keys(t.messages)) {
		fmt.Fprintf(out, "  %s, from %.200s\n", code, t.messages[code])
	}
	printCounts(out, "Faults", t.faults)
	if len(t.recoveries) > 0 {
		fmt.Fprintf(out, "The old rate was back within %v in all of %d checks; the slowest was after %s\n",
			slices.Max(t.recoveries), len(t.recoveries), t.slowest)
	}
	if t.longest > 0 {
		fmt.Fprintf(out, "The longest call in a healthy cluster took %v\n", t.longest.Round(time.Millisecond))
	}
	for _, name := range slices.Sorted(maps.Keys(t.failovers)) {
		times := slices.Sorted(slices.Values(t.failovers[name]))
		fmt.Fprintf(out, "%s: all the holder's ranges served after %v at the median and %v at worst, of %d\n",
			name, times[len(times)/2], times[len(times)-1], len(times))
	}
}

func printCounts(out io.Writer, title string, counts map[string]int) {
	sum := 0
	for _, n := range counts {
		sum += n
	}
	fmt.Fprintf(out, "%s: %d\n", title, sum)
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(out, "%10d  %s\n", counts[name], name)
	}
}

// saveEvidence writes the violations and the whole record, one JSON value a line.
func (s *suite) saveEvidence(record *history.Record, report history.Report) error {
	return errors.Join(
		saveLines(filepath.Join(s.dir, "violations.jsonl.gz"), report.Violations),
		saveLines(filepath.Join(s.dir, "record.jsonl.gz"), record.Ops),
	)
}

func saveLines[T any](path string, values []T) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zipped := gzip.NewWriter(file)
	encoder := json.NewEncoder(zipped)
	for i := 0; i < len(values) && err == nil; i++ {
		err = encoder.Encode(values[i])
	}
	return errors.Join(err, zipped.Close(), file.Close())
}
