package gateway_test

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 1373.
func TestHTTPBeatsWhileARequestArrives(t *testing.T) {
	t.Parallel()
	requireBeats(t, servertest.Start(t, 1).KV(0))
}

// Bug 1770: the other member has no replicas, like one that has long been dead.
func TestNodeThatServesBeatsThoughHalfOfTheMembersAreDead(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 1)
	members := c.KV(0).Router().Node().Members.(*member.Table)
	dead := members.Node(1).CloneVT()
	dead.Store, dead.Address, dead.AgeMs = wire.NewStoreID(2, 1), "", uint32(time.Hour.Milliseconds())
	members.Merge(&wire.Gossip{Cluster: members.Cluster(), Members: []*wire.Member{dead}})
	require.Len(t, members.Stores(), 2)
	requireBeats(t, c.KV(0))
}

// Bug 1771.
func TestScanThatHasBeatenGivesItsTimestampInALine(t *testing.T) {
	t.Parallel()
	lines := afterABeat(t, servertest.Start(t, 1).KV(0), "/v1/scan", `{}`)
	require.Regexp(t, `^ +{"read_timestamp":"\d+","stamp":"[^"]+"}\n *{"done":true}\n$`, string(lines))
}

func requireBeats(t *testing.T, db *kv.DB) {
	var answer struct{ Error struct{ Code string } }
	require.NoError(t, json.Unmarshal(afterABeat(t, db, "/v1/get", `{"key":"absent"}`), &answer))
	require.Equal(t, "not_found", answer.Error.Code)
}

// afterABeat holds a request's body back until the node has beaten, and returns the answer.
func afterABeat(t *testing.T, db *kv.DB, path, request string) []byte {
	server := httptest.NewServer(gateway.Handler(db, admission.NewController(admission.Cost{}), gateway.Local{}))
	defer server.Close()
	body, rest := io.Pipe()
	defer rest.Close()
	defer time.AfterFunc(30*time.Second, func() { rest.CloseWithError(errors.New("no beat has come")) }).Stop()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+path, body)
	require.NoError(t, err)
	req.Header.Set("Waybill-Beats", "1")
	resp, err := server.Client().Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusOK, resp.StatusCode)

	_, err = io.WriteString(rest, request)
	require.NoError(t, err)
	require.NoError(t, rest.Close())
	answer, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	return answer
}
