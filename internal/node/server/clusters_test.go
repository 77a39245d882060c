package server_test

import (
	"context"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/network/socket"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func within(t *testing.T, d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), d)
	t.Cleanup(cancel)
	return ctx
}

// U5: the first node has lost its join list with its disk, so only the others' calls can tell it that it had a cluster.
func TestInitIsRefusedAtAnAddressThatAClusterStillCalls(t *testing.T) {
	t.Parallel()
	forget := false
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		if forget {
			cfg.Join = nil
		}
	}))
	c.put("kept")
	c.awaitHealthy()
	forget = true
	c.Wipe(0)
	c.Launch(0)
	require.ErrorContains(t, c.Init(0), "still called by running nodes of cluster "+c.db.Cluster())
	_, err := waybill.Init(c.ctx, c.Endpoints(), waybill.AssumeNew())
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.ErrorContains(t, err, c.db.Cluster())
	require.Zero(t, c.Node(0).Store())
	c.requireValue("kept")
}

// U5: two empty disks look just like a new cluster whose third node is late.
func TestInitWaitsForTheOneDiskThatIsLeft(t *testing.T) {
	for name, lists := range map[string][][]int{
		"listed by all":         {{0, 1, 2}, {0, 1, 2}, {0, 1, 2}},
		"listed by a neighbour": {{1}, {0, 2}, {0}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := servertest.Start(t, 3, func(cfg *server.Config) {
				all := cfg.Join
				cfg.Join = nil
				for _, i := range lists[slices.Index(all, cfg.Listener.Addr().String())] {
					cfg.Join = append(cfg.Join, all[i])
				}
			})
			c.Stop(2)
			for i := range 2 {
				c.Wipe(i)
			}
			c.Launch(0)
			c.Launch(1)
			_, err := waybill.Init(within(t, 4*time.Second), c.Endpoints())
			require.ErrorIs(t, err, waybill.ErrUnavailable)
			c.Launch(2)
			require.True(t, api.HasCode(c.Init(0), api.Code_REFUSED))
			require.Zero(t, c.Node(0).Store()+c.Node(1).Store())
		})
	}
}

// twoClusters returns a list of endpoints that is meant for ours, but starts with a node of theirs.
func twoClusters(t *testing.T) (ours, theirs cluster, mixed []string) {
	ours, theirs = start(t, 3), connect(t, servertest.Start(t, 1))
	return ours, theirs, append(theirs.Endpoints(), ours.Endpoints()[1:]...)
}

// U4
func TestEndpointsOfTwoClustersNeverSplitCallers(t *testing.T) {
	ours, theirs, mixed := twoClusters(t)
	reached := func(wait time.Duration, endpoints []string, options ...waybill.Option) (string, error) {
		db, err := waybill.Open(within(t, wait), endpoints, options...)
		if err != nil {
			return "", err
		}
		defer db.Close()
		return db.Cluster(), nil
	}
	refusals := 0
	for range 30 {
		if got, err := reached(servertest.Patience, mixed); err == nil {
			require.Equal(t, ours.db.Cluster(), got, "only a stray that is slow may be passed over")
		} else {
			refusals++
			require.ErrorIs(t, err, waybill.ErrRefused)
			require.ErrorContains(t, err, ours.db.Cluster())
			require.ErrorContains(t, err, theirs.db.Cluster())
		}
		got, err := reached(servertest.Patience, mixed, waybill.WithCluster(ours.db.Cluster()))
		require.NoError(t, err)
		require.Equal(t, ours.db.Cluster(), got)
	}
	require.NotZero(t, refusals)
	_, err := reached(servertest.Patience, theirs.Endpoints(), waybill.WithCluster(ours.db.Cluster()))
	require.ErrorIs(t, err, waybill.ErrRefused)
	_, err = reached(servertest.Patience, mixed, waybill.WithCluster("ledger"))
	require.ErrorIs(t, err, waybill.ErrInvalid)

	ours.Stop(1)
	ours.Stop(2)
	_, err = reached(3*time.Second, mixed)
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.ErrorContains(t, err, "may be another cluster")
	got, err := reached(servertest.Patience, ours.Endpoints())
	require.NoError(t, err, "one node is enough if it knows the others")
	require.Equal(t, ours.db.Cluster(), got)
}

// U4
func TestJoinListOfTwoClustersJoinsOnlyTheOneThatIsNamed(t *testing.T) {
	ours, theirs, mixed := twoClusters(t)
	var expected uint64
	fresh := servertest.New(t, 1, func(cfg *server.Config) { cfg.Join, cfg.Cluster = mixed, expected })
	requireWaiting := func(why string) {
		fresh.Launch(0)
		eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, fresh.Node(0).Ready(), why) })
		require.Zero(t, fresh.Node(0).Store())
		fresh.Stop(0)
	}
	requireWaiting("different clusters")
	ours.Stop(1)
	ours.Stop(2)
	requireWaiting("may be another cluster")
	ours.Launch(1)
	ours.Launch(2)

	expected, _ = clusterid.Parse(ours.db.Cluster())
	fresh.Restart(0)
	require.Equal(t, ours.db.Cluster(), connect(t, fresh).db.Cluster())
	fresh.Stop(0)
	expected, _ = clusterid.Parse(theirs.db.Cluster())
	_, err := server.Start(fresh.Config(0))
	require.ErrorContains(t, err, "belongs to cluster "+ours.db.Cluster())
}

func TestHTTPAndGRPCCallersNameTheirCluster(t *testing.T) {
	t.Parallel()
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	c := connect(t, servertest.Start(t, 1, func(cfg *server.Config) { cfg.HTTP = listener }))
	own, other := c.db.Cluster(), clusterid.Name(2)
	c.put("kept")

	post := func(expected string) (int, string) {
		req, err := http.NewRequestWithContext(c.ctx, "POST", "http://"+listener.Addr().String()+"/v1/txn", strings.NewReader(`{"then":[{"put":{"key":"k","value":"http"}}]}`))
		require.NoError(t, err)
		req.Header.Set("Content-Type", "application/json")
		req.Header.Set("Waybill-Cluster", expected)
		resp, err := http.DefaultClient.Do(req)
		require.NoError(t, err)
		defer resp.Body.Close()
		require.Equal(t, own, resp.Header.Get("Waybill-Cluster"))
		body, err := io.ReadAll(resp.Body)
		require.NoError(t, err)
		return resp.StatusCode, string(body)
	}
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(socket.Dial), grpc.WithNoProxy())
	require.NoError(t, err)
	defer conn.Close()
	expecting := func(id string) context.Context { return metadata.AppendToOutgoingContext(c.ctx, "waybill-cluster", id) }
	write := &api.TxnRequest{Writes: []*api.TxnRequest_Write{{Key: []byte(key), Value: []byte("grpc")}}}

	status, body := post(other)
	require.Equal(t, http.StatusConflict, status)
	require.Contains(t, body, `"refused"`)
	status, _ = post("ledger")
	require.Equal(t, http.StatusBadRequest, status)
	_, err = api.NewKVClient(conn).Txn(expecting(other), write)
	require.ErrorContains(t, err, "belongs to cluster "+own)
	scan, err := api.NewKVClient(conn).Scan(expecting(other), &api.ScanRequest{})
	require.NoError(t, err)
	_, err = scan.Recv()
	require.ErrorContains(t, err, "belongs to cluster "+own)
	c.requireValue("kept")

	status, _ = post(own)
	require.Equal(t, http.StatusOK, status)
	c.requireValue("http")
	var header metadata.MD
	_, err = api.NewKVClient(conn).Txn(expecting(own), write, grpc.Header(&header))
	require.NoError(t, err)
	require.Equal(t, []string{own}, header.Get("waybill-cluster"))
	c.requireValue("grpc")
}

// U6: two nodes boot before their volumes are mounted.
func TestEmptyDirectoriesEndNoLifeThatARangeNeeds(t *testing.T) {
	c := start(t, 5)
	c.put("kept")
	// The cluster's own tables stay on the first three nodes, so it could grant lives to the others.
	for _, node := range []int{4, 5} {
		require.NoError(t, c.db.TransferLease(c.ctx, []byte(key), node))
	}
	if !slices.Contains(c.ranges(waybill.Span{})[0].Replicas, 4) {
		require.NoError(t, c.db.TransferLease(c.ctx, []byte(key), 4))
	}
	require.Subset(t, c.ranges(waybill.Span{})[0].Replicas, []int{4, 5})
	volumes := map[int]*crashfs.FS{}
	for i := 3; i < 5; i++ {
		c.Stop(i)
		volumes[i] = c.Disk(i)
	}
	for i := range volumes {
		c.Wipe(i)
		c.Launch(i)
	}
	for i := range volumes {
		eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, c.Node(i).Ready(), "its volume is mounted") })
	}
	for i, volume := range volumes {
		c.SetDisk(i, volume)
	}
	c.Launch(3)
	c.Launch(4)
	c.requireValue("kept")
	c.awaitLife(4, 0)
}
