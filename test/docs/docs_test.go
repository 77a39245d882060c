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

func testSources(t *testing.T) (sources []string) {
	require.NoError(t, fs.WalkDir(root, ".", func(path string, entry fs.DirEntry, err error) error {
		if path == ".git" && entry.IsDir() {
			return fs.SkipDir
		}
		if strings.HasSuffix(path, "_test.go") {
			sources = append(sources, read(t, path))
		}
		return err
	}))
	return sources
}

func TestEveryTestThatAPageNamesExists(t *testing.T) {
	exists := map[string]bool{}
	for _, source := range testSources(t) {
		for _, match := range testFunc.FindAllStringSubmatch(source, -1) {
			exists[match[1]] = true
		}
	}
	for _, page := range currentPages(t) {
		for _, match := range testInPage.FindAllStringSubmatch(read(t, page), -1) {
			assert.True(t, exists[match[1]], "%s names %s, which does not exist", page, match[1])
		}
	}
	for _, row := range regexp.MustCompile("(?m)^\\| `.*").FindAllString(read(t, "docs/reference/guarantees.md"), -1) {
		for _, match := range regexp.MustCompile("`([A-Z]\\w+)`").FindAllStringSubmatch(row, -1) {
			assert.True(t, exists["Test"+match[1]], "docs/reference/guarantees.md names %s, which does not exist", match[1])
		}
	}
}

func TestEveryKnownBugHasATestOrAReason(t *testing.T) {
	rows := regexp.MustCompile(`(?m)^\| \[.*$`).FindAllString(read(t, "test/other-systems.md"), -1)
	require.GreaterOrEqual(t, len(rows), 48)
	for _, row := range rows {
		assert.True(t, testInPage.MatchString(row) || strings.Contains(row, "| Cannot occur: "), row)
	}
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	link, heading := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`), regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorOf := strings.NewReplacer(" ", "-", ",", "", "`", "", "?", "", "'", "", ":", "", ".", "")
	for _, page := range append(currentPages(t), "journal/README.md") {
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

// filesIn lists the files under some directories whose names end with a suffix.
func filesIn(t *testing.T, suffix string, dirs ...string) (files []string) {
	for _, dir := range dirs {
		require.NoError(t, fs.WalkDir(root, dir, func(path string, _ fs.DirEntry, err error) error {
			if strings.HasSuffix(path, suffix) {
				files = append(files, path)
			}
			return err
		}))
	}
	require.NotEmpty(t, files)
	return files
}

// currentPages lists the manual and the pages that lie beside the code. Unlike the journal, they describe today's tree.
func currentPages(t *testing.T) []string {
	return append(filesIn(t, ".md", "docs", "internal", "test", "bench"), "README.md")
}

func TestIndexesListEveryPage(t *testing.T) {
	assert.Contains(t, read(t, "README.md"), "](docs/README.md)")
	for _, page := range filesIn(t, ".md", "docs") {
		if name := strings.TrimPrefix(page, "docs/"); name != "README.md" {
			assert.True(t, strings.Contains(read(t, "docs/README.md"), "]("+name+")"), "docs/README.md lacks %s", name)
		}
	}
	for _, page := range filesIn(t, ".md", "journal/decisions", "journal/measurements") {
		name := strings.TrimPrefix(page, "journal/")
		assert.True(t, strings.Contains(read(t, "journal/README.md"), "]("+name+")"), "journal/README.md lacks %s", name)
	}
}

func TestNoPageCitesACommit(t *testing.T) {
	hash := regexp.MustCompile("`[0-9a-f]{7,12}`")
	for _, page := range currentPages(t) {
		assert.Empty(t, hash.FindAllString(read(t, page), -1), "%s cites commits, which belong in the journal", page)
	}
}

func TestEveryPageThatCodeNamesExists(t *testing.T) {
	name := regexp.MustCompile(`\bdocs/[\w/-]+\.md`)
	for _, file := range filesIn(t, ".go", "api", "bench", "examples", "internal", "sink", "test") {
		for _, page := range name.FindAllString(read(t, file), -1) {
			_, err := fs.Stat(root, page)
			assert.NoError(t, err, file)
		}
	}
}
