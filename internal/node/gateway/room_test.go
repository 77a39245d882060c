package gateway_test

import (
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

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/network/account"
)

func TestRefusalQuotesLittleOfTheRequest(t *testing.T) {
	h, long := startHTTP(t), strings.Repeat("x", 1<<20)
	for _, body := range []string{`{"%s":1}`, `{"%s":1,"%[1]s":1}`, `{"read_timestamp":"%s"}`, `{"id":"%s"}`} {
		require.Less(t, h.post("/v1/txn", fmt.Sprintf(body, long), http.StatusBadRequest).Body.Len(), 16<<10, body)
	}
}

func TestRequestsWithoutListsAreBrief(t *testing.T) {
	h, key := startHTTP(t), strings.Repeat(`\u0001`, 4<<10)
	h.post("/v1/scan", fmt.Sprintf(`{"from":"%s","to":"%[1]s"}`, key), http.StatusOK)
	for _, path := range []string{"/v1/count", "/v1/scan", "/v1/changes", "/v1/txn/status"} {
		require.Contains(t, h.post(path, "{}"+strings.Repeat(" ", 64<<10), http.StatusBadRequest).Body.String(), "limit of 65536 bytes")
	}
}

// A list that turns out to be invalid shows whether it was decoded before there was room for it.
func TestSmallBodyOfManyRowsIsNotDecodedUntilThereIsRoom(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 1, budget)
	full := admission.Cost{Rows: budget.Limit().Rows}
	for path, list := range map[string]string{"/v1/txn": "reads", "/v1/lock": "reads", "/v1/get": "keys"} {
		budget.Charge(admission.Finishing, full)
		w, served := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(served)
			handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(`{"`+list+`":[`+strings.Repeat("{},", 5000)+`1]}`)))
		}()
		require.Eventually(t, func() bool { return budget.Usage()[admission.Finishing].Waiting == 1 }, 20*time.Second, time.Millisecond, path)
		budget.Release(admission.Finishing, full)
		<-served
		require.Equal(t, http.StatusBadRequest, w.Code)
	}
}

func TestStreamKeepsNoRoomForItsRequest(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 1, budget)
	held := func(padding int) (bytes int64) {
		w := hookedWriter{httptest.NewRecorder(), func() { bytes = budget.Usage()[admission.New].Held.Bytes }} // last for "done"
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/scan", strings.NewReader("{}"+strings.Repeat(" ", padding))))
		require.Equal(t, http.StatusOK, w.Code)
		return bytes
	}
	require.Equal(t, held(0), held(60<<10))
}

func TestUnreadAnswerGivesUpItsRequestsRoom(t *testing.T) {
	var keys []string
	for i := range 20 {
		keys = append(keys, fmt.Sprintf(`{"key":"%04000d"}`, i))
	}
	for name, body := range map[string]string{"txn": `{"get":[%s]}`, "lock": `{"owner":{"id":"1","since":"-1s"},"keys":[%s]}`} {
		t.Run(name, func(t *testing.T) {
			budget := admission.NewController(admission.Cost{})
			handler, _, _ := startWithRows(t, 1, budget)
			book := account.NewBook(account.Limits{}, nil)
			listener := servePipes(t, handler, book)
			near, far := net.Pipe()
			defer near.Close()
			listener.Hand(far)
			req, err := http.NewRequest(http.MethodPost, "http://localhost/v1/"+name, strings.NewReader(fmt.Sprintf(body, strings.Join(keys, ","))))
			require.NoError(t, err)
			require.NoError(t, req.Write(near))
			status := make([]byte, len("HTTP/1.1 200"))
			_, err = io.ReadFull(near, status)
			require.NoError(t, err)
			require.Equal(t, "HTTP/1.1 200", string(status))

			require.Zero(t, budget.Usage())
			require.Greater(t, book.Usage()[account.Client].Bytes, int64(len(keys)*4000))
		})
	}
}

// Bug 4031: the text has no commas, and its body is small.
func TestLookupsReadIsNotDecodedUntilThereIsRoom(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 1, budget)
	full := admission.Cost{Rows: budget.Limit().Rows}
	for _, rows := range []int{1000, 100_000} {
		read, err := wire.EncodeLookupRead(1, slices.Repeat([]*wire.Span{{}}, rows))
		require.NoError(t, err)
		budget.Charge(admission.Finishing, full)
		w, served := httptest.NewRecorder(), make(chan struct{})
		go func() {
			defer close(served)
			handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "/v1/txn", strings.NewReader(`{"read_timestamp":"1","reads":[{"lookup":"`+read+`"}]}`)))
		}()
		require.Eventually(t, func() bool { return budget.Usage()[admission.Finishing].Waiting == 1 }, 20*time.Second, time.Millisecond, rows)
		budget.Release(admission.Finishing, full)
		<-served
		require.Equal(t, http.StatusBadRequest, w.Code)
	}
}

// firstRead calls a function before its first read.
type firstRead struct {
	io.Reader
	before func()
}

func (r *firstRead) Read(p []byte) (int, error) {
	if before := r.before; before != nil {
		r.before = nil
		before()
	}
	return r.Reader.Read(p)
}

// A5, bug 4045: while each request holds the room of its body, other work queues for all of the budget.
func TestRequestThatHoldsRoomDoesNotQueueForItsPage(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 1, budget)
	value, keys := strings.Repeat("v", 100<<10), strings.Repeat(`{"key":"0000"},`, 5000)
	for path, body := range map[string]string{
		"/v1/lookup": `{"index":"none","for_txn":true,"pending":[{"put":{"key":"a","value":"` + value + `"}}]}`,
		"/v1/lock":   `{"owner":{"id":"1","since":"-1s"},"scan":{},"read_timestamp":"-0s","reads":[` + keys + `{"key":"a"}]}`,
	} {
		all, admitted := admission.Cost{Bytes: budget.Limit().Bytes}, make(chan struct{})
		req := httptest.NewRequest(http.MethodPost, path, &firstRead{strings.NewReader(body), func() {
			budget.Enqueue(admission.New, all, func() { close(admitted) })
		}})
		req.ContentLength = int64(len(body))
		w := httptest.NewRecorder()
		handler.ServeHTTP(w, req)
		require.NotContains(t, w.Body.String(), "overloaded", path)
		require.NotEqual(t, http.StatusBadRequest, w.Code, w.Body.String())
		<-admitted
		budget.Release(admission.New, all)
		require.Zero(t, budget.Usage())
	}
}
