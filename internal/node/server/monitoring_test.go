package server_test

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// watched is a cluster of three, and the HTTP address of its first node.
type watched struct {
	cluster
	address string
	blobs   *blobtest.Memory
}

func startWatched(t *testing.T) watched {
	t.Parallel()
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	w := watched{address: listener.Addr().String(), blobs: blobtest.NewMemory()}
	w.cluster = connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.Blobs, cfg.HTTP, listener = w.blobs.Open, listener, nil
	}))
	return w
}

func (w watched) fetch(host, path string) (status int, body string) {
	req, err := http.NewRequestWithContext(w.ctx, http.MethodGet, "http://"+w.address+path, nil)
	require.NoError(w.t, err)
	req.Host = host
	resp, err := http.DefaultClient.Do(req)
	require.NoError(w.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	require.NoError(w.t, err)
	return resp.StatusCode, string(text)
}

// await waits until a page matches every pattern, and returns it.
func (w watched) await(path string, patterns ...string) (page string) {
	w.t.Helper()
	eventually(w.t, func(t *assert.CollectT) {
		_, page = w.fetch(w.address, path)
		for _, pattern := range patterns {
			require.Regexp(t, pattern, page)
		}
	})
	return page
}

func TestConsoleShowsOtherNodesWork(t *testing.T) {
	w := startWatched(t)
	require.NoError(t, w.db.TransferLease(w.ctx, []byte(key), 2))
	w.put("v")
	w.await("/", "Healthy", `Commits a second</dt><dd>0\.\d`)
	w.await("/ranges", "<td>node 2<td>1, 2, 3<")
	_, err := w.db.Backup(w.ctx, "s3://test/chain", waybill.BackupOptions{})
	require.NoError(t, err)
	w.await("/jobs", `<td>backup<td><b class="succeeded"`)
	w.await("/backups", "s3://test/chain", "Restorable to any moment", "Link 0 introduces all keys")

	for host, want := range map[string]int{"localhost:80": http.StatusOK, "[::1]:80": http.StatusOK, "other.example": http.StatusForbidden} {
		got, _ := w.fetch(host, "/ranges")
		require.Equal(t, want, got, host)
	}
	got, _ := w.fetch("other.example", "/metrics")
	require.Equal(t, http.StatusOK, got, "Prometheus may use any name")
}

func TestMetricsFollowTheCluster(t *testing.T) {
	w := startWatched(t)
	require.NoError(t, w.db.TransferLease(w.ctx, []byte(key), 1))
	w.put("v")
	_, err := w.db.AsOf(1).Get(w.ctx, []byte(key))
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	_, err = w.db.Backup(w.ctx, "s3://test/chain", waybill.BackupOptions{})
	require.NoError(t, err)
	_, err = w.db.Restore(w.ctx, "s3://test/chain", waybill.RestoreOptions{AsOf: waybill.Latest})
	require.Error(t, err, "the keys exist")
	require.NoError(t, w.db.SetCaller(w.ctx, waybill.CallerRule{Name: "reports", Rate: 10}))
	page := w.await("/metrics", `waybill_caller_rows_total\{caller="reports"\} 0`, `waybill_request_duration_seconds_count\{kind="commit"\} [1-9]`,
		`waybill_request_failures_total\{code="not_covered",kind="get"\} 1`, `waybill_backup_age_seconds\{url="s3://test/chain"\}`,
		`waybill_jobs\{kind="restore",state="failed"\} 1`, "waybill_ranges_unavailable 0", "waybill_ranges_under_replicated 0")

	// The alert rules name only metrics that exist, and the manual names exactly those.
	names := regexp.MustCompile(`waybill_[a-z_]+`)
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	require.NoError(t, err)
	manual, err := os.ReadFile("../../../docs/reference/metrics.md")
	require.NoError(t, err)
	for _, name := range names.FindAllString(string(rules)+string(manual), -1) {
		if name != "waybill_certificate_expiry_timestamp_seconds" { // It needs TLS, and has a test of its own.
			require.Contains(t, page, name)
		}
	}
	for _, match := range regexp.MustCompile(`# TYPE (waybill_\w+)`).FindAllStringSubmatch(page, -1) {
		require.Contains(t, string(manual), "`"+match[1])
	}

	w.Stop(1)
	w.await("/metrics", "waybill_nodes_live 2", "waybill_ranges_under_replicated [1-9]")
	w.Stop(2)
	w.await("/metrics", "waybill_ranges_unavailable 4", "waybill_tables_readable 0")
	w.await("/ranges", "had no leaseholder", "No answer from node 2, 3")
}

func TestGRPCHealthAndReflection(t *testing.T) {
	t.Parallel()
	c := servertest.New(t, 1)
	c.Launch(0)
	dial := func() *grpc.ClientConn {
		conn, err := grpc.NewClient("passthrough:///"+c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(socket.Dial))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	watch, err := health.NewHealthClient(dial()).Watch(t.Context(), &health.HealthCheckRequest{})
	require.NoError(t, err)
	seen, err := watch.Recv()
	require.NoError(t, err)
	require.Equal(t, health.HealthCheckResponse_NOT_SERVING, seen.Status)
	require.NoError(t, c.Init(0))
	seen, err = watch.Recv()
	require.NoError(t, err)
	require.Equal(t, health.HealthCheckResponse_SERVING, seen.Status)

	conn := dial()
	seen, err = health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{Service: "waybill.v1.KV"})
	require.NoError(t, err)
	require.Equal(t, health.HealthCheckResponse_SERVING, seen.Status)
	_, err = health.NewHealthClient(conn).Check(t.Context(), &health.HealthCheckRequest{Service: "other"})
	require.Equal(t, codes.NotFound, status.Code(err))

	stream, err := reflection.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context())
	require.NoError(t, err)
	ask := func(req *reflection.ServerReflectionRequest) *reflection.ServerReflectionResponse {
		require.NoError(t, stream.Send(req))
		resp, err := stream.Recv()
		require.NoError(t, err)
		require.Nil(t, resp.GetErrorResponse())
		return resp
	}
	var names []string
	list := ask(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
	for _, service := range list.GetListServicesResponse().Service {
		names = append(names, service.Name)
		ask(&reflection.ServerReflectionRequest{
			MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name},
		})
	}
	require.Contains(t, names, "waybill.v1.KV")
	require.NotContains(t, names, "waybill.wire.Monitor")
}

func TestConsoleCountsNoRefusedTransactionAsACommit(t *testing.T) {
	w := startWatched(t)
	for range 20 {
		_, err := w.db.Exec(w.ctx, waybill.NewTxn().IfValue([]byte(key), []byte("other")).Put([]byte(key), nil))
		require.ErrorIs(t, err, waybill.ErrConditionFailed)
	}
	require.Contains(t, w.await("/", `Refused a second</dt><dd>(0\.\d|[1-9])`), "Commits a second</dt><dd>0<")
}

func TestConsoleShowsTheLoadWhileLeasesMove(t *testing.T) {
	w := startWatched(t)
	w.put("v")
	const perMove = 20
	shown, began := regexp.MustCompile(`Requests a second</dt><dd>([\d.,]+)`), time.Now()
	for moves := 1; ; moves++ {
		_ = w.db.TransferLease(w.ctx, []byte(key), moves%3+1) // It is refused while the target is behind.
		for range perMove {
			_, err := w.db.Get(w.ctx, []byte(key))
			require.NoError(t, err)
		}
		time.Sleep(30 * time.Millisecond)
		_, page := w.fetch(w.address, "/ranges")
		load, err := strconv.ParseFloat(strings.ReplaceAll(shown.FindStringSubmatch(page)[1], ",", ""), 64)
		require.NoError(t, err)
		sent := float64(moves*perMove) / time.Since(began).Seconds()
		if time.Since(began) > 3*time.Second && load > 0.8*sent && load < 1.2*sent {
			return
		}
		require.Less(t, time.Since(began), 30*time.Second, "the console shows %.0f of %.0f requests a second", load, sent)
	}
}

// R6: most of each range's nodes are live, but they wait for the third.
func TestMetricCountsRangesThatWaitForAnAbsentNode(t *testing.T) {
	w := startWatched(t)
	w.Crash(1)
	w.Crash(2)
	w.await("/metrics", "waybill_nodes_live 1", "waybill_leases 0")
	w.Launch(1)
	w.await("/metrics", "waybill_nodes_live 2", "waybill_ranges_unavailable 4")
	w.Launch(2)
	w.await("/metrics", "waybill_ranges_unavailable 0")
}
