package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/node/gateway"
)

// Stalls of all nodes have emptied the budget just before one node's fault.
func TestReadsAreHedgedThoughTheBudgetIsEmpty(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		s.set("quick_failover", "off")
		s.timeReads(ranges, func() { s.stallAll(60) })
		require.Positive(t, probe.Count("hedge_lacked_budget"))
		took := s.timeReads(ranges, func() { s.pauseFor(s.node(s.rangeOf(ranges[0]).Leaseholder), time.Second) })
		require.Less(t, permille(took, 990), 10*time.Millisecond)
	})
}

// A hedge may reach the new holder, which answers it like any read.
func TestHedgesShowTheNewHolder(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		defer s.network.block(s.pathsOf(s.node(s.rangeOf(ranges[0]).Leaseholder)))()
		read := func(ctx context.Context) error {
			_, err := s.db.Get(ctx, fmt.Append(nil, ranges[rand.IntN(len(ranges))], "/0"))
			return err
		}
		s.timeCalls(read, func() { time.Sleep(6 * time.Second) })
		before := probe.Count("read_hedged")
		s.timeCalls(read, func() { time.Sleep(time.Second) })
		require.Less(t, int(probe.Count("read_hedged")-before), 5)
	})
}

func TestHTTPReadsThatTakeAnyTimeAreHedged(t *testing.T) {
	onHedgedStage(t, func(s stage, ranges []string) {
		s.set("quick_failover", "off")
		frozen := s.node(s.rangeOf(ranges[0]).Leaseholder)
		asked := s.node(s.rangeOf(ranges[0]).Leaseholder%len(s.machines) + 1)
		handler := gateway.Handler(asked.process.node.KV(), admission.NewController(admission.Cost{}), gateway.Local{})
		post := func(path, body, anyTime string) string {
			req := httptest.NewRequestWithContext(s.within(100*time.Millisecond), http.MethodPost, path, strings.NewReader(body))
			req.Header.Set("Waybill-Any-Time", anyTime)
			answer := httptest.NewRecorder()
			handler.ServeHTTP(answer, req)
			return answer.Body.String()
		}
		reads := map[string]string{"/v1/get": `{"key":"` + ranges[0] + `/0"}`, "/v1/scan": `{"prefix":"` + ranges[0] + `/"}`}
		time.Sleep(time.Second)
		defer s.network.block(s.pathsOf(frozen))()
		for path, body := range reads {
			require.Contains(t, post(path, body, "1"), `"value":"v"`, path)
			require.Contains(t, post(path, body, ""), "unavailable", "%s: a transaction may go on from its time", path)
		}
	})
}
