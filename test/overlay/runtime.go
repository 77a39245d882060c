package overlay

import (
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// ReplayCommand returns a go test with these files and some arguments, which builds on a copy of Go's runtime whose
// choices are fixed. The copies go in dir.
func (f Files) ReplayCommand(dir string, args ...string) (*exec.Cmd, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return nil, err
	}
	for _, e := range edits {
		if err := f.Replace(filepath.Join(strings.TrimSpace(string(root)), "src", e.file), e.old, e.with); err != nil {
			return nil, fmt.Errorf("the edits are for Go 1.26: %w", err)
		}
	}
	list, err := f.Write(dir)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command("go", slices.Concat([]string{"test", "-overlay", list, "-vet=off", "-trimpath", "-tags=invariants,replay"}, args)...)
	if !slices.Contains(args, "-race") { // The race detector needs cgo.
		cmd.Env = append(os.Environ(), "CGO_ENABLED=0") // With -trimpath, every machine then builds the same program.
	}
	return cmd, nil
}

//go:embed additions.txt
var additions string

// edits change Go's runtime. Most take effect only in a process that has GOREPLAY in its environment.
var edits = []struct{ file, old, with string }{
	// Hash functions and the heap's address are the same in every process.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/alg.go", "func alginit() {", "func alginit() { for i := range hashkey { hashkey[i] = uintptr(bootstrapRand()) }; return"},

	// Goroutines on simulated time draw from a stream of their own, whatever thread they are on. The others only
	// seed hashes, and get a constant.
	{"runtime/rand.go", "var readRandomFailed bool", "var readRandomFailed bool\n" + additions},
	{"runtime/rand.go", "func rand() uint64 {", "func rand() uint64 { if replaying { if getg().bubble == nil { return 0x9e3779b97f4a7c15 }; return replayRand() }"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "if t.rand = cheaprand(); replaying { t.rand = uint32(replayRand()) }"},

	// Maps and select order pointers by their names, since addresses differ from run to run.
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return replayName(uintptr(unsafe.Pointer(c)))"},
	{"runtime/hash64.go", "a := r8(p)\n", "a := replayName(r8(p))\n"},
	{"runtime/hash64.go", "var a, b uintptr\n", "var a, b uintptr; if s == 16 || s == 24 || s == 32 { return replayHashWords(p, seed, s) }\n"},
	{"runtime/mgc.go", "setGCPhase(_GCoff)", "replayForget(); setGCPhase(_GCoff)"},

	// One goroutine runs at a time, and real time never interrupts it.
	{"runtime/proc.go", "\tgoenvs()\n", "\tgoenvs(); replaying = gogetenv(\"GOREPLAY\") != \"\"\n"},
	{"runtime/proc.go", "if procresize(procs) != nil {", "if replaying { procs = 1 }; if procresize(procs) != nil {"},
	{"runtime/proc.go", "if haveSysmon {", "if !replaying {"},
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {", "func internal_sync_nanotime() int64 { if replaying { return 1 }"},

	// The stream takes the place of preemption in mixing their order. The count of ticks includes the collector's.
	{"runtime/proc.go", "if !haveSysmon && next {", "if replaying && next && (gp.bubble == nil || replayRand()%2 == 0) {"},
	{"runtime/proc.go", "if pp.schedtick%61 == 0 &&", "if !replaying && pp.schedtick%61 == 0 &&"},
	{"runtime/proc.go", "const randomizeScheduler = raceenabled", "const randomizeScheduler = false"},

	// A goroutine that has made many channels loses its turn, since gRPC tries again without a pause until another has run.
	{"runtime/proc.go", "func execute(gp *g, inheritTime bool) {", "func execute(gp *g, inheritTime bool) { if replaying { replayChannels = 0 }"},
	{"runtime/chan.go", "func makechan(t *chantype, size int) *hchan {", "func makechan(t *chantype, size int) *hchan { if replaying { replayInterrupt() }"},

	// A collection takes no numbers from the stream, however often its caller is woken.
	{"runtime/mgc.go", "func GC() {", "func GC() { defer func(was uint64) { replayState = was }(replayState)"},

	// The program sees the same machine everywhere, and as many threads as it asks for.
	{"runtime/debug.go", "func NumCPU() int {", "func NumCPU() int { if replaying { return 8 }"},
	{"runtime/debug.go", "func GOMAXPROCS(n int) int {", "func GOMAXPROCS(n int) int { if was := replayProcs; replaying { if n > 0 { replayProcs = n }; return was }"},
}
