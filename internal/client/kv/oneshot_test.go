package kv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/bubble"
)

// An urgent commit passes its node's credit and all batching, so few may be.
func TestOnlyASmallCommitWithAContendedLockHoldsUpOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		db := &DB{}
		db.crowded.add([]byte("hot"))
		commit := func(owner uint64, key string, size int) *wire.Txn {
			return &wire.Txn{LockOwner: owner, Writes: []*wire.Write{{Key: []byte(key), Value: make([]byte, size)}}}
		}
		require.True(t, db.holdsUpOthers(commit(1, "hot", 10)))
		require.False(t, db.holdsUpOthers(commit(0, "hot", 10)))
		require.False(t, db.holdsUpOthers(commit(1, "cold", 10)))
		require.False(t, db.holdsUpOthers(commit(1, "hot", 1<<20)))
	})
}
