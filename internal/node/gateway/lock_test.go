package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// P2.6, C3.
func TestPlainStubWithLocksGetsThroughBesideAWriter(t *testing.T) {
	t.Parallel()
	client, key := stub(t, servertest.Start(t, 1).Endpoints()[0]), [][]byte{[]byte("hot")}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	first, err := client.Txn(ctx, &api.TxnRequest{Writes: put("hot", []byte("first"))})
	require.NoError(t, err)
	go func() {
		for ctx.Err() == nil {
			_, _ = client.Txn(ctx, &api.TxnRequest{Writes: put("hot", []byte("other"))})
		}
	}()
	for run := uint32(1); ; run++ {
		owner := &api.LockOwner{Id: uint64(run), Since: first.Timestamp, Conflicts: run}
		locked, err := client.Lock(ctx, &api.LockRequest{Owner: owner, Keys: key})
		require.NoError(t, err)
		time.Sleep(150 * time.Millisecond)
		txn := &api.TxnRequest{Id: "slow", ReadTimestamp: locked.ReadTimestamp, ReadKeys: key, Writes: put("hot", nil), LockOwner: owner}
		committed, err := client.Txn(ctx, txn)
		if api.HasCode(err, api.Code_CONFLICT) {
			continue
		}
		require.NoError(t, err)
		txn.LockOwner = nil
		repeat, err := client.Txn(ctx, txn)
		require.NoError(t, err, "the owner is no part of the content")
		require.Equal(t, committed.Timestamp, repeat.Timestamp)
		return
	}
}

func TestLockMovesASnapshotOnlyWhereItsReadsHold(t *testing.T) {
	h := startHTTP(t)
	before := h.field(h.post("/v1/get", `{"key":"a"}`, http.StatusNotFound), "read_timestamp")
	written := h.field(h.post("/v1/txn", `{"then":[{"put":{"key":"a","value":"long"}},{"put":{"key":"b","value":"long"}}]}`, http.StatusOK), "timestamp")
	owner := `{"owner":{"id":"7","since":"` + before + `","conflicts":1},`
	at := owner + `"read_timestamp":"` + before + `",`
	many := strings.Repeat(`{"key":"unchanged"},`, 5000) // more than one piece

	require.JSONEq(t, `{"read_timestamp":"`+before+`","held":[{"key":"c"}]}`, h.post("/v1/lock", at+`"keys":[{"key":"c"}]}`, http.StatusOK).Body.String())
	for _, wanted := range []string{`"keys":[{"key":"b"}]}`, `"scan":{"from":"b","limit":1}}`} {
		require.GreaterOrEqual(t, h.field(h.post("/v1/lock", at+`"reads":[{"key":"c"}],`+wanted, http.StatusOK), "read_timestamp"), written)
		h.post("/v1/lock", at+`"reads":[`+many+`{"key":"a"}],`+wanted, http.StatusConflict)
	}
	h.post("/v1/lock", owner+`"renew":[{"key":"c"}]}`, http.StatusOK)
	h.post("/v1/lock", owner+`"release":[{"key":"c"}]}`, http.StatusOK)

	for _, bad := range []string{
		`{"keys":[{"key":"a"}]}`,
		owner + `"keys":[]}`,
		owner + `"keys":[{"key":""}]}`,
		owner + `"keys":[{"key":"a"}],"scan":{}}`,
		owner + `"keys":[{"key":"a"}],"reads":[{"key":"b"}]}`,
	} {
		h.post("/v1/lock", bad, http.StatusBadRequest)
	}
}
