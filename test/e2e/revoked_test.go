package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/auth"
)

// Two administrators may copy their lists to it in either order.
func TestBlobServerForgetsNoRevocationWhenItGetsAnOlderList(t *testing.T) {
	t.Parallel()
	admin, dir := t.TempDir(), t.TempDir()
	start(t, "cert", "create", "--certs-dir", admin).requireExit(0)
	former, own := certsFor(t, admin, "admin"), t.TempDir()
	start(t, "cert", "create", "--certs-dir", admin, "--role", "blob", "--out", own).requireExit(0)
	var serving struct{ Endpoint string }
	serve := func() *process {
		p := start(t, "blob", "serve", "--dir", dir, "--listen", "127.0.0.1:0", "--certs-dir", own, "--json")
		eventually(t, "the server listens", func() bool { return strings.HasSuffix(p.stdout.String(), "\n") })
		p.decode(&serving)
		return p
	}
	admits := func(certs string) bool {
		pair, err := tls.LoadX509KeyPair(filepath.Join(certs, "client.crt"), filepath.Join(certs, "client.key"))
		require.NoError(t, err)
		authority, err := os.ReadFile(filepath.Join(certs, "ca.crt"))
		require.NoError(t, err)
		config := &tls.Config{Certificates: []tls.Certificate{pair}, RootCAs: x509.NewCertPool()}
		config.RootCAs.AppendCertsFromPEM(authority)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		resp, err := client.Get(serving.Endpoint + "/backups/a")
		return err == nil && resp.Body.Close() == nil
	}
	server := serve()
	require.True(t, admits(former))
	holder, err := auth.HolderOf(filepath.Join(former, "client.crt"))
	require.NoError(t, err)
	require.NoError(t, auth.AddRevoked(own, holder.Serial))
	eventually(t, "the server has saved it, though nobody has called", func() bool {
		_, err := os.Stat(filepath.Join(dir, ".certs", auth.RevokedFile))
		return err == nil
	})
	require.False(t, admits(former))

	require.NoError(t, os.WriteFile(filepath.Join(own, auth.RevokedFile), []byte("a1\n"), 0o600))
	require.NoError(t, server.Process.Kill())
	_ = server.Wait()
	serve()
	require.True(t, admits(admin))
	require.False(t, admits(former))
}
