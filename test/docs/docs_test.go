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
	pages, err := fs.Glob(root, "docs/*.md")
	require.NoError(t, err)
	for _, page := range pages {
		for _, match := range testInPage.FindAllStringSubmatch(read(t, page), -1) {
			assert.True(t, exists[match[1]], "%s names %s, which does not exist", page, match[1])
		}
	}
	for _, row := range regexp.MustCompile("(?m)^\\| `.*").FindAllString(read(t, "docs/guarantees.md"), -1) {
		for _, match := range regexp.MustCompile("`([A-Z]\\w+)`").FindAllStringSubmatch(row, -1) {
			assert.True(t, exists["Test"+match[1]], "docs/guarantees.md names %s, which does not exist", match[1])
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

func pagesIn(t *testing.T, dir string) []string {
	pages, err := fs.Glob(root, dir+"/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, pages)
	return pages
}

func TestIndexesListEveryPage(t *testing.T) {
	assert.Contains(t, read(t, "README.md"), "](docs/README.md)")
	for _, page := range pagesIn(t, "docs") {
		if name := path.Base(page); name != "README.md" {
			assert.True(t, strings.Contains(read(t, "docs/README.md"), "]("+name+")"), "docs/README.md lacks %s", name)
		}
	}
	for _, page := range append(pagesIn(t, "journal/decisions"), pagesIn(t, "journal/measurements")...) {
		name := strings.TrimPrefix(page, "journal/")
		assert.True(t, strings.Contains(read(t, "journal/README.md"), "]("+name+")"), "journal/README.md lacks %s", name)
	}
}

func TestNoPageCitesACommit(t *testing.T) {
	hash := regexp.MustCompile("`[0-9a-f]{7,12}`")
	for _, page := range append(pagesIn(t, "docs"), "README.md") {
		assert.Empty(t, hash.FindAllString(read(t, page), -1), "%s cites commits, which belong in the journal", page)
	}
}

func TestArchitectureHasEveryRuleAndFileThatIsCited(t *testing.T) {
	page := read(t, "docs/architecture.md")
	for _, found := range regexp.MustCompile("`(\\w+/\\w+\\.go)`").FindAllStringSubmatch(page, -1) {
		files, err := fs.Glob(root, "internal/*/"+found[1])
		require.NoError(t, err)
		assert.Len(t, files, 1, found[1])
	}
	comment, label := regexp.MustCompile(`// .*`), regexp.MustCompile(`\b[ABFILRTUX]\d{1,2}\b`)
	require.NoError(t, fs.WalkDir(root, "internal", func(path string, _ fs.DirEntry, err error) error {
		if strings.HasSuffix(path, ".go") {
			for _, rule := range label.FindAllString(strings.Join(comment.FindAllString(read(t, path), -1), " "), -1) {
				assert.True(t, strings.Contains(page, "| "+rule+" |"), "%s cites %s, which docs/architecture.md lacks", path, rule)
			}
		}
		return err
	}))
}
