package e2e

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// certsFor makes a role's certificate under an authority, and returns its directory.
func certsFor(t *testing.T, authority, role string) string {
	dir := t.TempDir()
	start(t, "cert", "create", "--certs-dir", authority, "--role", role, "--hosts", "elsewhere.invalid", "--out", dir).requireExit(0)
	return dir
}

func TestBackupsUnderTLS(t *testing.T) {
	t.Parallel()
	admin, stranger, dir := t.TempDir(), t.TempDir(), t.TempDir()
	start(t, "cert", "create", "--certs-dir", admin).requireExit(0)
	start(t, "cert", "create", "--certs-dir", stranger).requireExit(0)
	auditor, vault := certsFor(t, admin, "read"), certsFor(t, admin, "blob")
	start(t, "dev", "--dir", dir, "--port", "0", "--certs-dir", admin)
	c := awaitCluster(t, dir)
	as := func(certs string, args ...string) *process {
		if certs != "" {
			args = append(args, "--certs-dir", certs)
		}
		return start(t, append(args, "--endpoints", c.Endpoints[0])...)
	}
	as(admin, "put", "k", "v").requireExit(0)
	as("", "get", "k", "--timeout", "500ms").requireExit(1)

	own := serveBlobs(t, t.TempDir(), "--certs-dir", vault)
	for i, url := range []string{c.BackupURL, "s3://backups/ledger?endpoint=" + own} {
		require.Contains(t, url, "https://")
		as(admin, "backup", "create", url, "--prefix", "k").requireExit(0)
		as(admin, "restore", url, "--as-of", "latest", "--into-prefix", strings.Repeat("copy/", i+1)).requireExit(0)
		require.Equal(t, "v\n", as(auditor, "backup", "get", url, "k").requireExit(0).stdout.String())
		for _, certs := range []string{"", stranger} {
			require.Contains(t, as(certs, "backup", "list", url).requireExit(1).stderr.String(), "--certs-dir")
		}
		as("", "backup", "list", strings.Replace(url, "https", "http", 1)).requireExit(1)
	}

	// A blob server's certificate does not make it a node.
	refusal := start(t, "get", "k", "--endpoints", strings.TrimPrefix(own, "https://"), "--certs-dir", admin, "--timeout", "2s").requireExit(1)
	require.Contains(t, refusal.stderr.String(), "has the role blob, not node")
}
