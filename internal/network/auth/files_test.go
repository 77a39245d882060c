package auth

import (
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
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

func TestCommandsThatRunAtOnceLoseNoRevocationAndMakeOneAuthority(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "certs")
	var serials, holders []string
	var commands errgroup.Group
	for i := range 8 {
		serial, out := fmt.Sprint("a", i), t.TempDir()
		serials, holders = append(serials, serial), append(holders, out)
		commands.Go(func() error { return AddRevoked(dir, serial) })
		commands.Go(func() error { _, err := Issue(dir, out, Subject{Role: Admin, Lifetime: time.Hour}); return err })
	}
	require.NoError(t, commands.Wait())
	listed, err := readRevoked(dir)
	require.NoError(t, err)
	require.Equal(t, serials, listed)
	trusted, err := readAuthorities(dir)
	require.NoError(t, err)
	for _, out := range holders {
		pair, err := loadPair(out, ClientName)
		require.NoError(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: trusted.roots, KeyUsages: pair.Leaf.ExtKeyUsage})
		require.NoError(t, err)
	}
}
