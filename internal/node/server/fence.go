package server

import (
	"strconv"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/fence"
	"github.com/tallowmere/waybill/internal/node/admin"
)

// fencedHeader gives, in a fenced cluster's answers, the time as of which its standby took over.
const fencedHeader = "waybill-fenced"

func (n *Node) tellOfFence(setHeader func(name, value string)) {
	if inc := n.current(); inc != nil {
		if at := inc.writes.FencedAt(); at != 0 {
			setHeader(fencedHeader, strconv.FormatUint(at, 10))
		}
	}
}

// watchForFences starts the primary's side of a promotion.
func (inc *incarnation) watchForFences(backups *backup.Service, archives blob.Opener) {
	service := &fence.Service{Config: fence.Config{
		Cluster: admin.ClusterName(inc.identity.Cluster), DB: inc.db, Gate: inc.writes, Blobs: archives, Logger: inc.log,
		Rank: inc.rankAmongLive, Run: inc.members.Run, Has: inc.has, EditPolicy: inc.editPolicy, StartBackup: backups.StartBackup,
		Note: func(message string) { inc.events.Note(eventlog.Order, "", message) },
	}}
	api.RegisterPrimaryServer(guarded{inc.server, inc.log}, service)
	inc.background(service.Watch)
}

func (inc *incarnation) rankAmongLive() (before, live int) {
	self := wire.NodeOf(inc.identity.Store)
	for _, store := range inc.members.Stores() {
		if node := wire.NodeOf(store); node != self && inc.members.Live(store) {
			live++
			if node < self {
				before++
			}
		}
	}
	return before, live + 1
}

// takesNoWrites goes by gossip, so it may be a moment out of date.
func (inc *incarnation) takesNoWrites() bool { return inc.mayBeStandby() || inc.writes.Stop() != nil }
