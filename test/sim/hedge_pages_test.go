package sim

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/node/gateway"
)

// putLargeThenSmall gives a range a row that fills a scan's first message, and small ones after it.
func (s stage) putLargeThenSmall(r string) {
	txn := waybill.NewTxn().Put([]byte(r+"/x"), []byte(strings.Repeat(".", 40_000)))
	for i := range 10 {
		txn = txn.Put(fmt.Append(nil, r, "/x", i), []byte("small"))
	}
	_, err := s.db.Exec(s.within(patience), txn)
	require.NoError(s.t, err)
}

// gatewayBeside returns the HTTP handler of a node that does not hold a range's lease.
func (s stage) gatewayBeside(r string) http.Handler {
	asked := s.node(s.rangeOf(r).Leaseholder%len(s.machines) + 1)
	return gateway.Handler(asked.process.node.KV(), admission.NewController(admission.Cost{}), gateway.Local{})
}

// The scan reads small pages once its first message has found no room. A follower must not take one of those for the whole scan.
func TestScanThatFirstFindsNoRoomIsFreshInAllItsRanges(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		s.set("quick_failover", "off")
		s.putLargeThenSmall(ranges[1])
		time.Sleep(time.Second)
		_, err := s.db.Put(s.within(patience), []byte(ranges[9]+"/0"), []byte("delivered"))
		require.NoError(t, err)

		const answerBytes = 1 << 20
		book := account.NewBook(account.Limits{Bytes: answerBytes}, nil)
		connect := func() *account.Account {
			conn, _ := net.Pipe()
			opened := book.Open(conn)
			require.True(t, opened.Raise(account.Client))
			return opened
		}
		other, caller := connect(), connect()
		defer other.Close()
		defer caller.Close()
		unread := other.Hold(account.Answer)
		unread.Send(answerBytes * 2 / 3)

		holder, handler := s.node(s.rangeOf(ranges[1]).Leaseholder), s.gatewayBeside(ranges[1])
		time.AfterFunc(50*time.Millisecond, func() { s.pauseFor(holder, 300*time.Millisecond) })
		time.AfterFunc(60*time.Millisecond, unread.Release)
		body := strings.NewReader(`{"from":"` + ranges[1] + `/x"}`)
		req := httptest.NewRequestWithContext(account.With(s.within(patience), caller), http.MethodPost, "/v1/scan", body)
		req.Header.Set("Waybill-Any-Time", "1")
		answer, began := httptest.NewRecorder(), time.Now()
		handler.ServeHTTP(answer, req)
		require.GreaterOrEqual(t, time.Since(began), 60*time.Millisecond, "it has waited for room")
		time.Sleep(time.Second)
		require.True(t, strings.HasSuffix(answer.Body.String(), `{"done":true}`+"\n"))
		require.True(t, strings.Contains(answer.Body.String(), "delivered"), "it lacks a write that was acknowledged before it began")
	})
}

// slowRecorder takes each write later than a scan keeps its page.
type slowRecorder struct{ *httptest.ResponseRecorder }

func (w slowRecorder) Write(p []byte) (int, error) {
	time.Sleep(150 * time.Millisecond)
	return w.ResponseRecorder.Write(p)
}

// The follower's time is out of the history, so the rest of its page could not be read again.
func TestSlowCallerGetsAllOfAFollowersPage(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		s.set("quick_failover", "off")
		s.putLargeThenSmall(ranges[1])
		s.collectIdle(ranges[1])
		handler := s.gatewayBeside(ranges[1])
		go s.pauseFor(s.node(s.rangeOf(ranges[1]).Leaseholder), 300*time.Millisecond)
		time.Sleep(time.Millisecond)
		req := httptest.NewRequestWithContext(s.within(patience), http.MethodPost, "/v1/scan", strings.NewReader(`{"prefix":"`+ranges[1]+`/x"}`))
		req.Header.Set("Waybill-Any-Time", "1")
		answer := slowRecorder{httptest.NewRecorder()}
		handler.ServeHTTP(answer, req)
		time.Sleep(time.Second)
		require.Equal(t, 10, strings.Count(answer.Body.String(), "small"))
		require.True(t, strings.HasSuffix(answer.Body.String(), `{"done":true}`+"\n"))
	})
}
