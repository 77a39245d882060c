package server

import (
	"context"
	"iter"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/console"
	"github.com/tallowmere/waybill/internal/node/monitor"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
)

// startConsole starts the node's record of its traffic, which any node's console may ask for, and its own console.
func (inc *incarnation) startConsole(keeper *maintenance.Maintainer, backups *backup.Service, archives blob.Opener) {
	watcher := monitor.New(monitor.Config{
		Meter: &inc.meter, Router: inc.db.Router(), Members: inc.members, Ranges: inc.store.Ranges, Usage: keeper.Usage, Logger: inc.log,
		Disk: func() time.Duration {
			write, _ := inc.liveness.Pulses()
			return write
		},
	})
	inc.monitor = watcher
	inc.meter.TimeSyncs(inc.storage.raft.LastSync)
	wire.RegisterMonitorServer(inc.server, watcher)
	inc.background(watcher.Run)

	pages := console.New(console.Config{
		Cluster: admin.ClusterName(inc.identity.Cluster), Node: wire.NodeOf(inc.identity.Store), Now: inc.db.Router().Time,
		Traffic: watcher.ClusterTraffic, Leases: watcher.ClusterLeases, Top: watcher.ClusterTop, Unfinished: inc.jobs.Unfinished, Standby: inc.mayBeStandby,
		Older: func(ctx context.Context, before uint64, limit int) iter.Seq2[*wire.JobRecord, error] {
			return job.Older(ctx, inc.db, before, limit)
		},
		Status: func(ctx context.Context) (*api.StatusResponse, error) {
			return inc.admin.Status(ctx, &api.StatusRequest{})
		},
		Backups: func(ctx context.Context) ([]string, error) {
			chains, err := backup.Protections(ctx, inc.db)
			return slices.Sorted(maps.Keys(chains)), err
		},
		Schedules: func(ctx context.Context) ([]*api.BackupSchedule, error) {
			list, err := backups.ListSchedules(ctx, &api.ListSchedulesRequest{})
			return list.GetSchedules(), err
		},
		Catalog: func(ctx context.Context, url string) (chain.Catalog, error) {
			blobs, err := archives(ctx, url)
			if err != nil {
				return nil, err
			}
			return backups.LoadAsKnown(ctx, blobs, url)
		},
		Hour: watcher.ClusterHour,
		Events: func(ctx context.Context, since, until hlc.Timestamp, limit int) ([]*api.ClusterEvent, error) {
			return eventlog.Newest(ctx, inc.db, since, until, limit)
		},
		Indexes: func(ctx context.Context) ([]*api.Index, error) {
			list, err := inc.db.Indexes.(api.IndexesServer).ListIndexes(ctx, &api.ListIndexesRequest{})
			return list.GetIndexes(), err
		},
		Callers: func(ctx context.Context) ([]*api.CallerRule, error) {
			list, err := admin.Callers{Admin: inc.admin}.ListCallers(ctx, &api.ListCallersRequest{})
			return list.GetRules(), err
		},
		Replicas: func(ctx context.Context) ([]*api.SpanReplicas, error) {
			list, err := inc.admin.ListReplicas(ctx, &api.ListReplicasRequest{})
			return list.GetSpans(), err
		},
		Outcomes: func(ctx context.Context, ids []uint64) (map[uint64]*chainpb.Outcome, error) {
			return ingest.OutcomesOf(ctx, inc.db, ids)
		},
	})
	inc.console = pages
	inc.onClose(pages.Close)
}

func (n *Node) serveConsole(w http.ResponseWriter, r *http.Request) {
	refusal := auth.CheckOrigin(r, n.cfg.Advertise)
	switch s := n.standing.Load(); {
	case refusal != nil:
		http.Error(w, refusal.Error(), http.StatusForbidden)
	case s.incarnation == nil:
		w.Header().Set("Refresh", "5")
		http.Error(w, s.WhyNotServing().Error(), http.StatusServiceUnavailable)
	default:
		s.incarnation.console.ServeHTTP(w, r)
	}
}
