//go:build linux

package guards

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Each body of unknown length is charged half the budget, so the second waits at the head of the queue.
func TestTwoSlowUploadsHoldUpNoScan(t *testing.T) {
	c := startCluster(t, 1)
	for range 2 {
		body, feed := io.Pipe()
		defer feed.Close()
		go func() {
			_, err := io.WriteString(feed, `{"then":[{"put":{"key":"k","value":"`+strings.Repeat("v", 20_000))
			for ; err == nil; time.Sleep(time.Second) {
				_, err = io.WriteString(feed, strings.Repeat("v", 10_000))
			}
		}()
		go func() {
			if resp, err := http.Post("http://"+c.Nodes[0].HTTP+"/v1/txn", "application/json", body); err == nil {
				resp.Body.Close()
			}
		}()
	}
	time.Sleep(time.Second)
	began := time.Now()
	status, answer := c.post(t.Context(), 0, "/v1/scan", `{"limit":1}`)
	assert.Equal(t, http.StatusOK, status, answer)
	assert.Less(t, time.Since(began), 5*time.Second)
}

// A frame is charged by the size that its header announces.
func TestReaderThatStopsAfterAFramesHeaderHoldsUpNoWriter(t *testing.T) {
	c := startSecureCluster(t, 1)
	db, config := c.open(), c.as(auth.Read)
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", c.Nodes[0].Address, config)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write([]byte{'W', 'B', protocol.Newest, byte(rpc.ClientRequests), protocol.Oldest, 4, 0, 0, 0})
	require.NoError(t, err)
	time.Sleep(time.Second)

	_, err = db.Put(within(t, 20*time.Second), []byte("k"), make([]byte, 20_000))
	assert.NoError(t, err)
}

func TestSmallBodyThatStallsIsGivenUp(t *testing.T) {
	conn, err := net.Dial("tcp", startCluster(t, 1).Nodes[0].HTTP)
	require.NoError(t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, "POST /v1/get HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{")
	require.NoError(t, err)
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(25*time.Second)))
	_, err = io.Copy(io.Discard, conn)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
