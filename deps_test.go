package waybill_test

import (
	"go/build"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Programs that use the client must not have to build the storage engine, Raft or a Kafka client.
func TestClientImportsNeitherPebbleNorRaft(t *testing.T) {
	const module = "github.com/tallowmere/waybill"
	seen := map[string]bool{}
	var visit func(path, chain string)
	visit = func(path, chain string) {
		require.NotContains(t, path, "cockroachdb", chain)
		require.NotContains(t, path, "go.etcd.io/raft", chain)
		require.NotContains(t, path, "franz-go", chain)
		dir, own := strings.CutPrefix(path, module)
		if !own || seen[path] {
			return
		}
		seen[path] = true
		pkg, err := build.ImportDir(filepath.Join(".", dir), 0)
		require.NoError(t, err)
		for _, imported := range pkg.Imports {
			visit(imported, chain+" -> "+imported)
		}
	}
	visit(module, module)
	require.True(t, seen[module+"/internal/client/route"], "the walk must get past the first package")
}
