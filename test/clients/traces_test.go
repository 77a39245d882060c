//go:build clients

package clients

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Python and TypeScript use OpenTelemetry's own SDK. Debian has none for Java, which gets a stand-in with the same signatures.
func TestCallsGetSpans(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	run := func(t *testing.T, command string) string {
		ctx, cancel := context.WithTimeout(t.Context(), longestWait)
		defer cancel()
		cmd := exec.CommandContext(ctx, "sh", "-c", "exec "+command)
		cmd.Env, cmd.Stderr = append(os.Environ(), "WAYBILL_ENDPOINTS="+strings.Join(c.Endpoints, ",")), os.Stderr
		out, err := cmd.Output()
		require.NoError(t, err)
		return string(out)
	}
	t.Run("python", func(t *testing.T) {
		require.Equal(t, "done\n", run(t, os.Getenv("PYTHON")+" ../../clients/python/test/traces.py python/"))
	})
	t.Run("typescript", func(t *testing.T) {
		program := strings.Replace(os.Getenv(typescript.variable), "driver.js", "traces.js", 1)
		require.Equal(t, "done\n", run(t, program+" typescript/ "+c.Nodes[0].HTTP))
	})
	t.Run("java", func(t *testing.T) {
		classes := t.TempDir()
		run(t, "javac -d "+classes+" "+filepath.Join("testdata", "opentelemetry", "*.java"))
		spans := run(t, os.Getenv("JAVA")+" -Xbootclasspath/a:"+classes+" Traces java/")
		require.NotContains(t, spans, "count")
		require.Regexp(t, `(?m)^waybill (commit|txn) CLIENT db.system.name=waybill .*waybill.disk_ms=`, spans)
		require.Regexp(t, `(?m)^waybill get CLIENT .*waybill.read_ms=`, spans)
		require.Regexp(t, `(?m)^waybill txn CLIENT .* ERROR:condition_failed\ndone$`, spans)
	})
}
