package server

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/export/exportjob"
	"github.com/tallowmere/waybill/internal/jobs/importer"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/admin"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// startServices starts the parts that reach the ranges as clients do, through the node's router.
func (inc *incarnation) startServices(n *Node) {
	forJobs := guarded{inc.server, inc.log}
	jobs := job.New(job.Config{DB: inc.db, Node: wire.NodeOf(inc.identity.Store), Logger: inc.log, Limits: inc.cfg.Limits.Jobs, Note: inc.noteJob})
	api.RegisterJobsServer(inc.server, jobs)
	wire.RegisterJobOwnersServer(inc.server, jobs)
	protocol := ingest.New(inc.db, inc.cfg.Limits.Ingest)
	protocol.Exhausted, protocol.Has = inc.anyDiskExhausted, inc.members.Has
	protocol.Throttle = pace.NewThrottle(inc.meter.Idle, func() uint64 { return inc.cfg.Limits.settings().With(inc.members.Policy()).ImportRate })
	indexes := inc.serveIndexes(forJobs, jobs, protocol.Throttle)

	local := gateway.Local{Peek: inc.peek, Facts: inc.facts, CountGets: inc.meter.CountGets, Sampler: &inc.meter, Idle: inc.meter.Idle}
	gateway.Register(inc.server, inc.db, inc.admission, local)
	inc.serveFeeds(n.dir.Store().Root)
	inc.api = inc.onceServing(gateway.Handler(inc.db, inc.admission, local))

	inTurn := func(next uint64) func(context.Context, func(*kv.Tx) (bool, error)) error {
		return inc.admin.InTurn(next)
	}
	imports := importer.New(importer.Config{
		DB: inc.db, Jobs: jobs, Protocol: protocol, Blobs: inc.cfg.Blobs, InTurn: inTurn, Standby: inc.takesNoWrites, BecameStandby: inc.becameStandby,
		Cluster: inc.identity.Cluster, ClusterVersion: inc.clusterVersion,
		FS: inc.cfg.FS, Dir: inc.cfg.FS.PathJoin(inc.cfg.Dir, "sort"), Sort: inc.cfg.Limits.Sort,
		Disk: inc.disk, Fetch: inc.network.Fetch, HeapBytes: inc.cfg.Limits.HeapBytes, PieceBytes: inc.cfg.Limits.PieceBytes,
	})
	inc.network.ServeRows(protocol.OfferBlocks(), forJobs.source(imports.SendSorted))
	api.RegisterImportsServer(forJobs, imports)
	wire.RegisterImportWorkerServer(forJobs, imports)
	inc.background(imports.SweepRunSets)
	archives, spool := archive.Opener(inc.cfg.Blobs, inc.cfg.BackupKeys), inc.newSpool()
	readPolicy := func(ctx context.Context) (*wire.Policy, error) { return policy.Read(ctx, inc.db, inc.members) }
	backups := backup.New(backup.Config{
		AwaitRecovery: inc.survivor.Await, Reverted: rewind.Reverted,

		Cluster: admin.ClusterName(inc.identity.Cluster), DB: inc.db, Jobs: jobs, Protocol: protocol, Blobs: archives,
		Limits: inc.cfg.Limits.Backup, Logger: inc.log, Idle: inc.meter.Idle,
		Rate: func() uint64 { return inc.cfg.Limits.settings().With(inc.members.Policy()).BackupRate },
		Has:  inc.has, Runs: inc.members.Runs, ReadPolicy: readPolicy, Spool: spool, InTurn: inTurn,
		SheetBytes: inc.storage.engine.SheetBytes,
	})
	protocol.Aborted = backups.MarkAborted
	api.RegisterBackupsServer(forJobs, backups)
	wire.RegisterBackupWorkerServer(forJobs, backups)
	exports := exportjob.New(exportjob.Config{
		DB: inc.db, Jobs: jobs, Blobs: inc.cfg.Blobs, Logger: inc.log, HeapBytes: inc.cfg.Limits.HeapBytes, Has: inc.has,
		Throttle: pace.NewThrottle(inc.meter.Idle, func() uint64 { return inc.cfg.Limits.settings().With(inc.members.Policy()).BackupRate }),
	})
	api.RegisterExportsServer(forJobs, exports)
	wire.RegisterParquetWorkerServer(forJobs, exports)
	restores := restore.New(restore.Config{
		DB: inc.db, Jobs: jobs, Protocol: protocol, Blobs: archives, Limits: inc.cfg.Limits.Restore, Has: inc.has, Spool: spool,
		LeaveBackups: backups.Leave, ReadPolicy: readPolicy, EditPolicy: inc.editPolicy, Indexes: indexes, SheetBytes: inc.storage.engine.SheetBytes,
		CheckRevocable: func(ctx context.Context, list []*api.Revocation) error { return inc.admin.CheckRevocations(ctx, list) },
	})
	inc.restores, inc.server.ClusterVersion = restores, inc.clusterVersion
	api.RegisterStandbyServer(forJobs, restores)
	api.RegisterRestoresServer(forJobs, restores)
	wire.RegisterRestoreWorkerServer(forJobs, restores)

	inc.storage.engine.CollectInCompactions(replica.Horizons)
	keeper := maintenance.New(maintenance.Config{
		Members: inc.members, Store: inc.store, Router: inc.db.Router(), Engine: inc.storage.engine, Garbage: inc.storage.engine, Logger: inc.log,
		Defaults: inc.cfg.Limits.settings(), NoLevelling: inc.cfg.Limits.NoLevelling, ThreeVoters: inc.cfg.Limits.ThreeVoters, Cores: inc.cfg.Cores,
		ReadHolds:  inc.readHolds,
		ReadPolicy: readPolicy,
		AwaitHandOn: func(ctx context.Context, d *wire.Descriptor, removed wire.StoreID) {
			job.AwaitHandOn(ctx, inc.db.Router(), d, removed)
		},
	})
	inc.keeper = keeper
	wire.RegisterMaintenanceServer(inc.server, keeper)
	inc.background(keeper.Run)

	inc.liveness.Excuse(inc.gone, inc.members.Past)
	census := &admin.Census{Self: inc.identity.Store, Held: inc.held, Submit: inc.store.Submit}
	wire.RegisterCensusServer(inc.server, census)
	inc.admin = admin.New(admin.Config{
		Census: census, Placement: keeper.Cluster, Voters: keeper,
		DB: inc.db, Defaults: inc.cfg.Limits.settings(), Members: inc.members, Places: keeper.Places, Certs: inc.cfg.Certs,
		Measure: inc.measure, Held: inc.held, Absent: inc.store.Absent, Unfinished: jobs.Unfinished,
		Mismatches: inc.startChecks().Problems,
		Backups:    backups.Health, Purges: imports.ScheduleProblems, Vouched: inc.store.Vouched, Describe: inc.describe, Standby: inc.standby,
	})
	api.RegisterAdminServer(inc.server, inc.admin)
	api.RegisterCertificatesServer(inc.server, admin.Certificates{Admin: inc.admin})
	inc.serveCallers()
	inc.background(inc.awaitCatchUp)

	protocol.Scatter, protocol.Room = inc.admin.Scatter, inc.admin.CheckRoom
	jobs.Start()
	inc.onClose(jobs.Close)
	jobs.Press(inc.store.AwaitedImports())
	inc.background(backups.RunSchedules)
	inc.watchForFences(backups, archives)
	inc.background(func(ctx context.Context) { imports.RunSchedules(ctx, inc.log) })
	inc.background((&ingest.Mender{Protocol: protocol, Jobs: jobs, Held: inc.store.HeldStates, Stopped: inc.liveness.BoundAtStart(), Logger: inc.log}).Run)
	inc.background(indexes.Keep, indexes.SweepReported, indexes.SweepHeld)
	inc.jobs = jobs
	inc.background(func(ctx context.Context) { inc.finishRecovery(ctx, protocol) })
	inc.startConsole(keeper, backups, archives)
}
