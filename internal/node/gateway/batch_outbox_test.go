package gateway

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestAnswersWaitForCompanyOnlyOnABusyStream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var intake pace.Intake
		var writer sync.WaitGroup
		defer writer.Wait()
		ctx, end := context.WithCancel(t.Context())
		defer end()
		o, sent := newOutbox(ctx, &intake, reactor.New()), make(chan int, 1)
		writer.Go(func() {
			_ = o.write(&api.Answers{}, func([]*api.Call, *rpc.Frame) []*api.Call { return nil }, func(m *api.Answers) error {
				sent <- len(m.Answers)
				return nil
			})
		})
		<-sent
		takes := func(answer *api.Answer, patiences ...time.Duration) time.Duration {
			began := time.Now()
			for _, patience := range patiences {
				o.add(answer, patience)
			}
			require.Len(t, patiences, <-sent, "they share a message")
			return time.Since(began)
		}
		small, large := &api.Answer{Id: 1}, &api.Answer{Rows: []*api.KeyValue{{Value: make([]byte, promptBytes)}}}
		require.Zero(t, takes(small, withTheNext))
		for !intake.InSpell() {
			intake.Count(100)
			time.Sleep(time.Millisecond)
			intake.Wait()
		}
		require.Equal(t, withTheNext, takes(small, withTheNext, withTheNext))
		require.Equal(t, withItsRead, takes(small, withTheNext, withItsRead, withTheNext))
		require.Zero(t, takes(small, withItsRead, atOnce))
		require.Equal(t, withTheNext, takes(small, withTheNext), "no earlier alarm is left")
		require.Zero(t, takes(large, withTheNext))
	})
}
