package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/tallowmere/waybill/test/overlay"
	"github.com/tallowmere/waybill/test/scene"
)

// bug is a breach of one rule, and the test that must catch it.
type bug struct {
	rule, name string
	edits      []edit
	// pkg is the test's package, followed by any flags for it. test is an argument for go test -run.
	pkg, test string
}

// edit replaces the one occurrence of old in a file, which is named from the module's root.
type edit struct{ file, old, new string }

func (b bug) String() string { return b.rule + " " + b.name }

func moduleRoot() (string, error) {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	return filepath.Dir(strings.TrimSpace(string(goMod))), err
}

// sources returns the edited files' contents, by path.
func (b bug) sources(root string) (overlay.Files, error) {
	files := overlay.Files{}
	for _, e := range b.edits {
		if err := files.Replace(filepath.Join(root, e.file), e.old, e.new); err != nil {
			return nil, err
		}
	}
	return files, nil
}

var testFunction = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w*)\(`)

// applies checks, without compiling, that the bug's text is still in the source and that its test is still there.
func (b bug) applies(root string) error {
	if _, err := b.sources(root); err != nil {
		return err
	}
	top, _, _ := strings.Cut(b.test, "/")
	wanted, err := regexp.Compile(top)
	if err != nil {
		return err
	}
	pkg, _, _ := strings.Cut(b.pkg, " ")
	files, _ := filepath.Glob(filepath.Join(root, pkg, "*_test.go")) // A bad pattern finds no test.
	for _, file := range files {
		source, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		for _, match := range testFunction.FindAllSubmatch(source, -1) {
			if wanted.Match(match[1]) {
				return nil
			}
		}
	}
	return fmt.Errorf("%s has no test that matches %s", pkg, top)
}

// compiler returns the command that builds the bug's tests as program. The simulator's are built so that a run repeats.
func (b bug) compiler(root, pkg, program string) (*exec.Cmd, error) {
	files, err := b.sources(root)
	if err != nil {
		return nil, err
	}
	dir, args := filepath.Dir(program), []string{"-c", "-ldflags=-s -w", "-o", program, pkg}
	if pkg == simTests {
		return files.ReplayCommand(dir, args...)
	}
	list, err := files.Write(dir)
	return exec.Command("go", append([]string{"test", "-overlay", list, "-vet=off"}, args...)...), err
}

// try runs the bug's test with the bug in place. It succeeds if a test fails in each run, and returns what the last one printed.
func (b bug) try(runs int) (output string, err error) {
	root, err := moduleRoot()
	if err != nil {
		return "", err
	}
	if err := b.applies(root); err != nil {
		return "", err
	}
	dir, err := os.MkdirTemp("", "waybill-planted")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	pkg, flags, _ := strings.Cut(b.pkg, " ")
	program := filepath.Join(dir, "test")
	build, err := b.compiler(root, pkg, program)
	if err != nil {
		return "", err
	}
	build.Dir, build.Env = root, append(build.Environ(), "GOGC=400") // It spares a tenth of the compiler's time.
	if printed, err := build.CombinedOutput(); err != nil {
		return string(printed), errors.New("the tests do not compile")
	}
	for range runs {
		cmd := exec.Command(program, append(strings.Fields(flags), "-test.timeout=60m", "-test.failfast", "-test.run", b.test)...)
		cmd.Dir = filepath.Join(root, pkg)
		cmd.Env = append(cmd.Environ(), "AWS_EC2_METADATA_DISABLED=true", "RAPID_NOFAILFILE=true")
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
