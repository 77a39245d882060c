package server_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// listeners is a cluster and a blob server with TLS, and the directories of their authority, of themselves and of a caller.
type listeners struct {
	t                          *testing.T
	authority, servers, caller string
	node, http, blob           string
}

func startListeners(t *testing.T, nodes int) *listeners {
	l := &listeners{t: t, authority: t.TempDir(), servers: t.TempDir(), caller: t.TempDir()}
	l.issue(l.authority, l.servers, time.Hour)
	listen := func() (net.Listener, string) {
		listener, err := socket.Listen("127.0.0.1:0")
		require.NoError(t, err)
		return listener, listener.Addr().String()
	}
	l.node = servertest.Start(t, nodes, func(cfg *server.Config) {
		cfg.Certs = l.load(l.servers)
		cfg.HTTP, l.http = listen()
	}).Endpoints()[0]
	blobs, err := blobserver.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	plain, address := listen()
	secure := l.load(l.servers).Listen(plain)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(t, blobs.Serve(t.Context(), secure)) })
	t.Cleanup(func() {
		serving.Wait()
		blobs.Close()
	})
	l.blob = address
	return l
}

// issue makes a node's certificate, which is good for every kind of connection.
func (l *listeners) issue(authority, out string, life time.Duration) (end time.Time) {
	_, err := auth.Issue(authority, out, auth.Subject{Role: auth.Node, Lifetime: life})
	require.NoError(l.t, err)
	return time.Now().Add(life)
}

func (l *listeners) load(dir string) *auth.Certs {
	certs, err := auth.Load(dir, auth.NodeName)
	require.NoError(l.t, err)
	return certs
}

func (l *listeners) bundle(dir string) []byte {
	bundle, err := os.ReadFile(filepath.Join(dir, "ca.crt"))
	require.NoError(l.t, err)
	return bundle
}

func (l *listeners) trust(bundle []byte, dirs ...string) {
	for _, dir := range dirs {
		require.NoError(l.t, os.WriteFile(filepath.Join(dir, "ca.crt"), bundle, 0o600))
	}
}

// connect returns a call of each kind, which has been made once and keeps its connection.
func (l *listeners) connect() map[string]func(context.Context) error {
	t, certs := l.t, l.load(l.caller)
	db, err := waybill.Open(t.Context(), []string{l.node}, waybill.WithTLS(certs.Client()))
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	conn, err := rpc.Dial(l.node, rpc.Options{TLS: certs.Client()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	peer, err := rpc.OpenStream(t.Context(), l.node, rpc.NodeRequests, rpc.Options{TLS: certs.Client()})
	require.NoError(t, err)
	calls := map[string]func(context.Context) error{
		"frames": func(ctx context.Context) error {
			_, err := db.Put(ctx, []byte("frames"), nil)
			return err
		},
		"gRPC": func(ctx context.Context) error {
			_, err := api.NewKVClient(conn).Txn(ctx, &api.TxnRequest{Writes: []*api.TxnRequest_Write{{Key: []byte("grpc")}}})
			return err
		},
		"peer": func(context.Context) error {
			return errors.Join(peer.Send(&wire.RequestBatch{Ping: true}), peer.Recv(&wire.ResponseBatch{}))
		},
		"HTTP": l.request(certs.Client(), http.MethodPost, l.http+"/v1/txn"),
		"blob": l.request(certs.BlobClient("127.0.0.1"), http.MethodPut, l.blob+"/bucket/object"),
	}
	for kind, call := range calls {
		require.NoError(t, call(t.Context()), kind)
	}
	return calls
}

func (l *listeners) request(config *tls.Config, method, url string) func(context.Context) error {
	transport := &http.Transport{DialTLSContext: auth.TLSDialer(http.DefaultTransport.(*http.Transport).DialContext, config)}
	l.t.Cleanup(transport.CloseIdleConnections)
	return func(ctx context.Context) error {
		req, _ := http.NewRequestWithContext(ctx, method, "https://"+url, strings.NewReader(`{"then":[{"put":{"key":"http","value":"v"}}]}`))
		resp, err := transport.RoundTrip(req)
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		text, err := io.ReadAll(resp.Body)
		if resp.StatusCode != http.StatusOK {
			return errors.New(string(text))
		}
		return err
	}
}

// keepCalling makes each call again and again, for some time. It returns a function that waits for that, and gives each one's first failure.
func keepCalling(t *testing.T, calls map[string]func(context.Context) error, until time.Time, patience time.Duration) (wait func() map[string]error) {
	var callers sync.WaitGroup
	var mu sync.Mutex
	failures := map[string]error{}
	for kind, call := range calls {
		callers.Go(func() {
			for last := false; !last; time.Sleep(time.Millisecond) {
				last = time.Now().After(until)
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				err := call(ctx)
				cancel()
				if err != nil {
					mu.Lock()
					failures[kind] = err
					mu.Unlock()
					return
				}
			}
		})
	}
	return func() map[string]error {
		callers.Wait()
		return failures
	}
}

func TestLapsedCertificateLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	const life, promised = 5 * time.Second, 5 * time.Second
	expire := func(l *listeners, dir string) (map[string]func(context.Context) error, time.Time) {
		end := l.issue(l.authority, dir, life)
		return l.connect(), end
	}
	distrust := func(l *listeners, dir string) (map[string]func(context.Context) error, time.Time) {
		calls, other := l.connect(), l.t.TempDir()
		l.issue(other, other, time.Hour)
		l.trust(l.bundle(other), dir)
		return calls, time.Now()
	}
	waits := map[string]func() map[string]error{}
	for name, scene := range map[string]struct {
		lapse     func(*listeners, string) (map[string]func(context.Context) error, time.Time)
		atServers bool
	}{
		"the caller's expires": {expire, false}, "the servers' expires": {expire, true},
		"the caller drops the authority": {distrust, false}, "the servers drop the authority": {distrust, true},
	} {
		l := startListeners(t, 1)
		l.issue(l.authority, l.caller, time.Hour)
		dir := l.caller
		if scene.atServers {
			dir = l.servers
		}
		calls, end := scene.lapse(l, dir)
		waits[name] = keepCalling(t, calls, end.Add(promised), 3*time.Second)
	}
	for name, wait := range waits {
		assert.Len(t, wait(), 5, "%s, and only these calls fail", name)
	}
}

func TestRenewedCertificatesFailNoRequest(t *testing.T) {
	t.Parallel()
	l, next := startListeners(t, 3), t.TempDir()
	l.issue(next, next, time.Hour)
	old, fresh := l.bundle(l.authority), l.bundle(next)
	end := l.issue(l.authority, l.caller, 5*time.Second)
	calls := l.connect()
	delete(calls, "peer") // That bare stream never dials again. The nodes' own stand in for it.
	wait := keepCalling(t, calls, end.Add(7*time.Second), time.Minute)
	l.issue(l.authority, l.caller, time.Hour)

	// The manual's steps for a new authority. The last takes their connections from the nodes too.
	l.trust(slices.Concat(fresh, old), next, l.servers, l.caller)
	time.Sleep(time.Until(end))
	l.issue(next, l.servers, time.Hour)
	time.Sleep(2 * time.Second)
	l.issue(next, l.caller, time.Hour)
	l.trust(fresh, l.servers, l.caller)
	require.Empty(t, wait())
}
