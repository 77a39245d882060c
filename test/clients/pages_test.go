//go:build clients

package clients

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each page's example runs outside the checkout, on the installed package.
func TestPages(t *testing.T) {
	t.Parallel()
	c, want := startCluster(t, 1), "shipment/1 packed"
	for _, page := range []struct{ name, fence, file string }{
		{"python", "python", "example.py"}, {"java", "java", "Example.java"}, {"typescript", "ts", "example.mjs"},
	} {
		text, err := os.ReadFile("../../docs/reference/clients.md")
		require.NoError(t, err)
		example := regexp.MustCompile("(?s)```" + page.fence + "\n(.*?)```").FindSubmatch(text)[1]
		example = regexp.MustCompile(`127\.0\.0\.1:743\d`).ReplaceAll(example, []byte(c.Nodes[0].HTTP))
		cmd := exec.Command("sh", "-c", os.Getenv(strings.ToUpper(page.name))+" "+page.file)
		cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(os.Environ(), "WAYBILL_ENDPOINTS="+c.Endpoints[0]), os.Stderr
		require.NoError(t, os.WriteFile(filepath.Join(cmd.Dir, page.file), example, 0o600))
		require.NoError(t, os.Symlink(os.Getenv("NODE_MODULES"), filepath.Join(cmd.Dir, "node_modules")))
		out, err := cmd.Output()
		require.NoError(t, err)
		require.Equal(t, want+"\n", string(out))
		want += ", loaded"
	}
}
