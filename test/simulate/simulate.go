// Package simulate runs a package's tests on simulated time and the simulator's network, so that a busy or paused machine
// cannot move a lease or end a certificate, and a wait costs next to nothing. The tests are written as any others.
//
// Each runs in a process of its own, wholly inside one testing/synctest bubble. There, socket.Dial, socket.Listen and
// net/http's default client use the simulated network. Time moves only while every goroutine waits for it or for
// another of the bubble's, and so stands still beside a real socket, a loop that never waits, or a wait for a lock whose
// holder sleeps.
package simulate

import (
	"crypto/rand"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
	"github.com/tallowmere/waybill/test/watchdog"
)

const (
	// worker is in the environment of the process of one test, and says how that runs.
	worker, inBubble, ownBubble = "WAYBILL_WORKER", "bubble", "plain"
	// nested is Go's refusal of a bubble inside another.
	nested = "synctest.Run called from within a synctest bubble"
	// onlyReal, if set, leaves out the tests that test/replay can run.
	onlyReal = "WAYBILL_ONLY_REAL_TIME"
	// hangTime ends a loop that never waits, which keeps watch from running if the run is exact.
	hangTime = 30 * time.Minute
)

// Main is a package's TestMain. The tests that it names run in the ordinary way, on real time and sockets.
func Main(m *testing.M, onRealTime ...string) {
	flag.Parse()
	switch os.Getenv(worker) {
	case inBubble:
		runInBubble(m)
	case ownBubble:
		os.Exit(m.Run())
	}
	tests := testsOf(m)
	for i, test := range tests {
		isReal := slices.Contains(onRealTime, test.Name)
		switch {
		case isReal && bubble.Exact:
			tests[i].F = func(t *testing.T) { t.Skip("it needs real time, and so plain go test") }
		case !isReal && os.Getenv(onlyReal) != "":
			tests[i].F = func(t *testing.T) { t.Skip(onlyReal, "is set") }
		case !isReal && !testing.Short(): // With -short, servertest starts no cluster.
			tests[i].F = runApart
		}
	}
	code := m.Run()
	for _, name := range onRealTime {
		if flag.Lookup("test.run").Value.String() == "" && !slices.ContainsFunc(tests, func(test testing.InternalTest) bool { return test.Name == name }) {
			fmt.Printf("FAIL: TestMain names %s, which is not one of the package's tests\n", name)
			code = 1
		}
	}
	os.Exit(code)
}

// testsOf returns the list that m will run. Package testing has no other way to wrap each test.
func testsOf(m *testing.M) []testing.InternalTest {
	list := reflect.ValueOf(m).Elem().FieldByName("tests")
	return unsafe.Slice((*testing.InternalTest)(list.UnsafePointer()), list.Len())
}

// runApart runs a test in a process of its own, since pools would carry channels from one bubble to the next.
func runApart(t *testing.T) {
	t.Parallel()
	// The names of temporary files repeat if the run does, and a name that is taken would cost another draw.
	output, err := runWorker(t, append(bubble.Env(200), worker+"="+inBubble, "GOMAXPROCS=1", "TMPDIR="+scratch(t))...)
	if strings.Contains(output, nested) { // The test makes a bubble of its own.
		output, err = runWorker(t, worker+"="+ownBubble)
	}
	fmt.Fprint(t.Output(), output)
	switch {
	case err != nil:
		t.Fatal(err)
	case strings.Contains(output, "--- SKIP: "+t.Name()+" "):
		t.SkipNow()
	}
}

// scratch returns an empty directory whose path is short, and always as long.
func scratch(t *testing.T) string {
	dir := filepath.Join(os.TempDir(), "waybill-"+rand.Text())
	require.NoError(t, os.Mkdir(dir, 0o700))
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func runWorker(t *testing.T, env ...string) (string, error) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], workerFlags(t.Name())...)
	cmd.Env = slices.Concat([]string{"GORACE=atexit_sleep_ms=0"}, os.Environ(), env)
	output, err := watchdog.Output(cmd, hangTime)
	if state := cmd.ProcessState; state != nil {
		output = fmt.Appendf(output, "on simulated time, with %.2f s of CPU\n", (state.UserTime() + state.SystemTime()).Seconds())
	}
	return string(output), err
}

// workerFlags passes on the test's own flags, and those that choose its subtests.
func workerFlags(name string) []string {
	pattern := "^" + regexp.QuoteMeta(name) + "$"
	if _, subtests, found := strings.Cut(flag.Lookup("test.run").Value.String(), "/"); found {
		pattern += "/" + subtests
	}
	flags := []string{"-test.run=" + pattern, fmt.Sprint("-test.v=", testing.Verbose()), "-test.parallel=1", "-test.timeout=" + simulatedLimit.String()}
	flag.Visit(func(f *flag.Flag) {
		if !strings.HasPrefix(f.Name, "test.") || slices.Contains([]string{"test.skip", "test.failfast", "test.gocoverdir"}, f.Name) {
			flags = append(flags, "-"+f.Name+"="+f.Value.String())
		}
	})
	return flags
}
