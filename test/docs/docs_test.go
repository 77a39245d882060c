// Package docs checks the manual against the tree.
package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	root       = os.DirFS("../..")
	testFunc   = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz)\w+)\(`)
	testInPage = regexp.MustCompile("`((?:Test|Fuzz)[A-Z]\\w+)`")
)

func read(t *testing.T, name string) string {
	data, err := fs.ReadFile(root, name)
	require.NoError(t, err)
	return string(data)
}

func TestEveryTestThatAPageNamesExists(t *testing.T) {
	exists := map[string]bool{}
	require.NoError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if path == ".git" && entry.IsDir() {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			for _, match := range testFunc.FindAllStringSubmatch(read(t, path), -1) {
				exists[match[1]] = true
			}
		}
		return err
	}))
	pages, err := fs.Glob(root, "docs/*.md")
	require.NoError(t, err)
	for _, page := range pages {
		for _, match := range testInPage.FindAllStringSubmatch(read(t, page), -1) {
			assert.True(t, exists[match[1]], "%s names %s, which does not exist", page, match[1])
		}
	}
}

func TestEveryKnownBugHasATestOrAReason(t *testing.T) {
	rows := regexp.MustCompile(`(?m)^\| \[.*$`).FindAllString(read(t, "docs/known-bugs.md"), -1)
	require.GreaterOrEqual(t, len(rows), 48)
	for _, row := range rows {
		assert.True(t, testInPage.MatchString(row) || strings.Contains(row, "| Cannot occur: "), row)
	}
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	link, heading := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`), regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorOf := strings.NewReplacer(" ", "-", ",", "", "`", "", "?", "", "'", "", ":", "", ".", "")
	pages, err := fs.Glob(root, "docs/*.md")
	require.NoError(t, err)
	for _, page := range append(pages, "README.md", "journal/README.md") {
		for _, found := range link.FindAllStringSubmatch(read(t, page), -1) {
			target := page
			if found[1] != "" {
				target = path.Join(path.Dir(page), found[1])
			}
			if _, err := fs.Stat(root, target); !assert.NoError(t, err, page) || found[2] == "" {
				continue
			}
			assert.True(t, slices.ContainsFunc(heading.FindAllStringSubmatch(read(t, target), -1), func(h []string) bool {
				return anchorOf.Replace(strings.ToLower(h[1])) == found[2]
			}), "%s links to %s#%s", page, target, found[2])
		}
	}
}
