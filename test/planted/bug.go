package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/tallowmere/waybill/test/overlay"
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
