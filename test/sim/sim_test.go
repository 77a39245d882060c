package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/cryptotest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/short"
)

var (
	oneSeed = flag.Uint64("seed", 0, "run this seed alone, in this process")
	seeds   = flag.String("seeds", "1-16,1000001-1000008,4000001-4000002,5000001-5000002", "the first and last seeds to run, each in a process of its own")
	repeat  = flag.Int("repeat", 1, "how often to run each seed")
	workers = flag.Int("workers", runtime.GOMAXPROCS(0), "how many seeds to run at once")
	keep    = flag.String("keep", "", "a directory for the whole output of each seed that fails")
	debug   = flag.Bool("debug", false, "show the nodes' debug logs")
)

// TestSeeds checks promises P1 to P9 on whole clusters under faults.
func TestSeeds(t *testing.T) {
	short.Skip(t)
	if *oneSeed != 0 {
		runHere(t, *oneSeed)
		return
	}
	t.Parallel()
	var chosen []uint64
	for stretch := range strings.SplitSeq(*seeds, ",") {
		var first, last uint64
		_, err := fmt.Sscanf(stretch, "%d-%d", &first, &last)
		require.True(t, err == nil && 0 < first && first <= last, "-seeds takes FIRST-LAST, counted from 1, or several of those with commas")
		for seed := first; seed <= last; seed++ {
			chosen = append(chosen, seed)
		}
	}
	total := tally{hits: map[string]uint64{}, runsWith: map[string]int{}}
	var group errgroup.Group
	group.SetLimit(*workers)
	for _, seed := range chosen {
		for run := range *repeat {
			group.Go(func() error { return runApart(t, seed, run, &total) })
		}
	}
	require.NoError(t, group.Wait())
	t.Log(total.String())
}

func runHere(t *testing.T, seed uint64) {
	// Most seeds take one core, which is cheapest. With eight, a store has several event loops.
	runtime.GOMAXPROCS([]int{8, 2, 1, 1, 1, 1, 1, 1}[seed%8])
	level := slog.LevelInfo
	if *debug {
		level = slog.LevelDebug
	}
	cryptotest.SetGlobalRandom(t, seed)
	bubble.Test(t, func(t *testing.T) {
		go bubble.CollectGarbage(t.Context())
		Run(seed, printer{t}, level)
	})
	for name, hits := range probe.Counts() {
		fmt.Printf("probe %s %d\n", name, hits)
	}
}

// printer writes at once, so that a panic or a hang loses no line.
type printer struct{ t *testing.T }

func (p printer) Logf(format string, args ...any) { fmt.Printf(format+"\n", args...) }

func (p printer) Errorf(format string, args ...any) {
	p.Logf(format, args...)
	p.t.Fail()
}

var (
	probeLine = regexp.MustCompile(`(?m)^probe (\w+) (\d+)\n`)
	causeLine = regexp.MustCompile(`(?m)(VIOLATION|^panic|^fatal error|DATA RACE).*$`)
)

func runApart(t *testing.T, seed uint64, run int, total *tally) error {
	worker := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSeeds$", fmt.Sprint("-seed=", seed), fmt.Sprint("-debug=", *debug))
	output, err := runWorker(worker, 800, hangTime)
	if errors.Is(err, errSampled) {
		t.Logf("seed %d: %v", seed, err)
		return nil
	}
	if worker.ProcessState == nil {
		return err
	}
	total.add(output, worker.ProcessState, err != nil)
	output = probeLine.ReplaceAll(output, nil)
	if bubble.Exact && !total.sameAsBefore(seed, output) {
		t.Errorf("seed %d: two runs differ", seed)
	}
	if err == nil {
		return nil
	}
	if *keep == "" {
		t.Errorf("seed %d: %v\n%s", seed, err, output)
		return nil
	}
	t.Errorf("seed %d: %v: %.400s", seed, err, causeLine.Find(output))
	return os.WriteFile(filepath.Join(*keep, fmt.Sprintf("seed-%d-%d.log", seed, run)), output, 0o600)
}

// tally sums up the runs, and the rare branches that they reached.
type tally struct {
	mu           sync.Mutex
	runs, failed int
	cpu          time.Duration
	hits         map[string]uint64
	runsWith     map[string]int
	// logs has a digest of each seed's first log.
	logs sync.Map
}

func (s *tally) sameAsBefore(seed uint64, output []byte) bool {
	log, _, _ := bytes.Cut(output, []byte("--- FAIL")) // What follows has real times.
	digest := sha256.Sum256(log)
	first, _ := s.logs.LoadOrStore(seed, digest)
	return first == digest
}

func (s *tally) add(output []byte, worker *os.ProcessState, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.runs++
	if failed {
		s.failed++
	}
	s.cpu += worker.UserTime() + worker.SystemTime()
	for _, match := range probeLine.FindAllSubmatch(output, -1) {
		name := string(match[1])
		hits, _ := strconv.ParseUint(string(match[2]), 10, 64) // The pattern allows only digits.
		if s.hits[name] += hits; hits > 0 {
			s.runsWith[name]++
		}
	}
}

func (s *tally) String() string {
	var text bytes.Buffer
	var never []string
	fmt.Fprintf(&text, "\n%-44s %10s %8s\n", "rare branch", "times", "runs")
	for _, name := range slices.Sorted(maps.Keys(s.hits)) {
		if s.hits[name] == 0 {
			never = append(never, name)
		} else {
			fmt.Fprintf(&text, "%-44s %10d %8d\n", name, s.hits[name], s.runsWith[name])
		}
	}
	fmt.Fprintf(&text, "never reached: %s\n", strings.Join(never, ", "))
	fmt.Fprintf(&text, "%d runs, %d failed, %.2f s of CPU a run", s.runs, s.failed, s.cpu.Seconds()/float64(s.runs))
	return text.String()
}
