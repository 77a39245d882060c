//go:build released

package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Such a node would store a row that is marked as deleted, and give an order for several nodes to the first alone.
func TestNoOrderGoesToAReleasedNodeThatWouldMisreadIt(t *testing.T) {
	c, old := newMixedCluster(t), buildReleased(t, thirdRelease)
	c.nodes(old)
	c.output(old, "init")
	eventually(t, "the cluster is healthy", func() bool { return c.run(old, "status").Wait() == nil })
	var status struct{ Cluster string }
	c.run(old, "status", "--json").requireExit(0).decode(&status)
	conn, err := rpc.Dial(c.addresses[0], rpc.Options{Cluster: status.Cluster})
	require.NoError(t, err)
	defer conn.Close()

	_, err = api.NewAdminClient(conn).OrderNode(t.Context(), &api.OrderNodeRequest{Node: 1, MoreNodes: []uint32{2}})
	require.ErrorContains(t, err, "upgrade the node")
	_, err = api.NewImportsClient(conn).RunImport(t.Context())
	require.ErrorContains(t, err, "upgrade the node")
}
