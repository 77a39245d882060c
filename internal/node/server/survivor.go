package server

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/rescue/live"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
)

// openSurvivor must come before the store runs, and before any peer's gossip is heard.
func (inc *incarnation) openSurvivor(n *Node) (err error) {
	inc.survivor, err = live.Open(n.ctx, live.Config{
		Store:   share.Store{Paths: n.dir.Store(), Disk: n.cfg.FS, Identity: inc.identity, Engine: inc.storage.engine, Log: inc.storage.raft},
		Members: inc.members, Gate: inc.recovery, Clock: n.clock, Dial: n.cfg.dial, Logger: inc.log,
	})
	return err
}

// serveRecoveries lets the node take part in a recovery while it runs, and lead one.
func (inc *incarnation) serveRecoveries() {
	inc.background(inc.survivor.Serve(live.Node{Jobs: inc.jobs, Greet: inc.network.Greet}))
	wire.RegisterSurvivorsServer(inc.server, inc.survivor)
	api.RegisterRecoveriesServer(inc.server, &live.Coordinator{Members: inc.members, Clock: inc.survivor.Clock, RPC: inc.cfg.rpcOptions(), Go: inc.jobs.Go})
}
