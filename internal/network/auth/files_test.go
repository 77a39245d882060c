package auth

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKeysAndRevocationsAreSyncedWithTheirDirectories(t *testing.T) {
	root, plain := t.TempDir(), syncFile
	t.Cleanup(func() { syncFile = plain })
	var synced []string
	syncFile = func(f *os.File) error {
		synced = append(synced, strings.TrimPrefix(f.Name(), root))
		return plain(f)
	}
	dir := filepath.Join(root, "certs")
	require.NoError(t, AddRevoked(dir, "a1"))
	require.Equal(t, []string{"", "/certs/revoked.new", "/certs"}, synced)

	synced = nil
	_, err := Issue(dir, dir, Subject{Role: Admin, Lifetime: time.Hour})
	require.NoError(t, err)
	require.Subset(t, synced, []string{"/certs/ca.key.new", "/certs/ca.crt.new", "/certs/client.key.new", "/certs/client.crt.new"})
	require.Equal(t, "/certs", synced[len(synced)-1])
}
