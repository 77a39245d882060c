package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/waybill/test/overlay"
	"github.com/tallowmere/waybill/test/scene"
)

// trial is some bugs, and the programs that have them.
type trial struct {
	root, dir string
	bugs      []bug
	// shared has, for each bug that is behind a switch, what builds its package's tests once for all such bugs.
	shared map[int]func() (*program, error)
}

// program is a package's tests, built with edited files in a directory of their own.
type program struct{ dir, path string }

// newTrial keeps its programs under dir.
func newTrial(dir string, bugs []bug) (*trial, error) {
	root, err := moduleRoot()
	if err != nil {
		return nil, err
	}
	t := &trial{root: root, dir: dir, bugs: bugs, shared: map[int]func() (*program, error){}}
	all, builds := switches{}, map[target]func() (*program, error){}
	files := sync.OnceValue(all.files)
	for id, b := range bugs {
		if !all.add(b, root, id) {
			continue
		}
		tests := t.target(b)
		if builds[tests] == nil {
			builds[tests] = sync.OnceValues(func() (*program, error) { return t.build(tests, maps.Clone(files())) })
		}
		t.shared[id] = builds[tests]
	}
	return t, nil
}

// target is a package's tests, and whether they are built so that a run repeats.
type target struct {
	pkg     string
	repeats bool
}

var testName = regexp.MustCompile(`Test\w+`)

// target repeats the tests of whole clusters on simulated time. A rare order of goroutines can hide a bug from those, and must
// then do so in every run.
func (t *trial) target(b bug) target {
	pkg, _, _ := strings.Cut(b.pkg, " ")
	name, _, _ := strings.Cut(b.test, "/")
	wanted := regexp.MustCompile(name)
	sources, _ := filepath.Glob(filepath.Join(t.root, pkg, "*_test.go")) // The pattern is well formed.
	simulates := slices.ContainsFunc(sources, func(path string) bool {
		source, _ := os.ReadFile(path) // One that cannot be read fails the build.
		_, arguments, found := strings.Cut(string(source), "simulate.Main(")
		arguments, _, _ = strings.Cut(arguments, ")")
		// Those name the tests on real time, which a build that repeats leaves out.
		return found && !slices.ContainsFunc(testName.FindAllString(arguments, -1), wanted.MatchString)
	})
	return target{pkg, pkg == simTests || simulates}
}

func (t *trial) build(tests target, files overlay.Files) (*program, error) {
	dir, err := os.MkdirTemp(t.dir, "")
	if err != nil {
		return nil, err
	}
	p := &program{dir, filepath.Join(dir, "test")}
	var cmd *exec.Cmd
	if args := []string{"-c", "-ldflags=-s -w", "-o", p.path, tests.pkg}; tests.repeats {
		cmd, err = files.ReplayCommand(dir, args...)
	} else {
		var list string
		list, err = files.Write(dir)
		cmd = exec.Command("go", append([]string{"test", "-overlay", list, "-vet=off"}, args...)...)
	}
	if err != nil {
		return nil, err
	}
	cmd.Dir, cmd.Env = t.root, append(cmd.Environ(), "GOGC=400") // It spares a tenth of the compiler's time.
	if printed, err := cmd.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("the tests do not compile:\n%s", printed)
	}
	return p, nil
}

// try runs a bug's test with the bug in place. It succeeds if a test fails in each run, and returns what the last one printed.
func (t *trial) try(id, runs int) (output string, err error) {
	b := t.bugs[id]
	if err := b.applies(t.root); err != nil {
		return "", err
	}
	pkg, flags, _ := strings.Cut(b.pkg, " ")
	var p *program
	if build := t.shared[id]; build != nil {
		p, err = build()
	} else {
		files, _ := b.sources(t.root) // It applies.
		if p, err = t.build(t.target(b), files); err == nil {
			defer os.RemoveAll(p.dir)
		}
	}
	if err != nil {
		return "", err
	}
	for range runs {
		cmd := exec.Command(p.path, append(strings.Fields(flags), "-test.timeout=60m", "-test.failfast", "-test.run", b.test)...)
		cmd.Dir = filepath.Join(t.root, pkg)
		cmd.Env = append(cmd.Environ(), "AWS_EC2_METADATA_DISABLED=true", "RAPID_NOFAILFILE=true", fmt.Sprint(chosenBug, "=", id))
		printed, err := cmd.CombinedOutput()
		switch output = string(printed); {
		case err == nil:
			return output, errors.New("the test passed")
		case !strings.Contains(output, "--- FAIL"):
			return output, errors.New("no test failed, but the run did")
		case strings.Contains(output, scene.NotReached), strings.Contains(output, "simulated time stands still"):
			return output, errors.New("the test failed before it came to its assertions")
		}
	}
	return output, nil
}
