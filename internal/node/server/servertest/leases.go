package servertest

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/test/scene"
)

// HoldLeases is an option with which neither balance nor shedding moves a lease or a replica, and no range gets five voters unasked.
func HoldLeases(cfg *server.Config) { cfg.Limits.NoLevelling, cfg.Limits.ThreeVoters = true, true }

// GiveLeases sets a scene in which a node holds the ranges of some tagged keys.
func (c *Cluster) GiveLeases(i int, keys ...[]byte) {
	c.t.Helper()
	for _, key := range keys {
		scene.Await(c.t, "giving a node a lease", func() error {
			_, err := c.KV(i).Router().Do(c.t.Context(), &wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: c.Node(i).Store()}})
			return err
		})
	}
}
