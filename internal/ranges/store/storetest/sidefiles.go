package storetest

import (
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// LoseSideFiles removes those of a stopped store's log.
func (c *Cluster) LoseSideFiles(id wire.StoreID) {
	disk := c.node(id).fs
	names, err := disk.List("log")
	require.NoError(c.T, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".annex") {
			require.NoError(c.T, disk.Remove("log/"+name))
		}
	}
}
