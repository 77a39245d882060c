package cli_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
)

// Exit 1 says that nothing was applied, and this job's manifest may yet arrive.
func TestWaitForAJobWithAnUnknownOutcomeExitsFour(t *testing.T) {
	endpoint, _ := s3test.Serve(t)
	upstream, err := url.Parse(endpoint)
	require.NoError(t, err)
	forward, sent, over := httputil.NewSingleHostReverseProxy(upstream), make(chan struct{}), make(chan struct{})
	noteSent := sync.OnceFunc(func() { close(sent) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/links/") {
			noteSent()
			<-over
			return
		}
		forward.ServeHTTP(w, r)
	}))
	defer proxy.Close()
	defer close(over)

	s := clusterShell(t)
	job := s.fields("backup", "create", "s3://backups/ledger?endpoint="+proxy.URL, "--detach")["job"]
	<-sent
	s.run(4, "job", "cancel", job)
	require.Equal(t, "failed", s.jobFields(4, "job", "wait", job)["state"])
}
