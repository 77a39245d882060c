package gateway_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// S11, in all of this file.

func httpOf(t *testing.T, c *servertest.Cluster) httpAPI {
	return httpAPI{t, gateway.Handler(c.KV(0), admission.NewController(admission.Cost{}), gateway.Local{})}
}

func stopAll(c *servertest.Cluster) {
	c.Crash(0)
	c.Restart(0)
}

// goingOn has each call that goes on from a time. What comes with that takes the place of %s.
var goingOn = map[string]string{
	"/v1/get":   `{"key":"a","as_of":%s}`,
	"/v1/scan":  `{"of_present":true,"limit":1,"as_of":%s}`,
	"/v1/count": `{"as_of":%s}`,
	"/v1/lock":  `{"owner":{"id":"1","since":"1"},"keys":[{"key":"a"}],"reads":[{"key":"b"}],"read_timestamp":%s}`,
	"/v1/txn":   `{"reads":[{"key":"a"}],"then":[{"put":{"key":"c","value":""}}],"read_timestamp":%s}`,
}

func TestHTTPGoesOnFromAStampOnlyInItsRunAndCluster(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	h := httpOf(t, c)
	stamp := h.field(h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":""}}]}`, http.StatusOK), "stamp")
	first := h.post("/v1/get", `{"key":"a"}`, http.StatusOK)
	at := h.field(first, "read_timestamp")
	require.Equal(t, "1", first.Header().Get("Waybill-Stamps"))
	require.Equal(t, stamp, h.field(first, "stamp"))
	require.Equal(t, stamp, h.field(h.post("/v1/get", `{"key":"b"}`, http.StatusNotFound), "stamp"))
	require.Equal(t, stamp, h.field(h.post("/v1/now", ``, http.StatusOK), "stamp"))
	require.Equal(t, stamp, h.field(h.post("/v1/lock", `{"owner":{"id":"1","since":"1"},"keys":[{"key":"z"}]}`, http.StatusOK), "stamp"))
	require.Equal(t, stamp, h.post("/v1/scan", `{}`, http.StatusOK).Header().Get("Waybill-Stamp"))
	require.Equal(t, stamp, h.post("/v1/scan", `{"with_cursor":true}`, http.StatusOK).Header().Get("Waybill-Stamp"))

	stamped, bare := fmt.Sprintf(`%q,"stamp":%q`, at, stamp), fmt.Sprintf("%q", at)
	for path, body := range goingOn {
		h.post(path, fmt.Sprintf(body, stamped), http.StatusOK)
		h.post(path, fmt.Sprintf(body, bare), http.StatusOK)
		assert.Contains(t, h.post(path, fmt.Sprintf(body, bare+`,"stamp":"x"`), http.StatusBadRequest).Body.String(), "is not a stamp")
	}
	h.post("/v1/changes", `{"since":`+stamped+`}`, http.StatusOK)
	h.post("/v1/get", fmt.Sprintf(`{"key":"a","stamp":%q}`, stamp), http.StatusBadRequest)

	stopAll(c)
	h, other := httpOf(t, c), httpOf(t, servertest.Start(t, 1))
	for path, body := range goingOn {
		assert.Contains(t, h.post(path, fmt.Sprintf(body, stamped), http.StatusConflict).Body.String(), `"conflict"`, path)
		assert.Contains(t, other.post(path, fmt.Sprintf(body, stamped), http.StatusConflict).Body.String(), `"refused"`, path)
	}
	other.post("/v1/changes", `{"since":`+stamped+`}`, http.StatusConflict)
	for _, since := range []string{stamped, bare} {
		assert.Contains(t, h.post("/v1/changes", `{"since":`+since+`}`, http.StatusBadRequest).Body.String(), "unproven")
		h.post("/v1/changes", `{"unproven":true,"since":`+since+`}`, http.StatusOK)
	}

	// With no stamp, only what says that it goes on is refused.
	for path, status := range map[string]int{
		"/v1/get": http.StatusOK, "/v1/count": http.StatusOK, "/v1/scan": http.StatusBadRequest, "/v1/lock": http.StatusBadRequest, "/v1/txn": http.StatusConflict,
	} {
		h.post(path, fmt.Sprintf(goingOn[path], bare), status)
	}
}

func TestBatchGoesOnFromAStampOnlyInItsRun(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	b := openBatch(t, c.Endpoints()[0])
	now := b.ok(&api.Call{Now: &api.NowRequest{}})
	at, stamp := now.Timestamp, now.Stamp
	require.NotEmpty(t, stamp)
	require.Empty(t, b.ok(getCall("a")).Stamp, "a plain get pays for none")
	calls := func(stamp string) []*api.Call {
		return []*api.Call{
			{Get: &api.GetRequest{Key: []byte("a"), AsOf: at, Stamp: stamp}},
			{Get: &api.GetRequest{Keys: list("a", "b"), AsOf: at, Stamp: stamp}},
			{Scan: &api.ScanRequest{AsOf: at, Stamp: stamp}},
			{Count: &api.CountRequest{AsOf: at, Stamp: stamp}},
			{Cursor: &api.CursorRequest{AsOf: at, Stamp: stamp}},
			{Txn: &api.TxnRequest{ReadTimestamp: at, Stamp: stamp, ReadKeys: list("a"), Writes: put("b", nil)}},
		}
	}
	for i, answer := range b.all(append(calls(""), calls(stamp)...)...) {
		require.Nil(t, answer.Error)
		assert.Equal(t, stamp, answer.Stamp+answer.Txn.GetStamp(), "call %d", i)
	}
	stopAll(c)
	for i, answer := range openBatch(t, c.Endpoints()[0]).all(calls(stamp)...) {
		assert.Equal(t, api.Code_CONFLICT, answer.Error.GetCode(), "call %d", i)
	}
}
