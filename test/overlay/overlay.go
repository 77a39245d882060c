// Package overlay lets the go command build with edited copies of files, while the files stay as they are.
package overlay

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

// Files has the edited contents, by absolute path.
type Files map[string]string

// Read adds a file as it is, unless it is there.
func (f Files) Read(path string) error {
	if _, read := f[path]; read {
		return nil
	}
	data, err := os.ReadFile(path)
	if err == nil {
		f[path] = string(data)
	}
	return err
}

// Replace replaces the one occurrence of old in a file.
func (f Files) Replace(path, old, with string) error {
	if err := f.Read(path); err != nil {
		return err
	}
	if n := strings.Count(f[path], old); n != 1 {
		return fmt.Errorf("%s has %q %d times, not once", path, old, n)
	}
	f[path] = strings.Replace(f[path], old, with, 1)
	return nil
}

// Write puts the copies in dir, and returns the argument for go's -overlay flag.
func (f Files) Write(dir string) (string, error) {
	replace := map[string]string{}
	for path, source := range f {
		edited := filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
		replace[path] = edited
		if err := os.WriteFile(edited, []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path := filepath.Join(dir, "overlay.json")
	return path, os.WriteFile(path, list, 0o600)
}
