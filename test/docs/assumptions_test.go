package docs

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAssumptionsThatTestsBreakAreStated(t *testing.T) {
	mark := regexp.MustCompile(`known\.Assumption\(t, "([^"]+)",`)
	for _, source := range testSources(t) {
		for _, match := range mark.FindAllStringSubmatch(source, -1) {
			require.Contains(t, read(t, "docs/reference/guarantees.md"), "- **"+match[1]+".** ")
		}
	}
}
