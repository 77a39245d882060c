package cli

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	call       = regexp.MustCompile(`(?:^|[\s(/])waybill ([a-z][^|;)&>#\n]*)`)
	variable   = regexp.MustCompile(`"\$@"|"?\$\w+"?|\bJOB\b`)
	shellBlock = regexp.MustCompile("(?s)```(?:ba)?sh\n(.*?)```")
)

// shellWords splits a line at the spaces outside quotes, and takes the quotes off.
func shellWords(line string) []string {
	words := regexp.MustCompile(`(?:'[^']*'|"[^"]*"|\S)+`).FindAllString(line, -1)
	quoted := regexp.MustCompile(`'([^']*)'|"([^"]*)"`)
	for i, word := range words {
		words[i] = quoted.ReplaceAllString(word, "$1$2")
	}
	return words
}

// checkCalls parses each waybill command line in some shell text, and runs none.
func checkCalls(t *testing.T, text string) {
	for _, found := range call.FindAllStringSubmatch(strings.NewReplacer("\\\n", "", " 2>", " >", `"$TIME"`, "1s").Replace(text), -1) {
		line := variable.ReplaceAllStringFunc(found[1], func(name string) string { return either(name == `"$@"`, "", "1") })
		named, args, err := rootCommand(&app{}).Find(shellWords(line))
		if assert.NoError(t, err, line) && assert.NoError(t, named.ParseFlags(args), line) {
			assert.NoError(t, named.ValidateArgs(named.Flags().Args()), line)
			assert.NoError(t, named.ValidateRequiredFlags(), line)
		}
	}
}

func TestEveryCommandInTheManualParses(t *testing.T) {
	pages, err := filepath.Glob("../../../docs/*/*.md")
	require.NoError(t, err)
	for _, page := range []string{"README.md", "docs/tutorial.md", "internal/base/admission/README.md", "internal/placement/README.md", "internal/programs/workload/README.md"} {
		pages = append(pages, "../../../"+page)
	}
	for _, page := range pages {
		text, err := os.ReadFile(page)
		require.NoError(t, err)
		for _, block := range shellBlock.FindAllSubmatch(text, -1) {
			checkCalls(t, string(block[1]))
		}
	}
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Name() == "completion" {
			return
		}
		assert.True(t, cmd.HasSubCommands() || strings.Contains(cmd.Example, cmd.CommandPath()), "%s has no example", cmd.CommandPath())
		checkCalls(t, cmd.Example)
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand(&app{}))
}

func TestErrorsSayWhatToDo(t *testing.T) {
	for line, want := range map[string]string{"put balance -40": "put -- before", "node": "abandon, decommission, drain, list, undrain", "stats": "status"} {
		var stderr strings.Builder
		require.Equal(t, exitUsage, Run(context.Background(), strings.Fields(line), nil, io.Discard, &stderr))
		require.Contains(t, stderr.String(), want)
	}
}

func TestDefaults(t *testing.T) {
	t.Setenv("WAYBILL_ENDPOINTS", "")
	a := &app{}
	require.NoError(t, rootCommand(a).ParseFlags(nil))
	endpoints, err := a.endpoints()
	require.NoError(t, err)
	require.Equal(t, []string{"127.0.0.1:7400"}, endpoints)
	require.Equal(t, 30*time.Second, a.requestTimeout())
	job, cancel := a.bounded(t.Context())
	defer cancel()
	_, limited := job.Deadline()
	require.False(t, limited)
}
