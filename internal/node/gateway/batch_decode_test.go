package gateway

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
)

func TestOnlyPlainGetsBorrowTheirMemory(t *testing.T) {
	key := []byte("key")
	kinds := []*api.Call{
		{Id: 1, TimeoutMs: 5, Hint: true, Get: &api.GetRequest{Key: key}},
		{Id: 2, Hint: true, Get: &api.GetRequest{Key: key, AsOf: 7}},
		{Id: 3, Get: &api.GetRequest{Key: key}},
		{Id: 4, Get: &api.GetRequest{Keys: [][]byte{key}}},
		{Id: 5, Step: &api.Step{Writes: []*api.TxnRequest_Write{{Key: key, Value: key}}}},
		{},
	}
	for first := range kinds {
		want := slices.Repeat(kinds, peekCalls)[first:]
		message, err := proto.Marshal(&api.Calls{Calls: want})
		require.NoError(t, err)
		got, err := decode(message)
		require.NoError(t, err)
		kept := slices.Clone(got.calls)
		for i, call := range kept {
			if peekable(call.Get) {
				kept[i] = copyGet(call).call()
			}
		}
		got.release()
		clear(message)
		require.True(t, proto.Equal(&api.Calls{Calls: want}, &api.Calls{Calls: kept}))
	}

	message, err := proto.Marshal(&api.Calls{Calls: kinds})
	require.NoError(t, err)
	message = append(message, 2<<3, 1) // a field of a later release
	for size := range len(message) + 1 {
		_, err := decode(bytes.Clone(message[:size]))
		require.Equal(t, proto.Unmarshal(message[:size], &api.Calls{}) == nil, err == nil, size)
	}
}
