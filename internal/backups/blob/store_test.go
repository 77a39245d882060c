package blob_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// setCredentials keeps the machine's own AWS settings out of a test.
func setCredentials(t *testing.T, key string) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_CONFIG_FILE", filepath.Join(t.TempDir(), "none"))
	t.Setenv("AWS_SESSION_TOKEN", "")
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_ACCESS_KEY", "AWS_SECRET_ACCESS_KEY", "AWS_SECRET_KEY"} {
		t.Setenv(name, key)
	}
}

type middleware func(w http.ResponseWriter, r *http.Request, next http.Handler)

// serve returns a way to open directories of a new blob server, which sits behind front.
func serve(t *testing.T, front middleware) func(path string) blob.Store {
	files, err := blobserver.Open(t.TempDir(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { front(w, r, files) }))
	t.Cleanup(func() {
		server.Close()
		files.Close()
	})
	return opener(t, blob.Open, server.URL)
}

func opener(t *testing.T, open blob.Opener, endpoint string) func(path string) blob.Store {
	return func(path string) blob.Store {
		store, err := open(t.Context(), "s3://bucket/"+path+"?endpoint="+endpoint)
		require.NoError(t, err)
		return store
	}
}

// smallPages makes every listing of more than two objects take several requests.
func smallPages(w http.ResponseWriter, r *http.Request, next http.Handler) {
	if query := r.URL.Query(); query.Has("list-type") {
		query.Set("max-keys", "2")
		r.URL.RawQuery = query.Encode()
	}
	next.ServeHTTP(w, r)
}

func names(t *testing.T, store blob.Store, prefix string) (names []string) {
	for object, err := range store.List(t.Context(), prefix) {
		require.NoError(t, err)
		names = append(names, object.Name)
	}
	return names
}

func requireCode(t *testing.T, code api.Code, err error) {
	t.Helper()
	require.True(t, api.HasCode(err, code), "want %v, got %v", code, err)
}

// TestStores holds every kind of store to the one contract.
func TestStores(t *testing.T) {
	stores := map[string]func(*testing.T) func(string) blob.Store{
		"memory": func(t *testing.T) func(string) blob.Store {
			return opener(t, blobtest.NewMemory().Open, "http://127.0.0.1:1")
		},
		"anonymous": func(t *testing.T) func(string) blob.Store {
			setCredentials(t, "")
			return serve(t, smallPages)
		},
		"signed": func(t *testing.T) func(string) blob.Store {
			setCredentials(t, "test")
			return serve(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				assert.Contains(t, r.Header.Get("Authorization"), "Credential=test/")
				smallPages(w, r, next)
			})
		},
	}
	rules := map[string]func(*testing.T, func(string) blob.Store){
		"objects round trip":            testRoundTrip,
		"absent objects":                testAbsent,
		"ranges":                        testRanges,
		"listing":                       testListing,
		"racing put-if-absent, rule B3": testRacingPutIfAbsent,
		"bad names":                     testBadNames,
		"cancelled calls":               testCancelled,
	}
	for storeName, start := range stores {
		for ruleName, rule := range rules {
			t.Run(storeName+"/"+ruleName, func(t *testing.T) { rule(t, start(t)) })
		}
	}
}

func testRoundTrip(t *testing.T, open func(string) blob.Store) {
	store := open("dir")
	versions := []string{""}
	for _, size := range []int{1, 0, 64 << 10, 300_001} {
		data := bytes.Repeat([]byte("0123456\r\n"), size)[:size]
		require.NoError(t, store.Put(t.Context(), "a/b c+d%é?", data))
		got, err := open("dir/a").Get(t.Context(), "b c+d%é?")
		require.NoError(t, err)
		require.True(t, bytes.Equal(data, got), "%d bytes came back changed", size)
		for object, err := range store.List(t.Context(), "") {
			require.NoError(t, err)
			require.Equal(t, blob.Object{Name: "a/b c+d%é?", Size: int64(size), Version: object.Version}, object)
			require.NotContains(t, versions, object.Version)
			versions = append(versions, object.Version)
		}
	}
}

func testAbsent(t *testing.T, open func(string) blob.Store) {
	store := open("dir")
	require.Empty(t, names(t, store, ""))
	require.NoError(t, store.Put(t.Context(), "a/b", []byte("x")))
	require.NoError(t, store.Put(t.Context(), "gone", []byte("x")))
	for _, name := range []string{"gone", "never", "a", "a/b/c"} {
		require.NoError(t, store.Delete(t.Context(), name))
		_, err := store.Get(t.Context(), name)
		requireCode(t, api.Code_NOT_FOUND, err)
		_, err = store.GetRange(t.Context(), name, 0, 1)
		requireCode(t, api.Code_NOT_FOUND, err)
	}
	require.Equal(t, []string{"a/b"}, names(t, store, ""))
	require.NoError(t, store.PutIfAbsent(t.Context(), "gone", nil))
}

func testRanges(t *testing.T, open func(string) blob.Store) {
	store, data := open(""), []byte("0123456789")
	require.NoError(t, store.Put(t.Context(), "digits", data))
	for _, r := range [][2]int64{{0, 1}, {0, 10}, {3, 4}, {9, 1}} {
		got, err := store.GetRange(t.Context(), "digits", r[0], r[1])
		require.NoError(t, err)
		require.Equal(t, data[r[0]:r[0]+r[1]], got)
	}
	for r, code := range map[[2]int64]api.Code{
		{9, 2}: api.Code_DAMAGED, {10, 1}: api.Code_DAMAGED, {-1, 1}: api.Code_INVALID, {0, 0}: api.Code_INVALID,
	} {
		_, err := store.GetRange(t.Context(), "digits", r[0], r[1])
		requireCode(t, code, err)
	}
}

func testListing(t *testing.T, open func(string) blob.Store) {
	store := open("dir")
	// A directory's keys sort by its slash, between "a.b" and "a0".
	all := []string{"a-b", "a.b", "a/1", "a/2/x", "a/2/y", "a/3", "a0", "b"}
	for _, name := range slices.Backward(all) {
		require.NoError(t, store.Put(t.Context(), name, nil))
	}
	require.NoError(t, open("dir2").Put(t.Context(), "other", nil))
	require.Equal(t, all, names(t, store, ""))
	require.Equal(t, all[:7], names(t, store, "a"))
	require.Equal(t, all[2:6], names(t, store, "a/"))
	require.Equal(t, all[3:4], names(t, store, "a/2/x"))
	require.Empty(t, names(t, store, "c"))
	for object, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		require.Equal(t, all[0], object.Name)
		break
	}
}

func testRacingPutIfAbsent(t *testing.T, open func(string) blob.Store) {
	store := open("dir")
	for round := range 5 {
		name := fmt.Sprintf("%d/manifest", round)
		var racers sync.WaitGroup
		winners := make(chan []byte, 12)
		for i := range cap(winners) {
			racers.Go(func() {
				data := bytes.Repeat([]byte{byte(i)}, 1000)
				if err := store.PutIfAbsent(t.Context(), name, data); err == nil {
					winners <- data
				} else {
					assert.True(t, api.HasCode(err, api.Code_ALREADY_EXISTS), "got %v", err)
				}
			})
		}
		racers.Wait()
		require.Len(t, winners, 1)
		got, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, <-winners, got)
	}
}

func testBadNames(t *testing.T, open func(string) blob.Store) {
	for _, name := range []string{"", ".", "../x", "a//b", "/a", "a/", "\xff"} {
		requireCode(t, api.Code_INVALID, open("dir").Put(t.Context(), name, nil))
	}
}

func testCancelled(t *testing.T, open func(string) blob.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	requireUnavailable(ctx, t, open("dir"))
}

func requireUnavailable(ctx context.Context, t *testing.T, store blob.Store) {
	_, err := store.Get(ctx, "x")
	requireCode(t, api.Code_UNAVAILABLE, err)
	requireCode(t, api.Code_UNAVAILABLE, store.Delete(ctx, "x"))
	var listErr error
	for _, listErr = range store.List(ctx, "") {
		break
	}
	requireCode(t, api.Code_UNAVAILABLE, listErr)
}

// Rule B3: a chain's last link must not seem absent because its server is.
func TestUnreachableIsNeverAbsent(t *testing.T) {
	setCredentials(t, "")
	for name, front := range map[string]middleware{
		"hangs up": func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) },
		"overloaded": func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.WriteHeader(http.StatusServiceUnavailable)
		},
		"a proxy's own 404": func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
			defer cancel()
			requireUnavailable(ctx, t, serve(t, front)("dir"))
		})
	}
}

func TestRefusalsAreNotRepeated(t *testing.T) {
	setCredentials(t, "")
	for status, code := range map[int]api.Code{
		http.StatusForbidden:           api.Code_PERMISSION_DENIED,
		http.StatusInsufficientStorage: api.Code_DISK_FULL,
		http.StatusNotImplemented:      api.Code_REFUSED,
	} {
		var requests atomic.Int32
		store := serve(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			requests.Add(1)
			w.WriteHeader(status)
		})("dir")
		requireCode(t, code, store.PutIfAbsent(t.Context(), "x", nil))
		require.EqualValues(t, 1, requests.Load())
	}
}

func TestRepliesThatBreakOffAreAskedForAgain(t *testing.T) {
	setCredentials(t, "")
	var requests atomic.Int32
	store := serve(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if requests.Add(1)%3 != 1 {
			smallPages(w, r, next)
			return
		}
		reply := httptest.NewRecorder()
		smallPages(reply, r, next)
		for name, values := range reply.Header() {
			w.Header()[name] = values
		}
		if _, err := w.Write(reply.Body.Bytes()[:reply.Body.Len()/2]); err == nil && reply.Body.Len() > 0 {
			w.(http.Flusher).Flush()
		}
		panic(http.ErrAbortHandler)
	})("dir")

	all, data := []string{"a", "b", "c", "d", "e", "f", "g"}, bytes.Repeat([]byte("x"), 10_000)
	for _, name := range all {
		require.NoError(t, store.Put(t.Context(), name, data))
	}
	for _, name := range all {
		got, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.Len(t, got, len(data))
	}
	require.Equal(t, all, names(t, store, ""))
}

func TestMemoryCanLoseAReply(t *testing.T) {
	memory := blobtest.NewMemory()
	memory.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPutIfAbsent && call.Applied {
			return blobtest.Unreachable()
		}
		return nil
	})
	requireCode(t, api.Code_UNAVAILABLE, memory.Store().PutIfAbsent(t.Context(), "x", nil))
	require.Equal(t, []string{"x"}, names(t, memory.Store(), ""))
}

// A backup reports success, and expiry deletes what a base replaces, without reading their objects back.
func TestPutThatIsDamagedOnItsWayIsSentAgain(t *testing.T) {
	for _, key := range []string{"", "test"} {
		setCredentials(t, key)
		var damaged atomic.Bool
		store := serve(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut && !damaged.Swap(true) {
				body, err := io.ReadAll(r.Body)
				assert.NoError(t, err)
				r.Body = io.NopCloser(bytes.NewReader(bytes.Replace(body, []byte("intact"), []byte("broken"), 1)))
			}
			next.ServeHTTP(w, r)
		})("dir")
		require.NoError(t, store.PutIfAbsent(t.Context(), "object", []byte("intact")))
		got, err := store.Get(t.Context(), "object")
		require.NoError(t, err)
		require.Equal(t, "intact", string(got))
	}
}
