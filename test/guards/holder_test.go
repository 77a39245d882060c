//go:build linux

package guards

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
)

func tinyKey(prefix string, i int) []byte {
	return append([]byte(prefix), '0'+byte(i>>18&63), '0'+byte(i>>12&63), '0'+byte(i>>6&63), '0'+byte(i&63))
}

// Each transaction is anchored in another range, and has nearly all its rows in one that all of them share.
func TestLargeTransactionsAcrossRangesStayWithinTheirHoldersCap(t *testing.T) {
	const nodes, each, rows = 10, 1, 280_000
	c := startCluster(t, nodes)
	db := c.open()
	require.NoError(t, db.Split(t.Context(), []byte("z")))
	require.NoError(t, db.TransferLease(t.Context(), []byte("z"), c.Nodes[0].ID))
	for node := 1; node < nodes; node++ {
		anchor := fmt.Append(nil, "a", node)
		require.NoError(t, db.Split(t.Context(), anchor))
		require.NoError(t, db.TransferLease(t.Context(), anchor, c.Nodes[node].ID))
	}
	var calls sync.WaitGroup
	var committed atomic.Int32
	ctx := within(t, 90*time.Second)
	for i := range each * (nodes - 1) {
		client, txn := c.open(), waybill.NewTxn().Put(fmt.Append(nil, "a", 1+i%(nodes-1), "/", i), nil)
		for row := range rows {
			txn.Put(tinyKey("z", i*rows+row), make([]byte, 50))
		}
		calls.Go(func() {
			defer client.Close()
			if _, err := client.Exec(ctx, txn); err != nil {
				t.Logf("%.120v", err)
			} else {
				committed.Add(1)
			}
		})
	}
	calls.Wait()
	require.Positive(t, committed.Load())
}

// All are for one range, and each comes through the gRPC API of a node that does not hold it.
func TestLargeTransactionsThroughOtherNodesStayWithinTheirHoldersCap(t *testing.T) {
	const nodes, each, rows = 12, 1, 280_000
	c := startCluster(t, nodes)
	require.NoError(t, c.open().TransferLease(t.Context(), []byte("z"), c.Nodes[0].ID))
	var calls sync.WaitGroup
	var committed atomic.Int32
	ctx, start := within(t, 90*time.Second), make(chan struct{})
	for i := range each * (nodes - 1) {
		stub, req := api.NewKVClient(c.dial(1+i%(nodes-1))), &api.TxnRequest{}
		for row := range rows {
			req.Writes = append(req.Writes, &api.TxnRequest_Write{Key: tinyKey("z", i*rows+row), Value: make([]byte, 50)})
		}
		calls.Go(func() {
			<-start
			if _, err := stub.Txn(ctx, req); err != nil {
				t.Logf("%.200v", err)
			} else {
				committed.Add(1)
			}
		})
	}
	close(start)
	calls.Wait()
	require.Positive(t, committed.Load())
}
