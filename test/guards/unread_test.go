//go:build linux

package guards

import (
	"bytes"
	"io"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// deafCaller returns a function that makes a gRPC call, and has room for one byte of its answer. It returns the rest unread, or nil if the call fails.
func (c *cluster) deafCaller(role auth.Role, method string, request proto.Message) func() io.Reader {
	data, err := proto.Marshal(request)
	require.NoError(c.t, err)
	data = append([]byte{0, 0, 0, 0, byte(len(data))}, data...)
	transport := &http.Transport{TLSClientConfig: c.as(role), ForceAttemptHTTP2: true, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	return func() io.Reader {
		req, _ := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+c.Nodes[0].Address+method, bytes.NewReader(data))
		req.Header.Set("Content-Type", "application/grpc")
		resp, err := transport.RoundTrip(req) //nolint:bodyclose // The test's end does.
		if err != nil {
			return nil
		}
		return resp.Body
	}
}

// Each answer is too small to need room of its own, and its handler has returned.
func TestUnreadSmallGRPCAnswersStayWithinTheCap(t *testing.T) {
	c := startSecureCluster(t, 1)
	db := c.open()
	_, err := db.Put(t.Context(), []byte("k"), make([]byte, 16_000))
	require.NoError(t, err)
	call := c.deafCaller(auth.Read, api.KV_Get_FullMethodName, &api.GetRequest{Key: []byte("k")})
	var callers sync.WaitGroup
	for range 16 {
		callers.Go(func() {
			for range 3000 {
				call()
			}
		})
	}
	callers.Wait()
	request, err := proto.Marshal(&api.GetRequest{Key: []byte("k")})
	require.NoError(t, err)
	require.NoError(t, c.dialAs(auth.Read, 0).Invoke(within(t, 20*time.Second), api.KV_Get_FullMethodName, request, nil))
}

func TestUnreadHealthChecksOfACallerWithNoCertificateGiveWay(t *testing.T) {
	c := startSecureCluster(t, 1)
	call := c.deafCaller(auth.Nobody, health.Health_Check_FullMethodName, &health.HealthCheckRequest{})
	oldest := call()
	require.NotNil(t, oldest)
	for range account.MaxStrangers + 16 {
		call()
	}
	_, err := io.ReadAll(oldest)
	require.Error(t, err, "the node still had the answer")
}
