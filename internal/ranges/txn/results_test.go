package txn

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func runGets(t *testing.T, gets int, room uint32) (read int, err error) {
	plan, err := NewPlan(&wire.Txn{Gets: slices.Repeat([][]byte{[]byte("k")}, gets), Room: room})
	require.NoError(t, err)
	value := make([]byte, api.MaxValueBytes)
	_, err = plan.Run(func(key []byte) (*wire.Row, error) {
		read++
		return &wire.Row{Key: key, Value: value}, nil
	})
	return read, err
}

func TestGetsOverTheLimitAreNotAllRead(t *testing.T) {
	read, err := runGets(t, 1000, 0)
	require.True(t, api.HasCode(err, api.Code_INVALID), "%v", err)
	require.Equal(t, 16, read)
}

func TestGetsOverTheirRoomSayWhatTheyNeed(t *testing.T) {
	_, err := runGets(t, 3, 3*api.MaxValueBytes-1)
	require.Equal(t, wire.WantsRoom(3*api.MaxValueBytes), wire.Failure(err).Err())
	_, err = runGets(t, 3, 3*api.MaxValueBytes)
	require.NoError(t, err)
}

func TestAddsWithinTheLimitOfATransactionAreWithinThatOfItsResults(t *testing.T) {
	for _, commute := range []bool{true, false} {
		txn := &wire.Txn{}
		for i := range api.MaxTxnBytes / api.MaxKeyBytes {
			txn.Writes = append(txn.Writes, &wire.Write{Key: fmt.Appendf(nil, "u%0*d", api.MaxKeyBytes, i), Kind: wire.Write_ADD, Delta: 1 << 40, Commutes: commute})
		}
		require.Equal(t, api.MaxTxnBytes, txn.Bytes())
		results, err := plan(t, txn).Run(func(key []byte) (*wire.Row, error) { return &wire.Row{Key: key, Deleted: true}, nil })
		require.NoError(t, err)
		require.Len(t, results, len(txn.Writes))
	}
}
