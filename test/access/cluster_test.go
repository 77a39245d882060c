package access

import (
	"crypto/tls"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestMain(m *testing.M) {
	if err := os.Setenv("AWS_EC2_METADATA_DISABLED", "true"); err != nil {
		panic(err)
	}
	m.Run()
}

// cluster is some nodes and a blob server, all with TLS.
type cluster struct {
	*servertest.Cluster
	t               *testing.T
	authority, blob string
	// https has the HTTP address of each start of a node, and http the last.
	https []string
	http  string
	// servers has the nodes' certificate, and vault the blob server's.
	admin, servers, vault *caller
}

func startCluster(t *testing.T, nodes int, options ...func(*server.Config)) *cluster {
	c := &cluster{t: t, authority: t.TempDir()}
	c.servers, c.vault = c.issue(auth.Subject{Role: auth.Node}), c.issue(auth.Subject{Role: auth.Node})
	listen := func() (net.Listener, string) {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		return listener, listener.Addr().String()
	}
	c.Cluster = servertest.Start(t, nodes, append(options, func(cfg *server.Config) {
		cfg.Certs = c.servers.load()
		cfg.HTTP, c.http = listen()
		c.https = append(c.https, c.http)
	})...)
	blobs, err := blobserver.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	plain, address := listen()
	secure := c.vault.load().Listen(plain)
	var serving sync.WaitGroup
	serving.Go(func() { assert.NoError(t, blobs.Serve(t.Context(), secure)) })
	t.Cleanup(func() {
		serving.Wait()
		blobs.Close()
	})
	c.blob, c.admin = address, c.issue(auth.Subject{Name: "root", Role: auth.Admin})
	return c
}

func (c *cluster) backupURL() string { return "s3://backups/ledger?endpoint=https://" + c.blob }

// caller is the holder of one certificate.
type caller struct {
	*cluster
	dir, file string
	opened    *waybill.DB
}

func (c *cluster) issue(s auth.Subject) *caller {
	if s.Lifetime == 0 {
		s.Lifetime = time.Hour
	}
	dir := c.t.TempDir()
	file, err := auth.Issue(c.authority, dir, s)
	require.NoError(c.t, err)
	return &caller{cluster: c, dir: dir, file: file}
}

func (c *caller) load() *auth.Certs {
	certs, err := auth.Load(c.dir, auth.ClientName)
	require.NoError(c.t, err)
	return certs
}

func (c *caller) serial() string {
	holder, err := auth.HolderOf(c.file)
	require.NoError(c.t, err)
	return holder.Serial
}

func (c *caller) tls() *tls.Config { return c.load().Client() }

func (c *caller) db() *waybill.DB {
	if c.opened == nil {
		db, err := waybill.Open(c.t.Context(), c.Endpoints(), waybill.WithTLS(c.tls()))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = db.Close() })
		c.opened = db
	}
	return c.opened
}

func (c *caller) dial(node int) *grpc.ClientConn {
	conn, err := rpc.Dial(c.Endpoints()[node], rpc.Options{TLS: c.tls()})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (c *caller) web() *http.Client {
	transport := &http.Transport{TLSClientConfig: c.tls()}
	c.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

// fetch makes a POST or, without a body, a GET. The status is zero if no answer comes.
func fetch(t *testing.T, client *http.Client, url, body string) (status int, answer string) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	req, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	require.NoError(t, err)
	resp, err := client.Do(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, _ := io.ReadAll(resp.Body) // the callers look at what came
	return resp.StatusCode, string(text)
}

func (c *caller) post(path, body string) (status int, answer string) {
	return fetch(c.t, c.web(), "https://"+c.http+path, body)
}

// stream opens a client's request stream, and reads the node's greeting.
func (c *caller) stream(node int) *rpc.Stream {
	stream, err := rpc.OpenStream(c.t.Context(), c.Endpoints()[node], rpc.ClientRequests, rpc.Options{TLS: c.tls()})
	require.NoError(c.t, err)
	c.t.Cleanup(stream.Close)
	_, err = stream.RecvFrame()
	require.NoError(c.t, err)
	return stream
}

// ask sends a batch of one request, and returns its response.
func ask(t *testing.T, stream *rpc.Stream, batch *wire.RequestBatch) *wire.Response {
	resp, err := tryAsk(stream, batch)
	require.NoError(t, err)
	return resp
}

func tryAsk(stream *rpc.Stream, batch *wire.RequestBatch) (*wire.Response, error) {
	err := stream.Send(batch)
	for err == nil {
		in := &wire.ResponseBatch{}
		err = stream.Recv(in)
		if len(in.Found) > 0 {
			return &wire.Response{}, nil
		} else if len(in.Responses) > 0 {
			return in.Responses[0], nil
		}
	}
	return nil, err
}

func collect[T any](t *testing.T, items iter.Seq2[T, error]) (all []T) {
	t.Helper()
	for item, err := range items {
		require.NoError(t, err)
		all = append(all, item)
	}
	return all
}

// must is for calls whose result does not matter.
func (c *cluster) must(_ any, err error) {
	c.t.Helper()
	require.NoError(c.t, err)
}
