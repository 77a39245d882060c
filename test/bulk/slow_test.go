package bulk

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

const linkBytesPerSecond = 4_000_000

// overSlowLink runs work with one node behind a slow link, and checks how much that node was sent.
func (c *cluster) overSlowLink(prefix string, bytes int, work func()) {
	slow := len(c.nodes) - 1
	link, began := c.network.Throttle(proxy.Party(slow), linkBytesPerSecond), time.Now()
	defer func() {
		c.t.Logf("after %v the slow node had received %d MB and sent %d MB", time.Since(began), link.In.Load()/1e6, link.Out.Load()/1e6)
	}()
	work()
	c.t.Logf("%d MB took %v", bytes/1e6, time.Since(began))
	replicas, ranges := c.awaitCatchUp(slow, prefix)
	// Besides the rows of its own ranges, the node takes a share of the sorting.
	needed := bytes*replicas/ranges + bytes/len(c.nodes)
	c.t.Logf("it has %d of %d ranges, and needs about %d MB", replicas, ranges, needed/1e6)
	require.Less(c.t, link.In.Load(), int64(needed*3/2))
	c.requireMemoryBelow(memoryCapMiB)
	c.network.Throttle(proxy.Party(slow), 1<<40)
	c.requireRows(prefix, bytes/rowBytes)
}

// awaitCatchUp waits until a node has all of its replicas of some keys, and counts those and the keys' ranges.
func (c *cluster) awaitCatchUp(node int, prefix string) (replicas, ranges int) {
	number := c.number(node)
	for r, err := range c.Ranges(c.ctx, waybill.Prefix(prefix)) {
		require.NoError(c.t, err)
		ranges++
		if slices.Contains(r.Replicas, number) {
			replicas++
			// Only a replica that has caught up can take the lease.
			key := []byte(max(string(r.Span.From), prefix))
			require.Eventually(c.t, func() bool { return c.TransferLease(c.ctx, key, number) == nil }, patience, 100*time.Millisecond)
		}
	}
	return replicas, ranges
}

// avoiding returns a client that cannot reach one node. Otherwise all its input might have to cross the slow link.
func (c *cluster) avoiding(node int) *waybill.DB {
	db, err := waybill.Open(c.ctx, c.endpoints, waybill.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		if address == c.endpoints[node] {
			return nil, net.ErrClosed
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

func TestImportOverASlowLinkSendsEachByteOnce(t *testing.T) {
	c, bytes := startCluster(t, sized(4, 12)), sized(48_000_000, 530_000_000)
	others := c.avoiding(len(c.nodes) - 1)
	c.overSlowLink("rows/", bytes, func() {
		_, err := others.ImportRows(c.ctx, randomRows("rows/", bytes), waybill.ImportOptions{})
		require.NoError(t, err)
	})
}

func TestRestoreOverASlowLinkSendsEachByteOnce(t *testing.T) {
	c, bytes := startCluster(t, sized(4, 12)), sized(48_000_000, 530_000_000)
	url := c.backupURL(nil)
	_, err := c.ImportRows(c.ctx, randomRows("rows/", bytes), waybill.ImportOptions{})
	require.NoError(t, err)
	_, err = c.Backup(c.ctx, url, waybill.BackupOptions{})
	require.NoError(t, err)
	c.overSlowLink("the copy/", bytes, func() {
		_, err := c.Restore(c.ctx, url, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("the copy/")})
		require.NoError(t, err)
	})
}

func TestSlowFollowerHoldsUpNoImport(t *testing.T) {
	c, bytes := startCluster(t, 3), sized(160_000_000, 640_000_000)
	slow := len(c.nodes) - 1
	require.NoError(t, c.Drain(c.ctx, c.number(slow)))
	// The small run's link is slower, so that a busy machine too can import at twice its rate.
	rate := sized(linkBytesPerSecond/2, linkBytesPerSecond)
	others, link := c.avoiding(slow), c.network.Throttle(proxy.Party(slow), rate)
	began := time.Now()
	_, err := others.ImportRows(c.ctx, randomRows("rows/", bytes), waybill.ImportOptions{})
	require.NoError(t, err)
	t.Logf("%d MB took %v, in which the follower got %d MB", bytes/1e6, time.Since(began), link.In.Load()/1e6)
	require.Less(t, link.In.Load(), int64(bytes/2), "the import waited for it")
	if *large { // The logs no longer reach back, so part of this is copies of ranges.
		require.NoError(t, c.Undrain(c.ctx, c.number(slow)))
		c.awaitCatchUp(slow, "rows/")
		t.Logf("it had caught up after %v and %d MB", time.Since(began), link.In.Load()/1e6)
		require.Less(t, link.In.Load(), int64(bytes*5/4))
	}
	c.requireMemoryBelow(memoryCapMiB)
}
