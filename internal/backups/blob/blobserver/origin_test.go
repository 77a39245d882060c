package blobserver

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/backups/blob"
)

func TestWebPagesOfOtherSitesAreRefused(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	s.Address = "vault.example:7490"
	require.Equal(t, http.StatusOK, send(s, "PUT", "/bucket/a", strings.NewReader("kept")).Code)
	ask := func(call, host, origin, site string) int {
		method, target, _ := strings.Cut(call, " ")
		r, w := httptest.NewRequest(method, target, nil), httptest.NewRecorder()
		r.Host = host
		r.Header.Set("Origin", origin)
		r.Header.Set("Sec-Fetch-Site", site)
		s.ServeHTTP(w, r)
		return w.Code
	}
	for _, c := range []struct{ host, origin, site string }{
		{"other.example:7490", "http://other.example:7490", ""},
		{"other.example:7490", "", ""}, // A page's GET to its own origin has no Origin.
		{"127.0.0.1:7490", "http://other.example", ""},
		{"127.0.0.1:7490", "null", ""},
		{"127.0.0.1:7490", "", "cross-site"},
	} {
		for _, call := range []string{"GET /bucket?list-type=2", "GET /bucket/a", "HEAD /bucket/a", "PUT /bucket/b", "DELETE /bucket/a"} {
			require.Equal(t, http.StatusForbidden, ask(call, c.host, c.origin, c.site), "%s %v", call, c)
		}
	}
	require.Equal(t, []string{"bucket/a"}, filesUnder(t, dir))
	for _, host := range []string{"localhost:7490", "[::1]:7490", "10.0.0.9:7490", "Vault.example:7490"} {
		require.Equal(t, http.StatusOK, ask("GET /bucket/a", host, "", ""), host)
	}
}

func TestWaybillMayUseAnyName(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	s := open(t, t.TempDir())
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.Host = "alias.example"
		s.ServeHTTP(w, r)
	}))
	defer server.Close()
	store, err := blob.Open(t.Context(), "s3://bucket?endpoint="+server.URL)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "a", []byte("1")))
}
