package blobserver

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/xml"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

func open(t *testing.T, dir string) *Server {
	s, err := Open(dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func send(s *Server, method, target string, body io.Reader, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, target, body)
	request.Host = "127.0.0.1:7490"
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	reply := httptest.NewRecorder()
	s.ServeHTTP(reply, request)
	return reply
}

func filesUnder(t *testing.T, dir string) (names []string) {
	require.NoError(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

func TestAnObjectIsItsFile(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	require.Equal(t, http.StatusOK, send(s, "PUT", "/bucket/a/b", strings.NewReader("first")).Code)
	require.Equal(t, []string{"bucket/a/b"}, filesUnder(t, dir))
	require.Equal(t, "5", send(s, "HEAD", "/bucket/a/b", nil).Header().Get("Content-Length"))

	require.NoError(t, os.WriteFile(filepath.Join(dir, "bucket/a/b"), []byte("changed"), 0o600))
	require.Equal(t, "changed", send(s, "GET", "/bucket/a/b", nil).Body.String())
	for _, clash := range []string{"/bucket/a", "/bucket/a/b/c"} {
		require.Equal(t, http.StatusBadRequest, send(s, "PUT", clash, nil, "If-None-Match", "*").Code)
	}
}

func TestBadUploadsLeaveNothing(t *testing.T) {
	streaming := []string{"X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "X-Amz-Decoded-Content-Length", "5"}
	for name, upload := range map[string]struct {
		body    io.Reader
		headers []string
	}{
		"broken off":       {io.MultiReader(strings.NewReader("abc"), iotest.ErrReader(io.ErrUnexpectedEOF)), nil},
		"no last chunk":    {strings.NewReader("5;chunk-signature=0\r\nhello\r\n"), streaming},
		"cut within chunk": {strings.NewReader("5;chunk-signature=0\r\nhel"), streaming},
		"too few bytes":    {strings.NewReader("3\r\nhel\r\n0\r\n\r\n"), streaming},
		"too many bytes":   {strings.NewReader("6\r\nhello!\r\n0\r\n\r\n"), streaming},
		"wrong MD5":        {strings.NewReader("hello"), []string{"Content-Md5", "1B2M2Y8AsgTpgAmY7PhCfg=="}},
		"wrong SHA-256":    {strings.NewReader("hello"), []string{"X-Amz-Content-Sha256", strings.Repeat("0", 64)}},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			require.Equal(t, http.StatusBadRequest, send(open(t, dir), "PUT", "/bucket/x", upload.body, upload.headers...).Code)
			require.Empty(t, filesUnder(t, dir))
		})
	}
}

func TestAnUploadIsHiddenUntilCompleteAndGoneAfterARestart(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	body, sender := io.Pipe()
	status := make(chan int)
	go func() { status <- send(s, "PUT", "/bucket/x", body).Code }()
	_, err := sender.Write([]byte("half"))
	require.NoError(t, err)

	require.Len(t, filesUnder(t, dir), 1)
	require.Equal(t, http.StatusNotFound, send(s, "GET", "/bucket/x", nil).Code)
	open(t, dir)
	require.Empty(t, filesUnder(t, dir))
	sender.CloseWithError(io.ErrUnexpectedEOF)
	require.Equal(t, http.StatusBadRequest, <-status)
}

func TestNamesCannotLeaveTheDirectory(t *testing.T) {
	parent := t.TempDir()
	dir := filepath.Join(parent, "blobs")
	s := open(t, dir)
	require.NoError(t, os.WriteFile(filepath.Join(parent, "outside"), []byte("private"), 0o600))
	require.NoError(t, os.Symlink(parent, filepath.Join(dir, "linked")))
	for _, target := range []string{"/../outside", "/bucket/../../outside", "/bucket/%2e%2e/%2e%2e/outside", "/linked/outside", "/.uploads/x"} {
		for _, method := range []string{"GET", "PUT", "DELETE"} {
			require.GreaterOrEqual(t, send(s, method, target, nil).Code, http.StatusBadRequest, "%s %s", method, target)
		}
	}
	kept, err := os.ReadFile(filepath.Join(parent, "outside"))
	require.NoError(t, err)
	require.Equal(t, "private", string(kept))
}

func TestUnknownCallsAreRefusedRatherThanMisread(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	require.Equal(t, http.StatusNotImplemented, send(s, "PUT", "/bucket/x?partNumber=1&uploadId=a", nil).Code)
	require.Equal(t, http.StatusNotImplemented, send(s, "PUT", "/bucket/x", nil, "If-Match", `"a"`).Code)
	require.Equal(t, http.StatusNotImplemented, send(s, "PUT", "/bucket/x", nil, "X-Amz-Copy-Source", "bucket/y").Code)
	require.Empty(t, filesUnder(t, dir))
}

func TestListingGroupsByDelimiterAcrossPages(t *testing.T) {
	s := open(t, t.TempDir())
	for _, key := range []string{"a/1", "a/2", "b", "c/1", "c/2/x"} {
		require.Equal(t, http.StatusOK, send(s, "PUT", "/bucket/"+key, nil).Code)
	}
	var got []string
	for page := (listing{IsTruncated: true}); page.IsTruncated; {
		reply := send(s, "GET", "/bucket?list-type=2&delimiter=/&max-keys=1&continuation-token="+page.NextContinuationToken, nil)
		page = listing{}
		require.NoError(t, xml.Unmarshal(reply.Body.Bytes(), &page))
		for _, object := range page.Contents {
			got = append(got, object.Key)
		}
		for _, group := range page.CommonPrefixes {
			got = append(got, group.Prefix)
		}
	}
	require.Equal(t, []string{"a/", "b", "c/"}, got)
}

func TestListenStaysOnLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := Listen(address, false)
		require.True(t, api.HasCode(err, api.Code_REFUSED), "%s gave %v", address, err)
	}
	listener, err := Listen("127.0.0.1:0", false)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}

func FuzzChunks(f *testing.F) {
	f.Add("3;chunk-signature=0\r\nhel\r\n2\r\nlo\r\n0\r\n\r\n", uint64(5))
	f.Fuzz(func(t *testing.T, body string, size uint64) {
		data, err := io.ReadAll(&chunks{source: bufio.NewReader(strings.NewReader(body)), expected: size})
		if err == nil {
			require.Equal(t, size, uint64(len(data)))
		}
	})
}

func TestRolesUnderTLS(t *testing.T) {
	s := open(t, t.TempDir())
	for _, role := range []auth.Role{auth.Nobody, auth.Blob, auth.Read, auth.Write, auth.Admin, auth.Node} {
		require.Equal(t, http.StatusOK, send(s, "PUT", "/bucket/x", nil).Code)
		for _, call := range []struct {
			least          auth.Role
			method, target string
		}{
			{auth.Read, "GET", "/bucket/x"}, {auth.Read, "HEAD", "/bucket/x"}, {auth.Read, "GET", "/bucket?list-type=2"},
			{auth.Admin, "PUT", "/bucket/y"}, {auth.Admin, "PUT", "/bucket"}, {auth.Admin, "DELETE", "/bucket/x"},
		} {
			request, reply := httptest.NewRequest(call.method, "https://localhost"+call.target, nil), httptest.NewRecorder()
			if role != auth.Nobody {
				request.TLS.VerifiedChains = [][]*x509.Certificate{{{Subject: pkix.Name{OrganizationalUnit: []string{role.String()}}}}}
			}
			s.ServeHTTP(reply, request)
			require.Equal(t, role < call.least, reply.Code == http.StatusForbidden, "%v as %s", call, role)
		}
	}
}

func TestANameIsSyncedBeforeAnyoneLearnsOfIt(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dir, "bucket"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, "bucket/x"), nil, 0o600))
	for _, call := range [][2]string{{"GET", "/bucket/x"}, {"GET", "/bucket/absent"}, {"GET", "/bucket?list-type=2"}, {"PUT", "/bucket/x"}} {
		s := open(t, dir)
		c := s.files.changesTo("bucket")
		// The first round meets what an earlier process left, and the second a change that is not yet synced.
		for range 2 {
			send(s, call[0], call[1], nil, "If-None-Match", "*")
			require.Greater(t, c.durable.Load(), c.begun.Load(), call)
			c.begun.Add(1)
			c.ended.Add(1)
		}
	}
}

func BenchmarkPutsWhileReading(b *testing.B) {
	s, err := Open(b.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	defer s.Close()
	object := make([]byte, 256<<10)
	b.SetBytes(int64(len(object)))
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			name := "/bucket/ledger/data/job/" + rand.Text()
			require.Equal(b, http.StatusOK, send(s, "PUT", name, bytes.NewReader(object)).Code)
			require.Equal(b, http.StatusPartialContent, send(s, "GET", name, nil, "Range", "bytes=0-99").Code)
		}
	})
}

func TestDirectoryGoesWithItsLastObjectAndFailsNoWriteBesideIt(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	var writers sync.WaitGroup
	for _, name := range []string{"/bucket/job/a", "/bucket/job/b", "/bucket/job/c"} {
		writers.Go(func() {
			for range 40 {
				assert.Equal(t, http.StatusOK, send(s, "PUT", name, strings.NewReader("x")).Code)
				assert.Equal(t, http.StatusOK, send(s, "GET", name, nil).Code)
				assert.Equal(t, http.StatusOK, send(s, "GET", "/bucket?list-type=2", nil).Code)
				assert.Equal(t, http.StatusNoContent, send(s, "DELETE", name, nil).Code)
			}
		})
	}
	writers.Wait()
	require.NoDirExists(t, filepath.Join(dir, "bucket", "job"))
	require.DirExists(t, filepath.Join(dir, "bucket"))
}
