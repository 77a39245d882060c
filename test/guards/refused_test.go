//go:build linux

package guards

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// liveObjects returns how many the first node's heap has after a collection.
func (c *cluster) liveObjects() int {
	admin := &http.Client{Transport: &http.Transport{TLSClientConfig: c.as(auth.Admin)}}
	resp, err := admin.Get("https://" + c.Nodes[0].HTTP + "/debug/pprof/heap?gc=1&debug=1")
	require.NoError(c.t, err)
	defer resp.Body.Close()
	profile, err := io.ReadAll(resp.Body)
	require.NoError(c.t, err)
	found := regexp.MustCompile(`HeapObjects = (\d+)`).FindSubmatch(profile)
	require.NotNil(c.t, found, "%.200s", profile)
	objects, err := strconv.Atoi(string(found[1]))
	require.NoError(c.t, err)
	return objects
}

func TestRefusedCallsKeepNothingUntilTheirDeadline(t *testing.T) {
	const calls = 30_000
	c := startSecureCluster(t, 1)
	ctx, conn, before := within(t, 24*time.Hour), c.dialAs(auth.Read, 0), c.liveObjects()
	for range calls {
		require.Equal(t, codes.PermissionDenied, status.Code(conn.Invoke(ctx, api.KV_Txn_FullMethodName, []byte{}, nil)))
	}
	require.Less(t, c.liveObjects()-before, calls)
}
