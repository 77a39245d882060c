package cli

import (
	"context"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var exampleCall = regexp.MustCompile(`waybill ([^|;)&>\n]*)`)

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(cmd *cobra.Command) {
		if cmd.Name() == "completion" {
			return
		}
		assert.True(t, cmd.HasSubCommands() || strings.Contains(cmd.Example, cmd.CommandPath()), "%s has no example", cmd.CommandPath())
		for _, call := range exampleCall.FindAllStringSubmatch(cmd.Example, -1) {
			line := strings.NewReplacer("'", "", `"$t"`, "1", `"$job"`, "1").Replace(call[1])
			named, args, err := rootCommand(&app{}).Find(strings.Fields(line))
			if assert.NoError(t, err, line) && assert.NoError(t, named.ParseFlags(args), line) {
				assert.NoError(t, named.ValidateArgs(named.Flags().Args()), line)
				assert.NoError(t, named.ValidateRequiredFlags(), line)
			}
		}
		for _, sub := range cmd.Commands() {
			visit(sub)
		}
	}
	visit(rootCommand(&app{}))
}

func TestErrorsSayWhatToDo(t *testing.T) {
	for line, want := range map[string]string{"put balance -40": "put -- before", "node": "decommission, drain, list, undrain", "stats": "status"} {
		var stderr strings.Builder
		require.Equal(t, exitUsage, Run(context.Background(), strings.Fields(line), nil, io.Discard, &stderr))
		require.Contains(t, stderr.String(), want)
	}
}
