package e2e

import (
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The servers run in a network of their own, which nothing else can reach.
func TestOnlyInsecureListensOnAllInterfacesWithoutTLS(t *testing.T) {
	t.Parallel()
	if exec.Command("unshare", "-rn", "true").Run() != nil {
		t.Skip("this needs a private network")
	}
	for server, listening := range map[string]string{"start --store": "belongs to no cluster yet", "blob serve --dir": "serving"} {
		dir := t.TempDir()
		command := "unshare -rn waybill " + server + " " + filepath.Join(dir, "data") + " --listen 0.0.0.0:7400"
		require.Contains(t, paste(t, dir, "! "+command), "--insecure")
		paste(t, dir, command+` --insecure > log 2>&1 &
			trap 'kill $!; wait' EXIT
			trap 'exit 1' INT
			until grep -s "`+listening+`" log; do sleep 0.1; done`)
	}
}
