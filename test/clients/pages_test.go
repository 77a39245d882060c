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
	for _, page := range [][2]string{{"python", "example.py"}, {"java", "Example.java"}} {
		text, err := os.ReadFile("../../docs/" + page[0] + ".md")
		require.NoError(t, err)
		example := regexp.MustCompile("(?s)```" + page[0] + "\n(.*?)```").FindSubmatch(text)[1]
		cmd := exec.Command("sh", "-c", os.Getenv(strings.ToUpper(page[0]))+" "+page[1])
		cmd.Dir, cmd.Env, cmd.Stderr = t.TempDir(), append(os.Environ(), "WAYBILL_ENDPOINTS="+c.Endpoints[0]), os.Stderr
		require.NoError(t, os.WriteFile(filepath.Join(cmd.Dir, page[1]), example, 0o600))
		out, err := cmd.Output()
		require.NoError(t, err)
		require.Equal(t, want+"\n", string(out))
		want += ", loaded"
	}
}
