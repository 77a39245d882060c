package blob_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// No call may take a proxy's own page for an absent object, an empty listing or a finished write.
func TestAProxysPageIsNoAnswer(t *testing.T) {
	setCredentials(t, "")
	for _, page := range []struct {
		status     int
		kind, body string
	}{
		{http.StatusNotFound, "application/xhtml+xml", "<html><body>no such upstream</body></html>"},
		{http.StatusNotFound, "application/xml", ""},
		{http.StatusNotFound, "application/xml", "<Error>no such upstream</Error>"},
		{http.StatusNotFound, "text/xml", "<fault><Code>NoSuchKey</Code></fault>"},
		{http.StatusOK, "text/html", "<html><body>Down for maintenance</body></html>"},
	} {
		store := serve(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			w.Header().Set("Content-Type", page.kind)
			w.WriteHeader(page.status)
			fmt.Fprint(w, page.body)
		})("dir")
		t.Run(fmt.Sprint(page), func(t *testing.T) {
			t.Parallel()
			for name, call := range map[string]func(context.Context) error{
				"get":    func(ctx context.Context) error { _, err := store.Get(ctx, "x"); return err },
				"put":    func(ctx context.Context) error { return store.Put(ctx, "x", nil) },
				"delete": func(ctx context.Context) error { return store.Delete(ctx, "x") },
				"list": func(ctx context.Context) (err error) {
					for _, err = range store.List(ctx, "") {
						break
					}
					return err
				},
			} {
				ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
				err := call(ctx)
				cancel()
				require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), "%s: %v", name, err)
			}
		})
	}
}

// Earlier releases of the blob server answer a write just as a proxy does that has lost its server.
func TestWriteWhoseAnswerHasNoETagIsReadBack(t *testing.T) {
	setCredentials(t, "")
	var puts atomic.Int32
	store := serve(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != http.MethodPut {
			next.ServeHTTP(w, r)
		} else if puts.Add(1)%2 == 0 {
			next.ServeHTTP(w, r)
			w.Header().Del("ETag")
		}
	})("dir")
	for _, size := range []int{0, 10, 1000} {
		name, data := fmt.Sprint(size), bytes.Repeat([]byte("a"), size)
		require.NoError(t, store.PutIfAbsent(t.Context(), name, data))
		stored, err := store.Get(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, data, stored)
		err = store.PutIfAbsent(t.Context(), name, bytes.Repeat([]byte("b"), size+1))
		require.True(t, api.HasCode(err, api.Code_ALREADY_EXISTS), "%v", err)
	}
	require.EqualValues(t, 12, puts.Load())
}
