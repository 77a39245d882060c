package gateway

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
)

func TestSkimKeepsWhatARefusalNeeds(t *testing.T) {
	writes := []*api.TxnRequest_Write{{Key: []byte("a"), Value: make([]byte, 3*smallBytes)}}
	encoded, err := proto.Marshal(&api.Calls{Calls: []*api.Call{
		{Id: 7, Txn: &api.TxnRequest{Writes: writes}}, {Id: 8, Step: &api.Step{Transaction: 2, Abandon: true}}, {Id: 300, Step: &api.Step{Transaction: 3, Writes: writes}},
	}})
	require.NoError(t, err)
	calls, err := skim(bytes.NewReader(encoded), len(encoded))
	require.NoError(t, err)
	want := []*api.Call{{Id: 7}, {Id: 8, Step: &api.Step{Transaction: 2, Abandon: true}}, {Id: 300, Step: &api.Step{Transaction: 3}}}
	require.True(t, proto.Equal(&api.Calls{Calls: want}, &api.Calls{Calls: calls}), calls)

	_, err = skim(bytes.NewReader(encoded), len(encoded)-1)
	require.True(t, api.HasCode(err, api.Code_INVALID), err)
}
