package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
)

func TestOrderWithAFieldThatTheNodeDoesNotKnowIsRefused(t *testing.T) {
	c := releases(t, 1, nil)
	conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Streamed: true}}}
	spec.Inputs[0].ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	_, err = api.NewImportsClient(conn).CheckImport(c.ctx, spec)
	require.ErrorContains(t, err, "an unknown field of Input")
}
