package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBatchRowsAreCountedWithoutDecoding(t *testing.T) {
	txn := &Txn{Writes: slices.Repeat([]*Write{{Key: []byte("k")}}, 7), Gets: [][]byte{[]byte("a"), []byte("b")}}
	commit, prepare := &Request{Commit: &Commit{Txn: txn}}, &Request{Prepare: &Prepare{Txn: txn}}
	frame, err := (&RequestBatch{Requests: []*Request{commit, {Get: &Get{}}, prepare}, Forwarded: []*Request{commit}, Ping: true}).MarshalVT()
	require.NoError(t, err)
	require.Equal(t, 9, prepare.Rows())
	rows, otherBytes := BatchRows(frame)
	require.Equal(t, []int{27, len(frame) - 3*txn.SizeVT()}, []int{rows, otherBytes})
	rows, _ = BatchRows(frame[:len(frame)-5])
	require.Equal(t, 18, rows)
}
