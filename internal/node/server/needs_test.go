package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/rpc"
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

// U3
func TestOrderOfTheNewVersionIsRefusedUntilTheUpgradeIsFinished(t *testing.T) {
	versions := map[int]protocol.Versions{0: lastRelease}
	c := releases(t, 1, versions)
	conn, err := rpc.Dial(c.Endpoints()[0], rpc.Options{})
	require.NoError(t, err)
	defer conn.Close()
	spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Name: "s3://drop/rows.csv"}}, Format: &api.ImportFormat{KeyTemplate: "{seq:08d}"}}
	run := func() error {
		_, err := api.NewImportsClient(conn).CheckImport(c.ctx, spec, grpc.WaitForReady(true))
		return err
	}
	require.ErrorContains(t, run(), "the node has version 6")
	delete(versions, 0)
	c.Restart(0)
	require.ErrorContains(t, run(), "the cluster has version 6: upgrade every node, and then run 'waybill upgrade finish'")
	_, err = c.db.FinishUpgrade(c.ctx)
	require.NoError(t, err)
	require.NoError(t, run())
}
