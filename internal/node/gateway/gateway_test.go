package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// stub returns a generated client with gRPC's default settings, but for options.
func stub(t *testing.T, addr string, options ...grpc.DialOption) api.KVClient {
	conn, err := grpc.NewClient(addr, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return api.NewKVClient(conn)
}

func put(key string, value []byte) []*api.TxnRequest_Write {
	return []*api.TxnRequest_Write{{Key: []byte(key), Value: value}}
}

// P2: of two transactions that each read what the other writes, through different nodes, one fails.
func TestPlainStubIsSerializable(t *testing.T) {
	t.Parallel()
	ctx, endpoints := t.Context(), servertest.Start(t, 3).Endpoints()
	one, two := stub(t, endpoints[1]), stub(t, endpoints[2])
	a, err := one.Get(ctx, &api.GetRequest{Key: []byte("a")})
	require.NoError(t, err)
	require.True(t, a.Row.Absent)
	scan, err := two.Scan(ctx, &api.ScanRequest{})
	require.NoError(t, err)
	all, err := scan.Recv()
	require.NoError(t, err, "even an empty scan tells its timestamp")

	committed, err := one.Txn(ctx, &api.TxnRequest{ReadTimestamp: a.ReadTimestamp, ReadKeys: [][]byte{[]byte("a")}, Writes: put("b", nil)})
	require.NoError(t, err)
	_, err = two.Txn(ctx, &api.TxnRequest{ReadTimestamp: all.ReadTimestamp, ReadSpans: []*api.KeySpan{{}}, Writes: put("a", nil)})
	require.Equal(t, codes.Aborted, status.Code(err))
	require.True(t, api.HasCode(err, api.Code_CONFLICT), err)

	outcome, err := two.TxnStatus(ctx, &api.TxnStatusRequest{Id: committed.Id})
	require.NoError(t, err)
	require.Equal(t, committed.Timestamp, outcome.Timestamp)
	now, err := two.Now(ctx, &api.NowRequest{})
	require.NoError(t, err)
	require.GreaterOrEqual(t, now.Timestamp, committed.Timestamp)
}

func TestScanFitsDefaultMessageLimit(t *testing.T) {
	t.Parallel()
	ctx, client := t.Context(), stub(t, servertest.Start(t, 1, func(c *server.Config) { c.Limits.PageBytes = 8 << 20 }).Endpoints()[0])
	for i := range 5 {
		_, err := client.Txn(ctx, &api.TxnRequest{Writes: put(strconv.Itoa(i), make([]byte, api.MaxValueBytes))})
		require.NoError(t, err)
	}
	scan, err := client.Scan(ctx, &api.ScanRequest{Reverse: true, Limit: 4})
	require.NoError(t, err)
	var got string
	for resp, err := scan.Recv(); !errors.Is(err, io.EOF); resp, err = scan.Recv() {
		require.NoError(t, err)
		for _, row := range resp.Rows {
			got += string(row.Key)
		}
	}
	require.Equal(t, "4321", got)
}

type httpAPI struct {
	t       *testing.T
	handler http.Handler
}

func startHTTP(t *testing.T, configure ...func(*server.Config)) httpAPI {
	t.Parallel()
	return httpAPI{t, gateway.Handler(servertest.Start(t, 1, configure...).KV(0), admission.NewController(admission.Cost{}), gateway.Local{})}
}

func (h httpAPI) post(path, body string, wantStatus int) *httptest.ResponseRecorder {
	h.t.Helper()
	w := httptest.NewRecorder()
	h.handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
	require.Equal(h.t, wantStatus, w.Code, w.Body.String())
	return w
}

func (h httpAPI) field(w *httptest.ResponseRecorder, name string) string {
	var fields map[string]any
	require.NoError(h.t, json.Unmarshal(w.Body.Bytes(), &fields))
	require.IsType(h.t, "", fields[name])
	return fields[name].(string)
}

func TestHTTP(t *testing.T) {
	h := startHTTP(t)
	before := h.field(h.post("/v1/get", `{"key":"a"}`, http.StatusNotFound), "read_timestamp")
	at := h.field(h.post("/v1/txn", `{"id":"first","read_timestamp":"`+before+`","reads":[{"key":"a"}],
		"then":[{"put":{"key":"a","value":"1"}},{"put":{"key_base64":"Yf8=","value":""}}]}`, http.StatusOK), "timestamp")

	stamp := h.field(h.post("/v1/now", "", http.StatusOK), "stamp")
	require.JSONEq(t, `{"key":"a","value":"1","timestamp":"`+at+`","read_timestamp":"`+at+`","stamp":"`+stamp+`"}`,
		h.post("/v1/get", `{"key":"a","as_of":"`+at+`"}`, http.StatusOK).Body.String())
	scan := h.post("/v1/scan", `{"prefix":"a","as_of":"`+at+`"}`, http.StatusOK)
	require.Equal(t, `{"key":"a","value":"1"}`+"\n"+`{"key_base64":"Yf8=","value":""}`+"\n"+`{"done":true}`+"\n", scan.Body.String())
	require.Equal(t, at, scan.Header().Get("Waybill-Read-Timestamp"))
	require.JSONEq(t, `{"state":"committed","timestamp":"`+at+`"}`, h.post("/v1/txn/status", `{"id":"first"}`, http.StatusOK).Body.String())
	require.GreaterOrEqual(t, h.field(h.post("/v1/now", "", http.StatusOK), "timestamp"), at)

	const remove = `"then":[{"delete":{"key":"a"}}]}`
	h.post("/v1/txn", `{"read_timestamp":"`+before+`","reads":[{"prefix":"a"}],`+remove, http.StatusConflict)
	h.post("/v1/txn", `{"if":[{"key":"a","absent":true}],`+remove, http.StatusPreconditionFailed)
	h.post("/v1/txn", `{"reads":[{"key":"a"}],`+remove, http.StatusBadRequest)
	h.post("/v1/gets", `{"key":"a"}`, http.StatusBadRequest)
	require.Contains(t, h.post("/v1/scan", `{"as_of":"-1h"}`, http.StatusBadRequest).Body.String(), `"windows":[{"start":"`)
	h.post("/v1/get", `{"key":"a"}`, http.StatusOK)
}

// cancelOnWrite ends a request once its response has begun.
type cancelOnWrite struct {
	*httptest.ResponseRecorder
	cancel func()
}

func (w cancelOnWrite) Write(b []byte) (int, error) {
	w.cancel()
	return w.ResponseRecorder.Write(b)
}

// P8: a scan that fails part-way must not look complete.
func TestBrokenScanIsNotDone(t *testing.T) {
	h := startHTTP(t, func(c *server.Config) { c.Limits.PageBytes = 64 })
	for i := range 9 {
		h.post("/v1/txn", `{"then":[{"put":{"key":"`+strconv.Itoa(i)+`","value":"`+strings.Repeat("x", 64)+`"}}]}`, http.StatusOK)
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	w := cancelOnWrite{httptest.NewRecorder(), cancel}
	h.handler.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/scan", strings.NewReader(`{}`)))
	lines := strings.Split(strings.TrimSpace(w.Body.String()), "\n")
	require.Contains(t, lines[len(lines)-1], `{"error":{"code":"unavailable"`)
}

// The requests go straight to the handler; the names are only headers.
func TestOnlySameOriginPagesAreServed(t *testing.T) {
	h := startHTTP(t)
	for _, c := range []struct {
		method, host, origin, site string
		want                       int
	}{
		{"POST", "127.0.0.1:8400", "http://other.example", "cross-site", http.StatusForbidden},
		{"POST", "127.0.0.1:8400", "http://127.0.0.1:9000", "", http.StatusForbidden},
		{"POST", "127.0.0.1:8400", "null", "", http.StatusForbidden},
		{"POST", "other.example:8400", "http://other.example:8400", "", http.StatusForbidden},
		{"GET", "127.0.0.1:8400", "", "", http.StatusMethodNotAllowed},
		{"POST", "[::1]:8400", "http://[::1]:8400", "same-origin", http.StatusOK},
	} {
		h.post("/v1/get", `{"key":"a"}`, http.StatusNotFound)
		r := httptest.NewRequest(c.method, "/v1/txn", strings.NewReader(`{"then":[{"put":{"key":"a","value":""}}]}`))
		r.Host = c.host
		r.Header.Set("Origin", c.origin)
		r.Header.Set("Sec-Fetch-Site", c.site)
		w := httptest.NewRecorder()
		h.handler.ServeHTTP(w, r)
		require.Equal(t, c.want, w.Code, c)
	}
}

// A status travels in trailers, of which most gRPC libraries take 8 KiB.
func TestFailureThatNamesTheLongestKeyKeepsItsCode(t *testing.T) {
	t.Parallel()
	client := stub(t, servertest.Start(t, 1).Endpoints()[0], grpc.WithMaxHeaderListSize(8<<10))
	for _, filler := range []string{"k", "é", "\xff"} {
		key := []byte(strings.Repeat(filler, api.MaxKeyBytes/len(filler)))
		_, err := client.Txn(t.Context(), &api.TxnRequest{Conditions: []*api.TxnRequest_Condition{{Key: key}}})
		require.Equal(t, api.Code_CONDITION_FAILED, api.AsError(err).Code, err)
		require.ErrorContains(t, err, "is not met")
	}
}

// P4: a thin client takes a conflict for the answer to every copy of its request. A copy that meets the end
// of history cannot speak for an earlier one, whose reads may have been checked in time.
func TestReadsFromBeforeHistoryAreNoConflict(t *testing.T) {
	t.Parallel()
	db := servertest.Start(t, 1).KV(0)
	h := httpAPI{t, gateway.Handler(db, admission.NewController(admission.Cost{}), gateway.Local{})}
	readAt := h.field(h.post("/v1/get", `{"key":"a"}`, http.StatusNotFound), "read_timestamp")
	later, err := db.Put(t.Context(), keys.User([]byte("b")), nil)
	require.NoError(t, err)
	_, err = db.Router().Do(t.Context(), &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: later}})
	require.NoError(t, err)
	for _, id := range []string{``, `"id":"mine",`} {
		refusal := h.post("/v1/txn", `{`+id+`"read_timestamp":"`+readAt+`","reads":[{"key":"a"}],"then":[{"delete":{"key":"b"}}]}`, http.StatusBadRequest)
		require.Contains(t, refusal.Body.String(), `"code":"not_covered"`)
		require.Contains(t, refusal.Body.String(), `"windows":[{"start":"`+strconv.FormatUint(later, 10))
	}
}
