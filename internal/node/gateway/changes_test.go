package gateway_test

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestChangesOverHTTP(t *testing.T) {
	h := startHTTP(t)
	commit := func(writes string) string {
		return h.field(h.post("/v1/txn", `{"then":[`+writes+`]}`, http.StatusOK), "timestamp")
	}
	since := commit(`{"put":{"key":"a/1","value":"old"}}`)
	first := commit(`{"put":{"key":"a/1","value_base64":"/w=="}},{"put":{"key":"b","value":"outside"}}`)
	second := commit(`{"delete":{"key":"a/1"}}`)
	commit(`{"put":{"key":"a/1","value":"later"}}`)
	lines := h.post("/v1/changes", fmt.Sprintf(`{"prefix":"a/","since":%q,"until":%q}`, since, second), http.StatusOK).Body.String()
	cursorIn := regexp.MustCompile(`"cursor":"[\w-]+"`).FindString
	require.Equal(t, fmt.Sprintf(`{"key":"a/1","value_base64":"/w==","timestamp":%q}
{"key":"a/1","deleted":true,"timestamp":%[2]q}
{"resolved":%[2]q,%[3]s}
{"done":true}
`, first, second, cursorIn(lines)), lines)

	scan := h.post("/v1/scan", fmt.Sprintf(`{"prefix":"a/","as_of":%q,"with_cursor":true}`, since), http.StatusOK).Body.String()
	require.Equal(t, []string{`{"key":"a/1","value":"old"}`, "{" + cursorIn(scan) + "}", `{"done":true}`}, strings.Fields(scan))
	for cursor, versions := range map[string]int{cursorIn(scan): 3, cursorIn(lines): 1} {
		require.Equal(t, versions, strings.Count(h.post("/v1/changes", `{"prefix":"a/",`+cursor+`}`, http.StatusOK).Body.String(), `"key"`))
	}
	for fields, cause := range map[string]string{
		`"prefix":"b",` + cursorIn(lines):                "another span",
		`"prefix":"a/","part":"1/2",` + cursorIn(lines):  "of part 1/1",
		`"prefix":"a/","since":"-1s",` + cursorIn(lines): "only one of them",
		`"follow":true,"cursor":""`:                      "is empty",
		`"follow":true,"part":"0/2"`:                     "from 1 to N",
		`"cursor":"` + since + `"`:                       "no cursor",
	} {
		require.Contains(t, h.post("/v1/changes", "{"+fields+"}", http.StatusBadRequest).Body.String(), cause)
	}
	require.Contains(t, h.post("/v1/changes", `{"since":"-1h"}`, http.StatusBadRequest).Body.String(), "not_covered")
	require.Contains(t, h.post("/v1/changes", `{}`, http.StatusBadRequest).Body.String(), "invalid")
}

func TestPlainStubFollowsChanges(t *testing.T) {
	t.Parallel()
	client := stub(t, servertest.Start(t, 1).Endpoints()[0])
	feed, err := client.Changes(t.Context(), &api.ChangesRequest{Follow: true})
	require.NoError(t, err)
	resp, err := feed.Recv()
	require.NoError(t, err)
	require.NotZero(t, resp.Resolved)
	committed, err := client.Txn(t.Context(), &api.TxnRequest{Writes: put("k", make([]byte, api.MaxValueBytes))})
	for err == nil && len(resp.Versions) == 0 {
		require.Less(t, resp.Resolved, committed.Timestamp)
		resp, err = feed.Recv()
	}
	require.NoError(t, err)
	require.Equal(t, committed.Timestamp, resp.Versions[0].Timestamp)
}

// A node of an earlier release has Changes too, and would follow all keys from the present.
func TestOnlyTheCallThatOldNodesLackTakesACursorOrAPart(t *testing.T) {
	t.Parallel()
	addr := servertest.Start(t, 1).Endpoints()[0]
	client, b := stub(t, addr), openBatch(t, addr)
	cursor := b.ok(&api.Call{Cursor: &api.CursorRequest{}}).Cursor
	written := b.put("k", nil)
	first := func(feed grpc.ServerStreamingClient[api.ChangesResponse], err error) (resp *api.ChangesResponse, _ error) {
		for err == nil && len(resp.GetVersions()) == 0 && resp.GetResolved() < written {
			resp, err = feed.Recv()
		}
		return resp, err
	}
	for _, req := range []*api.ChangesRequest{{Follow: true, Cursor: cursor}, {Follow: true, Part: 1, Parts: 2}} {
		_, err := first(client.Changes(t.Context(), req))
		require.ErrorContains(t, err, "call Feed")
	}
	_, err := first(client.Feed(t.Context(), &api.ChangesRequest{Follow: true}))
	require.ErrorContains(t, err, "needs a cursor or since")
	resp, err := first(client.Feed(t.Context(), &api.ChangesRequest{Follow: true, Cursor: cursor}))
	require.NoError(t, err)
	require.Len(t, resp.Versions, 1)
	require.Equal(t, written, resp.Versions[0].Timestamp)
}

func TestFeedIsChargedToItsAccountWhileItSends(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, db, names := startWithRows(t, 3000, budget)
	first, err := db.Get(t.Context(), keys.User([]byte(names[0])), 0)
	require.NoError(t, err)
	end, _ := net.Pipe()
	book := account.NewBook(account.Limits{}, nil)
	own := book.Open(end)
	own.Raise(account.Client)
	var held int64
	w := hookedWriter{httptest.NewRecorder(), func() { held = max(held, book.Usage()[account.Client].Bytes) }}
	handler.ServeHTTP(w, httptest.NewRequestWithContext(account.With(t.Context(), own), http.MethodPost, "/v1/changes", strings.NewReader(fmt.Sprintf(`{"since":"%d"}`, first.Timestamp-1))))
	require.Equal(t, len(names)+2, strings.Count(w.Body.String(), "\n"))
	require.True(t, 0 < held && held < 4<<20, held)
	require.Zero(t, budget.Usage())
	require.Zero(t, book.Usage()[account.Client].Bytes)
}

// Another caller asks for room whenever the feed has it, so pages are dropped and read again.
func TestFeedTakesTurnsForRoomAndGivesEachVersionOnce(t *testing.T) {
	handler, db, names := startWithRows(t, 200, admission.NewController(admission.Cost{}))
	first, err := db.Get(t.Context(), keys.User([]byte(names[0])), 0)
	require.NoError(t, err)
	for range 8 { // Some pages end among this key's versions.
		_, err := db.Update(t.Context(), func(tx *kv.Tx) error { return tx.Put(keys.User([]byte(names[100])), make([]byte, 100<<10)) })
		require.NoError(t, err)
	}
	read := func(own *account.Account, hook func()) []string {
		w := hookedWriter{httptest.NewRecorder(), hook}
		handler.ServeHTTP(w, httptest.NewRequestWithContext(account.With(t.Context(), own), http.MethodPost, "/v1/changes", strings.NewReader(fmt.Sprintf(`{"since":"%d"}`, first.Timestamp-1))))
		return regexp.MustCompile(`"((key|timestamp)":"\d+|resolved|done)"`).FindAllString(w.Body.String(), -1)
	}
	const room = 8 << 20
	book := account.NewBook(account.Limits{Bytes: room * 3 / 2}, nil)
	connect := func() *account.Account {
		end, _ := net.Pipe()
		a := book.Open(end)
		a.Raise(account.Client)
		return a
	}
	require.True(t, connect().Hold(account.Answer).Try(room/2))
	other := connect().Hold(account.Answer)
	var waiting atomic.Bool
	var turns atomic.Int32
	got := read(connect(), func() {
		used := book.Usage()[account.Client].Bytes
		if used < room*3/4 || waiting.Swap(true) {
			return
		}
		go func() {
			if other.Wait(t.Context(), room/4) == nil {
				turns.Add(1)
				time.Sleep(20 * time.Millisecond)
				other.Release()
				waiting.Store(false)
			}
		}()
	})
	require.Equal(t, read(nil, func() {}), got)
	require.Positive(t, turns.Load())

	require.NoError(t, connect().Hold(account.Answer).Wait(t.Context(), room/2))
	crowdedOut := connect()
	time.AfterFunc(time.Second, func() { _ = crowdedOut.Close() })
	require.Empty(t, read(crowdedOut, func() {}), "no page goes past a full room")
}
