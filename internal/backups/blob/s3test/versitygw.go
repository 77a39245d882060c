//go:build versitygw

package s3test

import (
	"bytes"
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/network/socket/sockettest"
)

// Stride is how far a test that makes requests for each byte of a file should step.
const Stride = 61

// failEvery is how often a request fails on its way, so that every test needs the client's retries.
const failEvery = 29

// Start returns an empty server that ignores a URL's endpoint.
func Start(t testing.TB) *blobtest.Faulty {
	endpoint, _ := Serve(t)
	return blobtest.NewFaulty(func(ctx context.Context, url string) (blob.Store, error) {
		location, err := blob.ParseURL(url)
		if err != nil {
			return nil, err
		}
		location.Endpoint = endpoint
		return blob.Open(ctx, location.String())
	})
}

// Serve starts an S3 server on loopback, which keeps BUCKET/PATH in that file under dir.
func Serve(t testing.TB) (endpoint, dir string) {
	setCredentials()
	dir = t.TempDir()
	for _, bucket := range []string{"test", "backups"} {
		require.NoError(t, os.Mkdir(filepath.Join(dir, bucket), 0o755))
	}
	front := sockettest.NewServer(t, unreliable(launch(t, dir)))
	t.Cleanup(front.Close)
	return front.URL, dir
}

// launch runs versitygw until the test ends, and returns its socket.
func launch(t testing.TB, dir string) string {
	short, err := os.MkdirTemp("", "s3") // a socket's path must be shorter than a test's directory
	require.NoError(t, err)
	socket := filepath.Join(short, "socket")
	server := exec.Command("versitygw", "--port", socket, "--quiet", "--keep-alive", "posix", "--sidecar", t.TempDir(), dir)
	server.Env = []string{"ROOT_ACCESS_KEY=" + os.Getenv("AWS_ACCESS_KEY_ID"), "ROOT_SECRET_KEY=" + os.Getenv("AWS_SECRET_ACCESS_KEY")}
	server.Stderr = os.Stderr // Any other writer takes a goroutine, beside which simulated time would stand still.
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		_ = server.Process.Kill()
		_ = server.Wait()
		os.RemoveAll(short)
	})
	require.Eventually(t, func() bool {
		_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(10*time.Millisecond))), nil) // The server starts on real time.
		conn, err := net.Dial("unix", socket)
		return err == nil && conn.Close() == nil
	}, time.Minute, 10*time.Millisecond)
	return socket
}

// unreliable passes requests on unchanged, so that their signatures hold. It drops some, and turns
// others away as a busy server does.
func unreliable(socket string) http.Handler {
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", r.In.Host },
		// The server can send a 400 on a connection that stands idle, which the next request would take for its answer.
		Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		}},
		ErrorLog: log.New(io.Discard, "", 0),
	}
	var requests atomic.Int64
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch requests.Add(1) % (2 * failEvery) {
		case 0:
			panic(http.ErrAbortHandler)
		case failEvery:
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			// Simulated time stands still during the real request, so the whole body must have come by then.
			body, err := io.ReadAll(r.Body)
			if err != nil {
				panic(http.ErrAbortHandler)
			}
			r.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(w, r)
		}
	})
}
