package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

func TestANodeThatLacksANewServiceIsCalledAnEarlierRelease(t *testing.T) {
	lacking := func(service string) *api.Error {
		return api.AsError(status.Error(codes.Unimplemented, "unknown service "+service))
	}
	for _, service := range []string{
		api.Callers_ServiceDesc.ServiceName, api.Exports_ServiceDesc.ServiceName, api.Indexes_ServiceDesc.ServiceName, wire.Lookups_ServiceDesc.ServiceName,
	} {
		require.Equal(t, api.Code_REFUSED, lacking(service).Code, service)
		require.Contains(t, lacking(service).Message, "earlier release")
	}
	require.Equal(t, api.Code_INTERNAL, lacking(api.KV_ServiceDesc.ServiceName).Code, "that is no node")
}
