package access

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// W4: a node that starts after a crash goes by the list that it had saved.
func TestRevocationIsOnEveryDiskOnceItIsAcknowledged(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for i := range 3 {
		c.must(c.admin.db().RevokeCertificate(t.Context(), fmt.Sprint("a", i), ""))
		for node := range 3 {
			saved, err := member.Load(c.CopyDisk(node), servertest.Dir+"/data/members")
			require.NoError(t, err)
			require.Len(t, saved.Policy.GetRevocations(), i+1, "node %d", node)
		}
	}
}
