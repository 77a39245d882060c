package cli_test

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// secured is a cluster with TLS, and a directory of certificates for each role.
type secured struct {
	shell
	cluster *servertest.Cluster
	http    string
	dirs    map[string]string
}

func startSecured(t *testing.T) *secured {
	s := &secured{shell: silentShell(t), dirs: map[string]string{"admin": t.TempDir()}}
	s.ok("cert", "create", "--certs-dir", s.dirs["admin"])
	for _, role := range []string{"read", "write", "node"} {
		s.dirs[role] = t.TempDir()
		s.ok("cert", "create", "--certs-dir", s.dirs["admin"], "--role", role, "--out", s.dirs[role])
		require.NoFileExists(t, filepath.Join(s.dirs[role], "ca.key"))
	}
	s.cluster = servertest.Start(t, 3, func(cfg *server.Config) {
		var err error
		cfg.Certs, err = auth.Load(s.dirs["node"], auth.NodeName)
		require.NoError(t, err)
		cfg.HTTP, err = net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		s.http = cfg.HTTP.Addr().String()
	})
	s.endpoints = strings.Join(s.cluster.Endpoints(), ",")
	return s
}

func (s *secured) as(role string, args ...string) []string {
	return append(args, "--certs-dir", s.dirs[role])
}

func TestRolesOnTheCommandLine(t *testing.T) {
	s := startSecured(t)
	s.ok(s.as("admin", "range", "split", "m")...)
	s.ok(s.as("write", "put", "k", "v", "--id", "first")...)
	require.Equal(t, "v", s.fields(s.as("read", "get", "k")...)["value"])
	s.ok(s.as("read", "scan")...)
	s.ok(s.as("read", "status")...)
	s.ok(s.as("node", "status")...)

	s.fails(1, "permission_denied", s.as("read", "put", "k", "other")...)
	s.fails(1, "permission_denied", s.as("write", "range", "split", "c")...)
	s.fails(1, "permission_denied", s.as("write", "settings", "set", "history", "1h")...)
	require.Contains(t, s.fails(1, "unavailable", "get", "k", "--timeout", "2s"), "--certs-dir")

	s.dirs["stranger"] = t.TempDir()
	s.ok(s.as("stranger", "cert", "create")...)
	require.Contains(t, s.fails(1, "unavailable", s.as("stranger", "get", "k", "--timeout", "2s")...), "unknown authority")
	s.fails(1, "invalid", "get", "k", "--certs-dir", t.TempDir())
	s.fails(1, "invalid", s.as("read", "cert", "create", "--role", "admin")...)
	s.fails(2, "invalid", s.as("admin", "cert", "create", "--role", "root")...)
}

func TestAdministratorCannotActAsANode(t *testing.T) {
	s := startSecured(t)
	config, err := waybill.LoadCerts(s.dirs["admin"])
	require.NoError(t, err)
	address, options := s.cluster.Endpoints()[0], rpc.Options{TLS: config}
	for _, kind := range []rpc.Kind{rpc.NodeRequests, rpc.PeerMessages, rpc.PeerSnapshot} {
		stream, err := rpc.OpenStream(t.Context(), address, kind, options)
		require.NoError(t, err)
		_, err = stream.RecvFrame()
		require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
		stream.Close()
	}
	conn, err := rpc.Dial(address, options)
	require.NoError(t, err)
	defer conn.Close()
	_, err = wire.NewEnrolmentClient(conn).Join(t.Context(), &wire.JoinRequest{})
	require.True(t, api.HasCode(err, api.Code_PERMISSION_DENIED), err)
}

func TestARoleBoundsWhatItsRequestStreamMayAsk(t *testing.T) {
	s, key := startSecured(t), keys.User([]byte("k"))
	for role, requests := range map[string][]*wire.Request{
		"read":  {{Key: key, Get: &wire.Get{LockOwner: 1}}, {Key: key, End: span.Next(key), Scan: &wire.Scan{LockOwner: 1}}},
		"write": {{Key: key, TransferLease: &wire.TransferLease{Store: 1}}, {Key: key, Describe: &wire.Describe{}}},
		"admin": {{Key: keys.Systems.Start, Describe: &wire.Describe{}}, {Key: key, TransferLease: &wire.TransferLease{Store: 1, Automatic: true}}},
	} {
		config, err := waybill.LoadCerts(s.dirs[role])
		require.NoError(t, err)
		stream, err := rpc.OpenStream(t.Context(), s.cluster.Endpoints()[0], rpc.ClientRequests, rpc.Options{TLS: config})
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.RequestBatch{Requests: requests}))
		var answers wire.ResponseBatch
		for len(answers.Responses) < len(requests) {
			require.NoError(t, stream.Recv(&answers))
		}
		for _, answer := range answers.Responses {
			require.Equal(t, api.Code_PERMISSION_DENIED, answer.Error.GetCode(), role)
		}
		stream.Close()
	}
}

// status makes a request as a program that checks the host's name would.
func (s *secured) status(role, method, path, body string) int {
	status, _ := s.fetch(role, method, path, body)
	return status
}

func (s *secured) fetch(role, method, path, body string) (status int, answer string) {
	bundle, err := os.ReadFile(filepath.Join(s.dirs["admin"], "ca.crt"))
	require.NoError(s.t, err)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(bundle)
	if dir := s.dirs[role]; dir != "" {
		own, err := tls.LoadX509KeyPair(filepath.Join(dir, "client.crt"), filepath.Join(dir, "client.key"))
		require.NoError(s.t, err)
		config.Certificates = []tls.Certificate{own}
	}
	req, err := http.NewRequestWithContext(s.t.Context(), method, "https://"+s.http+path, strings.NewReader(body))
	require.NoError(s.t, err)
	req.Header.Set("Content-Type", "application/json")
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
	require.NoError(s.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return response.StatusCode, string(text)
}

func TestRolesOverHTTP(t *testing.T) {
	s := startSecured(t)
	roles := []string{"none", "read", "write", "admin"}
	for _, route := range []struct {
		least              int
		method, path, body string
	}{
		{0, "GET", "/ready", ""},
		{2, "POST", "/v1/txn", `{"then":[{"put":{"key":"k","value":"v"}}]}`},
		{1, "POST", "/v1/get", `{"key":"k"}`},
		{1, "GET", "/metrics", ""},
		{1, "GET", "/jobs", ""},
		{3, "GET", "/debug/pprof/", ""},
	} {
		for i, role := range roles {
			want := http.StatusOK
			if i < route.least {
				want = http.StatusForbidden
			}
			require.Equal(t, want, s.status(role, route.method, route.path, route.body), "%s as %s", route.path, role)
		}
	}
}

// The steps are those of docs/tasks/secure.md.
func TestAuthorityIsReplacedWithoutARestart(t *testing.T) {
	s := startSecured(t)
	s.ok(s.as("write", "put", "k", "v")...)
	s.dirs["next"] = t.TempDir()
	s.ok(s.as("next", "cert", "create")...)
	authority := func(role string) []byte {
		text, err := os.ReadFile(filepath.Join(s.dirs[role], "ca.crt"))
		require.NoError(t, err)
		return text
	}
	trust := func(role string, authorities ...[]byte) {
		require.NoError(t, os.WriteFile(filepath.Join(s.dirs[role], "ca.crt"), slices.Concat(authorities...), 0o600))
	}
	old, next := authority("admin"), authority("next")
	for _, role := range []string{"node", "read", "write"} {
		trust(role, old, next)
	}
	for _, renewal := range [][2]string{{"admin", "read"}, {"next", "node"}, {"next", "read"}} {
		s.ok(s.as(renewal[0], "cert", "create", "--role", renewal[1], "--out", s.dirs[renewal[1]])...)
		s.ok(s.as("write", "put", "k", "v")...)
		s.ok(s.as("read", "get", "k")...)
	}

	trust("next", next, old)
	trust("node", next)
	s.ok(s.as("next", "cert", "create", "--role", "node", "--out", s.dirs["node"])...)
	require.Equal(t, "v", s.fields(s.as("next", "get", "k")...)["value"])
	s.fails(1, "unavailable", s.as("write", "get", "k", "--timeout", "500ms")...)
}

func TestCertificatesNearTheirEndAreReported(t *testing.T) {
	s := startSecured(t)
	issue := func(role, life string) {
		s.ok(s.as("admin", "cert", "create", "--role", role, "--name", "one", "--out", s.dirs[role], "--valid-for", life)...)
	}
	status := func(code int) string {
		stdout, _ := s.run(code, s.as("read", "status")...)
		return stdout
	}
	require.NotContains(t, status(0), "certificate")

	issue("node", "20d")
	issue("read", "10d")
	_, metrics := s.fetch("read", "GET", "/metrics", "")
	for _, holder := range []string{"node", "authority", "read:one"} {
		require.Contains(t, metrics, `waybill_certificate_expiry_timestamp_seconds{holder="`+holder+`"}`)
	}
	require.Regexp(t, `(?s)certificates of 3 nodes end.*"read:one"`, status(0))

	issue("node", "10m")
	require.Contains(t, status(1), "minutes from now")

	issue("node", "365d")
	require.NotContains(t, status(0), "certificates of")
}
