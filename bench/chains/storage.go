package chains

import (
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
)

// How the storage behaves. The rates are those that S3 promises for a prefix, which here is an object's folder.
const (
	requestTime                     = 30 * time.Millisecond
	connectionBytesPerSecond        = 90e6
	readsPerSecond, writesPerSecond = 5500, 3500
)

var requestKinds = []string{"GET", "PUT", "LIST", "DELETE", "503"}

// storage is a blob server behind a front that is as slow as S3, and counts requests.
type storage struct {
	files   *blobserver.Server
	server  *http.Server
	address string
	// bypassed lets requests through at once, for work that is not measured.
	bypassed atomic.Bool

	mu     sync.Mutex
	counts map[string]requests
	// recent counts the requests of the current second, by kind and prefix.
	second int64
	recent map[[2]string]int
}

type requests struct{ count, bytes int64 }

func startStorage(dir string, port int) (*storage, error) {
	files, err := blobserver.Open(dir, slog.Default())
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		files.Close()
		return nil, err
	}
	s := &storage{files: files, address: listener.Addr().String(), counts: map[string]requests{}}
	s.bypassed.Store(true)
	s.server = &http.Server{Handler: s, ReadHeaderTimeout: time.Minute}
	go func() { _ = s.server.Serve(listener) }() // It ends with close.
	return s, nil
}

func (s *storage) close() {
	s.server.Close()
	s.files.Close()
}

func (s *storage) url(name string) string {
	return "s3://backups/" + name + "?endpoint=http://" + s.address
}

func (s *storage) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.bypassed.Load() {
		s.files.ServeHTTP(w, r)
		return
	}
	kind, prefix, limit := r.Method, path.Dir(r.URL.Path), writesPerSecond
	switch query := r.URL.Query(); {
	case query.Has("list-type"):
		kind, prefix, limit = "LIST", path.Dir(query.Get("prefix")), readsPerSecond
	case query.Has("delete"):
		kind = http.MethodDelete
	case kind == http.MethodGet:
		limit = readsPerSecond
	}
	time.Sleep(requestTime)
	c := &connection{ResponseWriter: w, ReadCloser: r.Body, began: time.Now()}
	if s.admits(kind, prefix, limit) {
		r.Body = c
		s.files.ServeHTTP(c, r)
	} else {
		kind = "503"
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprint(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>")
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counts[kind] = requests{s.counts[kind].count + 1, s.counts[kind].bytes + c.moved}
}

func (s *storage) admits(kind, prefix string, limit int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now().Unix(); now != s.second {
		s.second, s.recent = now, map[[2]string]int{}
	}
	s.recent[[2]string{kind, prefix}]++
	return s.recent[[2]string{kind, prefix}] <= limit
}

// tally describes the requests since the last call.
func (s *storage) tally() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	var parts []string
	for _, kind := range requestKinds {
		switch r := s.counts[kind]; {
		case r.count == 0:
		case kind == http.MethodGet || kind == http.MethodPut:
			parts = append(parts, fmt.Sprintf("%d %s of %d KiB", r.count, kind, r.bytes/r.count>>10))
		default:
			parts = append(parts, fmt.Sprintf("%d %s", r.count, kind))
		}
	}
	clear(s.counts)
	return strings.Join(parts, ", ")
}

// connection limits the bandwidth of one request and its answer.
type connection struct {
	http.ResponseWriter
	io.ReadCloser
	began time.Time
	moved int64
}

func (c *connection) Read(p []byte) (int, error) {
	n, err := c.ReadCloser.Read(p)
	c.move(n)
	return n, err
}

func (c *connection) Write(p []byte) (int, error) {
	c.move(len(p))
	return c.ResponseWriter.Write(p)
}

func (c *connection) move(bytes int) {
	c.moved += int64(bytes)
	if ahead := time.Duration(float64(c.moved)/connectionBytesPerSecond*1e9) - time.Since(c.began); ahead > time.Millisecond {
		time.Sleep(ahead)
	}
}
