package access

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
)

// R22
func TestNodeRefusesACallerThatHasSeenALaterRecovery(t *testing.T) {
	const header = "waybill-given-up"
	client := api.NewKVClient(startCluster(t, 1).admin.dial(0))
	var answered metadata.MD
	get := func(seen string) error {
		_, err := client.Get(metadata.AppendToOutgoingContext(t.Context(), header, seen), &api.GetRequest{Keys: [][]byte{{1}}}, grpc.Header(&answered))
		return err
	}
	require.NoError(t, get("0"))
	require.Equal(t, []string{"0"}, answered.Get(header))
	require.Equal(t, api.Code_UNAVAILABLE, api.AsError(get("1")).GetCode())
	require.Equal(t, api.Code_INVALID, api.AsError(get("many")).GetCode())
}
