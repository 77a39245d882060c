package storetest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill/api/wire"
)

// CopyDisk copies what a store has synced, and returns a function that crashes the store and puts the copy back.
func (c *Cluster) CopyDisk(id wire.StoreID) (putBack func()) {
	n := c.node(id)
	disk := n.fs.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		c.Crash(id)
		n.fs = disk
	}
}
