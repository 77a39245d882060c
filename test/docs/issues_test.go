package docs

import (
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	mark, entry := regexp.MustCompile(`known\.Issue\(t, "([^"]+)",`), regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\* `)
	var shown, listed []string
	for _, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			shown = append(shown, match[1])
		}
	}
	for _, match := range entry.FindAllStringSubmatch(read(t, "docs/reference/known-issues.md"), -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(shown)
	require.ElementsMatch(t, slices.Compact(shown), listed)
}
