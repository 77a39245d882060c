package cli_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/programs/cli"
)

func TestEmptyOrRepeatedArgumentsChangeNothing(t *testing.T) {
	s := clusterShell(t)
	url, _ := backupBucket(t)
	before := s.fields("put", "a", "1")["timestamp"]
	after := s.fields("put", "a", "2")["timestamp"]
	for _, c := range []struct {
		want string
		args []string
	}{
		{"--prefix is empty", []string{"revert", "--prefix", "", "--to", before}},
		{"--from is empty", []string{"revert", "--from=", "--to", before}},
		{"--to is empty", []string{"revert", "--from", "0", "--to", "", "--to", before}},
		{"two times", []string{"revert", "--to", before, "--to", after}},
		{"two times", []string{"revert", "--to", "-5m", "--to", before}},
		{"--prefix is given twice", []string{"revert", "--prefix", "b", "--prefix", "a", "--to", before}},
		{"--dry-run is given twice", []string{"revert", "--dry-run", "--dry-run=false", "--to", before}},
		{"--prefix has no value", []string{"revert", "--to", before, "--prefix", "--dry-run"}},
		{"--into-prefix has no value", []string{"restore", url, "--as-of", "latest", "--into-prefix", "--dry-run"}},
		{"--into-prefix is empty", []string{"restore", url, "--as-of", "latest", "--into-prefix", ""}},
		{"--prefix is empty", []string{"scan", "--prefix", ""}},
		{"--cluster is empty", []string{"put", "a", "3", "--cluster", ""}},
		{"--id is empty", []string{"put", "a", "3", "--id", ""}},
		{"--key is empty", []string{"import", "run", "-", "--key", ""}},
		{"minutes or months", []string{"backup", "schedule", "set", url, "--keep", "6m"}},
	} {
		assert.Contains(t, s.fails(2, "invalid", c.args...), c.want, c.args)
	}
	require.Equal(t, "2\n", s.ok("get", "a"))

	require.Equal(t, s.ok("scan"), s.ok("scan", "--from", "", "--to", "", "--limit", "9", "--limit", "9"))
	s.ok("put", "--", "--reverse", "")
	require.Contains(t, s.ok("scan", "--prefix=--reverse"), "--reverse")
	s.ok("revert", "--to", "5000", "--to", before, "--dry-run")
}

func TestInputThatNeverEndsObeysTheTimeout(t *testing.T) {
	s := silentShell(t)
	stdin, producer := io.Pipe()
	defer producer.Close()
	for _, args := range [][]string{{"put", "k", "--value-file", "-"}, {"txn"}} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		var stderr strings.Builder
		assert.Equal(t, 1, cli.Run(ctx, append(args, "--endpoints", s.endpoints, "--timeout", "10ms"), stdin, io.Discard, &stderr), &stderr)
		require.NoError(t, ctx.Err())
		cancel()
	}
}
