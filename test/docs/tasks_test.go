package docs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// preamble is how many words a task may have before its first commands, its title included.
const preamble = 80

// notRun gives the reason for each task whose commands no test runs. The page says so too.
var notRun = map[string]string{"docs/tasks/kubernetes.md": "it needs a container engine and a registry"}

func TestEveryTaskBeginsWithCommandsThatATestReads(t *testing.T) {
	tests := strings.Join(testSources(t), "")
	for _, page := range filesIn(t, ".md", "docs/tasks") {
		before, _, found := strings.Cut(read(t, page), "```")
		assert.True(t, found && len(strings.Fields(before)) <= preamble, "%s does not begin with its commands", page)
		assert.True(t, notRun[page] != "" || strings.Contains(tests, page+`"`), "no test reads %s", page)
	}
}
