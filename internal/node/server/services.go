package server

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/importer"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
)

// startServices starts the parts that reach the ranges as clients do, through the node's router.
func (l *life) startServices() {
	gateway.Register(l.server, l.db, l.admission)
	wire.RegisterFeedServer(l.server, feed.IdleServer{Find: l.store.Idle})
	l.api = gateway.Handler(l.db, l.admission)

	jobs := job.New(job.Config{DB: l.db, Node: wire.NodeOf(l.identity.Store), Logger: l.log})
	api.RegisterJobsServer(l.server, jobs)
	protocol := ingest.New(l.db, l.cfg.Limits.Ingest)
	protocol.Throttle = pace.NewThrottle(l.meter.Idle, func() uint64 { return l.cfg.Limits.settings().With(l.members.Policy()).ImportRate })
	imports := importer.New(importer.Config{
		DB: l.db, Jobs: jobs, Protocol: protocol, Blobs: l.cfg.Blobs,
		FS: l.cfg.FS, Dir: l.cfg.FS.PathJoin(l.cfg.Dir, "sort"), Sort: l.cfg.Limits.Sort,
		Disk: l.disk, Fetch: l.network.Fetch,
	})
	l.network.ServeRows(protocol.OfferBlocks(), imports.SendSorted)
	api.RegisterImportsServer(l.server, imports)
	wire.RegisterImportWorkerServer(l.server, imports)
	l.background(imports.SweepRunSets)
	archives := archive.Opener(l.cfg.Blobs, l.cfg.BackupKeys)
	backups := backup.New(backup.Config{
		Cluster: admin.ClusterName(l.identity.Cluster), DB: l.db, Jobs: jobs, Protocol: protocol, Blobs: archives,
		Limits: l.cfg.Limits.Backup, Logger: l.log, Idle: l.meter.Idle,
		Rate: func() uint64 { return l.cfg.Limits.settings().With(l.members.Policy()).BackupRate },
	})
	api.RegisterBackupsServer(l.server, backups)
	wire.RegisterBackupWorkerServer(l.server, backups)
	restores := restore.New(restore.Config{DB: l.db, Jobs: jobs, Protocol: protocol, Blobs: archives, Limits: l.cfg.Limits.Restore})
	api.RegisterRestoresServer(l.server, restores)
	wire.RegisterRestoreWorkerServer(l.server, restores)

	keeper := maintenance.New(maintenance.Config{
		Members: l.members, Store: l.store, Router: l.db.Router(), Engine: l.storage.engine, Logger: l.log,
		Defaults:   l.cfg.Limits.settings(),
		ReadHolds:  func(ctx context.Context) (maintenance.Holds, error) { return backup.LoadHolds(ctx, l.db) },
		ReadPolicy: func(ctx context.Context) (*wire.Policy, error) { return policy.Read(ctx, l.db) },
	})
	wire.RegisterUpkeepServer(l.server, keeper)
	l.background(keeper.Run)

	l.liveness.Excuse(l.gone)
	l.admin = admin.New(admin.Config{
		DB: l.db, Defaults: l.cfg.Limits.settings(), Members: l.members, Places: keeper.Places, Certs: l.cfg.Certs,
		Measure: l.measure, Held: l.held, Absent: l.store.Absent, Unfinished: jobs.Unfinished,
		Backups: backups.Health,
	})
	api.RegisterAdminServer(l.server, l.admin)

	protocol.Scatter = l.admin.Scatter
	jobs.Start()
	l.onClose(jobs.Close)
	l.background(backups.RunSchedules)
	l.jobs = jobs
	l.startConsole(keeper, backups, archives)
}
