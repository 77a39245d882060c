package gateway_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// hookedWriter calls a function before each write.
type hookedWriter struct {
	*httptest.ResponseRecorder
	before func()
}

func (w hookedWriter) Write(p []byte) (int, error) {
	w.before()
	return w.ResponseRecorder.Write(p)
}

func startWithRows(t *testing.T, rows int, budget *admission.Controller) (http.Handler, *kv.DB, []string) {
	t.Parallel()
	db := servertest.Start(t, 1).KV(0)
	var names []string
	_, err := db.Update(t.Context(), func(tx *kv.Tx) error {
		for names = nil; len(names) < rows; {
			names = append(names, fmt.Sprintf("%04d", len(names)))
			require.NoError(t, tx.Put(keys.User([]byte(names[len(names)-1])), make([]byte, 4<<10)))
		}
		return nil
	})
	require.NoError(t, err)
	return gateway.Handler(db, budget, gateway.Local{}), db, names
}

// P4: a scan whose pages are dropped and read again gives each row of its snapshot once.
func TestSlowReaderGetsTheSameRowsAndHoldsNoPage(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, db, names := startWithRows(t, 600, budget)
	backward := slices.Clone(names)
	slices.Reverse(backward)
	for request, want := range map[string][]string{
		`{}`: names, `{"reverse":true}`: backward, `{"limit":8}`: names[:8], `{"limit":40}`: names[:40], `{"limit":411,"reverse":true}`: backward[:411],
	} {
		writes, intruder := 0, keys.User([]byte("0300+"))
		w := hookedWriter{httptest.NewRecorder(), func() {
			writes++
			if writes%30 == 1 && writes < len(want)/8+1 {
				_, _ = db.Put(t.Context(), intruder, nil)
				for deadline := time.Now().Add(time.Minute); budget.Usage()[admission.New].Held.Bytes > 100<<10; time.Sleep(10 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Error("the page is still held")
						return
					}
				}
			}
		}}
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/scan", strings.NewReader(request)))
		var got []string
		for text := range strings.Lines(w.Body.String()) {
			var line struct{ Key string }
			require.NoError(t, json.Unmarshal([]byte(text), &line))
			got = append(got, line.Key)
		}
		require.Equal(t, want, got[:len(got)-1], request)
		require.True(t, strings.HasSuffix(w.Body.String(), `{"done":true}`+"\n"))
		require.Zero(t, budget.Usage())
		_, err := db.Delete(t.Context(), intruder)
		require.NoError(t, err)
	}
}

func TestLargeBodyIsNotReadUntilThereIsRoom(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 1, budget)
	h, full := httpAPI{t, handler}, admission.Cost{Bytes: budget.Limit().Bytes}
	budget.Charge(admission.New, full)
	body := strings.NewReader(`{"then":[{"put":{"key":"a","value":"` + strings.Repeat("v", 100<<10) + `"}}]}`)
	w, served := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(served)
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/txn", body))
	}()
	require.Eventually(t, func() bool { return budget.Usage()[admission.New].Waiting == 1 }, time.Minute, time.Millisecond)
	require.EqualValues(t, body.Size(), body.Len())
	h.post("/v1/txn", `{"then":[{"put":{"key":"small","value":"v"}}]}`, http.StatusOK)
	budget.Release(admission.New, full)
	<-served
	require.Equal(t, http.StatusOK, w.Code)
	require.Zero(t, budget.Usage())
}

// servePipes serves the connections that its result is handed, each with an account.
func servePipes(t *testing.T, handler http.Handler, book *account.Book) *rpc.Listener {
	listener := rpc.NewListener(&net.TCPAddr{})
	server := &http.Server{Handler: handler, ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
		own := conn.(*account.Account)
		own.Raise(account.Client)
		return account.With(ctx, own)
	}}
	go server.Serve(book.Listen(listener)) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() { server.Close() })
	return listener
}

func TestUnreadScanLosesItsRoomOnlyToOthersWhoNeedIt(t *testing.T) {
	budget := admission.NewController(admission.Cost{Bytes: 64 << 10})
	handler, _, _ := startWithRows(t, 2000, budget)
	// A pipe has no buffer, so a scan that holds a message has stalled for good, and was not merely slow for a moment.
	book := account.NewBook(account.Limits{Bytes: 120 << 10}, nil)
	listener := servePipes(t, handler, book)
	client := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener.Hand(far)
		return near, nil
	}}}
	scan := func() *http.Response {
		resp, err := client.Post("http://localhost/v1/scan", "application/json", strings.NewReader("{}"))
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, resp.StatusCode)
		return resp
	}
	unread := scan()
	defer unread.Body.Close()
	require.Eventually(t, func() bool { return book.Usage()[account.Client].Bytes > 48<<10 }, time.Minute, time.Millisecond)
	second := scan()
	defer second.Body.Close()
	rows, err := io.ReadAll(second.Body)
	require.NoError(t, err)
	require.Equal(t, 2001, strings.Count(string(rows), "\n"))
	_, err = io.Copy(io.Discard, unread.Body)
	require.Error(t, err, "a scan that is cut short must not look complete")
}
