package cli_test

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/cli"
)

func TestCompletion(t *testing.T) {
	run := func(wantCode int, args ...string) string {
		var out strings.Builder
		require.Equal(t, wantCode, cli.Run(t.Context(), args, nil, &out, io.Discard), "%q", args)
		return out.String()
	}
	for _, shell := range []string{"bash", "zsh", "fish", "powershell"} {
		require.Contains(t, run(0, "completion", shell), "__complete")
	}
	run(2, "completion", "csh")

	// The last line tells the shell to add files (0), directories (16) or nothing (4).
	for line, want := range map[string]string{
		"backup ver":                "verify :4",
		"get ":                      ":4",
		"get k --as-of ":            ":4",
		"get k --endpoints ":        ":4",
		"import run ":               ":0",
		"import run --on-existing ": "fail skip replace :4",
		"put k --value-file ":       ":0",
		"workload ledger --rate ":   "max :4",
		"start --store ":            ":16",
		"start --log-level ":        "debug info warn error :4",
	} {
		got := run(0, append([]string{"__completeNoDesc"}, strings.Split(line, " ")...)...)
		require.Equal(t, want, strings.Join(strings.Fields(got), " "), line)
	}
}
