package docs

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownIssuesAreThoseThatTestsShow(t *testing.T) {
	mark, entry := regexp.MustCompile(`known\.Issue\(t, "(.+)"\)`), regexp.MustCompile(`(?m)^- \*\*(.+?)\.\*\* `)
	var shown, listed []string
	for _, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			shown = append(shown, match[1])
		}
	}
	_, section, found := strings.Cut(read(t, "README.md"), "\n## Known issues\n")
	require.True(t, found)
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range entry.FindAllStringSubmatch(section, -1) {
		listed = append(listed, match[1])
	}
	slices.Sort(shown)
	require.ElementsMatch(t, slices.Compact(shown), listed)
}
