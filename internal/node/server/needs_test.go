package server_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// U3
func TestOrderWithANewFieldIsRefusedUntilEveryNodeKnowsIt(t *testing.T) {
	last := protocol.Versions{Oldest: protocol.V4, Newest: protocol.V5}
	versions := map[int]protocol.Versions{0: last}
	c := releases(t, 3, versions)
	spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Streamed: true}}, Format: &api.ImportFormat{HeaderLine: 2}}
	for node, want := range []string{"the node has version 5", "the cluster has version 5"} {
		conn, err := rpc.Dial(c.Endpoints()[node], rpc.Options{})
		require.NoError(t, err)
		defer conn.Close()
		_, err = api.NewImportsClient(conn).CheckImport(c.ctx, spec)
		require.ErrorContains(t, err, "header_line needs protocol version 6, and "+want)
	}
	file := filepath.Join(t.TempDir(), "rows.csv")
	require.NoError(t, os.WriteFile(file, []byte("key,value\na,1\n"), 0o600))
	run := func() error {
		_, err := c.db.ImportFiles(c.ctx, []string{file}, waybill.ImportOptions{HeaderLine: 1})
		return err
	}
	require.ErrorIs(t, run(), waybill.ErrRefused)

	delete(versions, 0)
	c.Restart(0)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, run()) })
}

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
