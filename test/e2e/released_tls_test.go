//go:build released

package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// The last release knows no prefixes, so it must not take such a certificate for one that reaches all keys.
func TestLastReleasedNodeRefusesACertificateWithPrefixes(t *testing.T) {
	t.Parallel()
	old, admin, limited := buildReleased(t, lastRelease), t.TempDir(), t.TempDir()
	start(t, "cert", "create", "--certs-dir", admin).requireExit(0)
	start(t, "cert", "create", "--certs-dir", admin, "--role", "write", "--prefix", "own/", "--out", limited).requireExit(0)
	writer, dir := certsFor(t, admin, "write"), t.TempDir()
	startProgram(t, old, "dev", "--nodes", "1", "--dir", dir, "--port", "0", "--certs-dir", admin)
	c := awaitCluster(t, dir)

	for _, program := range []string{old, binary} {
		as := func(certs string, args ...string) *process {
			return startProgram(t, program, append(args, "--certs-dir", certs, "--endpoints", c.Endpoints[0])...)
		}
		as(writer, "put", "other/1", "kept").requireExit(0)
		var refused []*process // Each may go on trying until its time is up.
		for _, call := range [][]string{{"get", "other/1"}, {"put", "other/1", "changed"}, {"put", "own/1", "new"}} {
			refused = append(refused, as(limited, append(call, "--timeout", "10s")...))
		}
		for _, p := range refused {
			require.Contains(t, p.requireExit(1).stderr.String(), "role")
		}
		require.Equal(t, "other/1\tkept\n", as(writer, "scan").requireExit(0).stdout.String())
	}

	for certs, want := range map[string]int{writer: http.StatusOK, limited: http.StatusForbidden} {
		config, err := waybill.LoadCerts(certs)
		require.NoError(t, err)
		client := http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
		resp, err := client.Post("https://"+c.Nodes[0].HTTP+"/v1/get", "application/json", strings.NewReader(`{"key":"other/1"}`))
		require.NoError(t, err)
		require.NoError(t, resp.Body.Close())
		require.Equal(t, want, resp.StatusCode)
	}
}
