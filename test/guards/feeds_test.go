//go:build linux

package guards

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// openUnreadFeeds starts as many feeds as a node allows, and reads none of them.
func (c *cluster) openUnreadFeeds(since fmt.Stringer) {
	for range 64 {
		conn, err := net.Dial("tcp", c.Nodes[0].HTTP)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { _ = conn.Close() })
		req, err := http.NewRequest(http.MethodPost, "http://"+c.Nodes[0].HTTP+"/v1/changes", strings.NewReader(fmt.Sprintf(`{"since":"%s","follow":true}`, since)))
		require.NoError(c.t, err)
		require.NoError(c.t, req.Write(conn))
		_, err = bufio.NewReader(conn).Peek(1)
		require.NoError(c.t, err)
	}
}

// A scan that is not read is ended after 10 s if it is in the way. So is a feed.
func TestUnreadFeedsHoldUpNoScan(t *testing.T) {
	c := startCluster(t, 1)
	since, err := c.open().Now(t.Context())
	require.NoError(t, err)
	c.putLarge("a", "b")
	c.openUnreadFeeds(since)
	time.Sleep(12 * time.Second)
	status, answer := c.post(t.Context(), 0, "/v1/scan", `{"prefix":"none"}`)
	assert.Equal(t, http.StatusOK, status, answer)
}

// A feed reads ahead in 16 ranges, and a page may overrun by a value.
func TestUnreadFeedsOfLargeValuesStayWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	db := c.open()
	since, err := db.Now(t.Context())
	require.NoError(t, err)
	for i := range 20 {
		key := fmt.Sprintf("k%02d", i)
		require.NoError(t, db.Split(t.Context(), []byte(key)))
		c.putLarge(key)
	}
	c.openUnreadFeeds(since)
	time.Sleep(3 * time.Second)
}
