//go:build linux

package guards

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

func (c *cluster) dial(node int, options ...grpc.DialOption) *grpc.ClientConn {
	conn, err := grpc.NewClient(c.Nodes[node].Address, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()))...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func (c *cluster) putLarge(names ...string) {
	db := c.open()
	for _, name := range names {
		_, err := db.Put(c.t.Context(), []byte(name), bytes.Repeat([]byte("v"), api.MaxValueBytes))
		require.NoError(c.t, err)
	}
}

// The caller reads its answers as fast as it can.
func TestManyGRPCGetsOfALargeValueStayWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	c.putLarge("k")
	request, err := proto.Marshal(&api.GetRequest{Key: []byte("k")})
	require.NoError(t, err)
	conn, ctx := c.dial(0), within(t, time.Minute)
	var calls sync.WaitGroup
	var once sync.Once
	for range 3000 {
		calls.Go(func() {
			err := conn.Invoke(ctx, api.KV_Get_FullMethodName, request, nil, grpc.ForceCodecV2(encoded{}))
			if err != nil && status.Code(err) != codes.ResourceExhausted {
				once.Do(func() { t.Error(err) })
			}
		})
	}
	calls.Wait()
}

func TestUnreadHTTPGetsOfALargeValueStayWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	c.putLarge("k")
	for range 1500 {
		conn, err := net.Dial("tcp", c.Nodes[0].HTTP)
		require.NoError(t, err)
		defer conn.Close()
		req, err := http.NewRequest(http.MethodPost, "http://"+c.Nodes[0].HTTP+"/v1/get", strings.NewReader(`{"key":"k"}`))
		require.NoError(t, err)
		require.NoError(t, req.Write(conn))
		time.Sleep(5 * time.Millisecond)
	}
	time.Sleep(3 * time.Second)
	status, answer := c.post(t.Context(), 0, "/v1/scan", `{"prefix":"none"}`)
	require.Equal(t, http.StatusOK, status, answer)
}

// Each transaction is within every limit, and its caller reads the answer at once.
func TestManyTransactionsWithLargeResultsStayWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	db, txn := c.open(), waybill.NewTxn()
	for i := range 15 {
		c.putLarge(fmt.Sprint("k", i))
		txn.Get(fmt.Append(nil, "k", i))
	}
	ctx := within(t, 30*time.Second)
	var calls errgroup.Group
	for range 200 {
		calls.Go(func() error {
			_, err := db.Exec(ctx, txn)
			return err
		})
	}
	require.NoError(t, calls.Wait())
}

// Whichever way a transaction comes, and wherever its keys are, a large answer is given once there is room for it.
func TestLargeResultsAreGivenWhole(t *testing.T) {
	c := startCluster(t, 3)
	db := c.open()
	require.NoError(t, db.Split(t.Context(), []byte("m")))
	c.putLarge("a", "z")
	stub, commits := api.NewKVClient(c.dial(1)), 0
	for _, keys := range []string{"a", "z", "az"} {
		for _, id := range []string{"", "go " + keys} {
			req := &api.TxnRequest{Id: id, Writes: []*api.TxnRequest_Write{{Kind: api.TxnRequest_Write_ADD, Key: []byte("count"), Delta: 1}}}
			req.Gets = bytes.Split([]byte(keys), nil)
			result, err := db.Exec(within(t, time.Minute), (*waybill.Txn)(req))
			require.NoError(t, err, keys)
			resp, err := stub.Txn(within(t, time.Minute), req)
			require.NoError(t, err, keys)
			for i := range keys {
				require.Len(t, result.Gets[i].Value, api.MaxValueBytes)
				require.Len(t, resp.Gets[i].Value, api.MaxValueBytes)
			}
			commits++
			if id == "" {
				commits++
			}
		}
	}
	count, err := db.Get(t.Context(), []byte("count"))
	require.NoError(t, err)
	require.Equal(t, fmt.Sprint(commits), string(count))
}

// Such a caller takes nothing of its answers, which gRPC keeps long after their handlers have returned.
func TestUnreadGRPCAnswersGiveTheirRoomBack(t *testing.T) {
	request, err := proto.Marshal(&api.GetRequest{Key: []byte("k")})
	require.NoError(t, err)
	for _, exits := range []bool{true, false} {
		c := startCluster(t, 1)
		c.putLarge("k")
		conn, ctx := c.dial(0, grpc.WithStaticStreamWindowSize(64<<10)), within(t, time.Minute)
		for range 30 {
			call, err := conn.NewStream(ctx, &grpc.StreamDesc{}, api.KV_Get_FullMethodName, grpc.ForceCodecV2(encoded{}))
			require.NoError(t, err)
			require.NoError(t, call.SendMsg(request))
		}
		time.Sleep(time.Second)
		if exits {
			require.NoError(t, conn.Close())
		}
		_, err = api.NewKVClient(c.dial(0)).Get(within(t, 20*time.Second), &api.GetRequest{Key: []byte("k")})
		require.NoError(t, err, "the caller exits: %v", exits)
	}
}

// gRPC takes a message of any size at once, and keeps it until the caller has read it.
func TestUnreadGRPCScansOfALargeValueStayWithinTheCap(t *testing.T) {
	c := startCluster(t, 1)
	c.putLarge("k")
	stub := api.NewKVClient(c.dial(0, grpc.WithStaticStreamWindowSize(64<<10)))
	ctx, leave := context.WithCancel(t.Context())
	defer leave()
	for range 1500 {
		_, err := stub.Scan(ctx, &api.ScanRequest{Limit: 1})
		require.NoError(t, err)
	}
	time.Sleep(4 * time.Second)
	leave()
	scan, err := stub.Scan(within(t, time.Minute), &api.ScanRequest{})
	require.NoError(t, err)
	resp, err := scan.Recv()
	require.NoError(t, err)
	require.Len(t, resp.Rows[0].Value, api.MaxValueBytes)
}

// What gRPC has queued for a scan that has given way would otherwise stay, with no room, for as long as the connection.
func TestUnreadGRPCScanThatGivesWayLosesItsConnection(t *testing.T) {
	c := startCluster(t, 1)
	db := c.open()
	for i := range 3 {
		_, err := db.Put(t.Context(), fmt.Append(nil, "k", i), make([]byte, 60_000))
		require.NoError(t, err)
	}
	conn := c.dial(0, grpc.WithStaticStreamWindowSize(64<<10))
	for range 2500 {
		_, err := api.NewKVClient(conn).Scan(t.Context(), &api.ScanRequest{})
		require.NoError(t, err)
	}
	require.True(t, conn.WaitForStateChange(within(t, 40*time.Second), connectivity.Ready))
}
