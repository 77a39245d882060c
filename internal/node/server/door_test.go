package server

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/tallowmere/waybill/api"
)

func TestOpenCallsAreBoundedByTheirHeadersToo(t *testing.T) {
	admitted := func(values ...string) (calls int, err error) {
		d, call := newDoor(), &tap.Info{FullMethodName: api.KV_Get_FullMethodName, Header: metadata.MD{"a": values}}
		for ; err == nil; calls++ {
			_, err = d.admit(peer.NewContext(t.Context(), &peer.Peer{}), call)
		}
		return calls - 1, err
	}
	calls, _ := admitted("ordinary")
	require.Equal(t, maxCalls, calls)
	calls, _ = admitted(strings.Repeat("v", 30<<10))
	require.Equal(t, maxCalls/4, calls)
	calls, err := admitted(slices.Repeat([]string{""}, 900)...)
	require.Zero(t, calls)
	require.True(t, api.HasCode(err, api.Code_INVALID))
}
