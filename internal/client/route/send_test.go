package route

import (
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/route/table"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/test/bubble"
)

// unattendedSession returns a client's session whose router has no goroutines. What it sends goes to node.
func unattendedSession(t *testing.T, node io.Writer) *session {
	near, far := net.Pipe()
	go func() { _, _ = io.Copy(node, far) }()
	r := newRouter(rpc.Options{Dial: func(context.Context, string) (net.Conn, error) { return near, nil }}, nil)
	r.Close()
	stream, err := rpc.OpenShared(t.Context(), "node:1", rpc.ClientRequests, r.rpc)
	require.NoError(t, err)
	return newSession(&link{router: r}, nil, stream, admission.MaxCredit)
}

func TestCallerSendsAQueueThatTheRouterIsLateFor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var node bytes.Buffer
		s := unattendedSession(t, &node)
		getAfter := func(wait time.Duration, key string) {
			time.Sleep(wait)
			for range callersPerHelp {
				w := s.link.router.waiters.Get().(*waiter)
				w.setGet([]byte(key), 0, 0, table.Hint{})
				s.enqueue(w)
			}
			synctest.Wait()
		}
		getAfter(time.Second, "first")
		getAfter(wideHold, "second")
		require.Zero(t, s.unanswered(), "the router may be holding them")
		getAfter(sendAfter, "third")
		require.Equal(t, 3*callersPerHelp, s.unanswered())
		require.Regexp(t, "(?s)first.*second.*third", node.String())
	})
}

func TestOnlyManyPlainReadsAreCheap(t *testing.T) {
	s := unattendedSession(t, io.Discard)
	var now time.Duration
	cheap := func(every time.Duration, oneWriteIn int) bool {
		for i := range sampleCalls {
			now += every
			s.noteCall(i%oneWriteIn != 0, now)
		}
		return s.link.router.cheap.Load()
	}
	require.True(t, cheap(time.Millisecond, 8))
	require.False(t, cheap(time.Millisecond, 2))
	require.False(t, cheap(10*time.Millisecond, 8))
}
