package systable

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func TestOnlyAnAbsentRowDecodesAsNil(t *testing.T) {
	record, err := Decode[wire.JobRecord](nil, api.Errorf(api.Code_NOT_FOUND, "absent"), 1)
	require.NoError(t, err)
	require.Nil(t, record)

	_, err = Decode[wire.JobRecord](nil, api.Errorf(api.Code_UNAVAILABLE, "unreachable"), 1)
	require.True(t, api.HasCode(err, api.Code_UNAVAILABLE))
}

func FuzzOnlyTheKnownVersionDecodes(f *testing.F) {
	for version := range uint32(3) {
		data, err := (&wire.JobRecord{Version: version, Job: &api.Job{Id: 7}}).MarshalVT()
		require.NoError(f, err)
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := Unmarshal[wire.JobRecord](data, 1); err == nil {
			require.EqualValues(t, 1, record.Version)
		} else {
			require.Contains(t, []api.Code{api.Code_DAMAGED, api.Code_REFUSED}, api.AsError(err).Code)
		}
	})
}
