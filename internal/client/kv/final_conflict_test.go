package kv_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// X4: a holder may refuse a commit with a claim because of a write that then fails. A thin client takes a conflict as final.
func TestCommitWithAClaimHasNoConflictOnAGuess(t *testing.T) {
	f := start(t, 1, []string{"m"})
	db, key := f.cluster.KV(0), []byte("a")
	ended := f.stall(true)
	readAt := db.Router().Time()
	time.Sleep(100 * time.Millisecond) // If the write is not pending by now, the commit has nothing in its way.
	_, err := db.Exec(f.ctx, &api.TxnRequest{
		Id: "own", LockOwner: &api.LockOwner{Id: 1, Since: readAt}, ReadTimestamp: readAt, ReadKeys: [][]byte{key},
		Writes: []*api.TxnRequest_Write{{Key: key, Value: []byte("mine")}},
	})
	require.Error(t, <-ended)
	require.NoError(t, err)
}
