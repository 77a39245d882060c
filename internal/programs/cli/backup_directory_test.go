package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopiedChainOpensFromADirectoryAndAMistypedPathIsAnError(t *testing.T) {
	url, bucket := backupBucket(t)
	s, offline := clusterShell(t), silentShell(t)
	s.ok("put", "k", "first")
	first := decoded[printedLink](s, "backup", "create", url)
	s.ok("put", "k", "second")
	s.ok("backup", "create", url)
	dir := filepath.Join(t.TempDir(), "a copy")
	require.NoError(t, os.CopyFS(dir, os.DirFS(filepath.Join(bucket, "ledger"))))

	for _, copied := range []string{"file://" + dir, "file://localhost" + strings.ReplaceAll(dir, " ", "%20") + "/"} {
		require.Equal(t, "first\n", offline.ok("backup", "get", copied, "k", "--as-of", first.End))
		require.Equal(t, offline.ok("backup", "history", url, "k"), offline.ok("backup", "history", copied, "k"))
	}
	require.Contains(t, s.ok("backup", "verify", "file://"+dir), "intact: 2 links")
	require.Contains(t, s.fails(1, "invalid", "restore", "file://"+dir, "--as-of", "latest"), "blob serve")
	for _, command := range []string{"list", "windows"} {
		offline.fails(1, "not_covered", "backup", command, strings.Replace(url, "ledger", "legder", 1))
		offline.fails(1, "not_covered", "backup", command, "file://"+filepath.Dir(dir))
		offline.fails(1, "invalid", "backup", command, "file://"+dir+"x")
	}

	objects, err := filepath.Glob(filepath.Join(dir, "data", "*", "*.pack"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(objects[0], 1))
	s.fails(1, "damaged", "backup", "verify", "file://"+dir)
}
