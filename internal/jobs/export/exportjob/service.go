// Package exportjob is the job with which all nodes export to a blob URL. Each writes the units whose ranges it holds.
package exportjob

import (
	"cmp"
	"context"
	"errors"
	"io"
	"log/slog"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/export"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// Exports may take a heapShare-th of a node's heap.
	heapShare = 8
	// showEvery spaces out a worker's signs of life, and removeWithin bounds the removal of a failed export's files.
	showEvery, removeWithin = time.Second, 2 * time.Minute
)

// Config is what a Service needs.
type Config struct {
	DB     *kv.DB
	Jobs   *job.Manager
	Blobs  blob.Opener
	Logger *slog.Logger
	// Throttle paces the node's reading while it serves clients.
	Throttle  *pace.Throttle
	HeapBytes int64
	// Has reports whether the cluster has a feature.
	Has func(context.Context, protocol.Feature) (bool, error)
}

// Service is one node's api.ExportsServer and wire.ParquetWorkerServer.
type Service struct {
	api.UnimplementedExportsServer
	wire.UnimplementedParquetWorkerServer

	cfg     Config
	cluster export.Cluster
	writers int
	room    *semaphore.Weighted
}

// New returns the service, and registers its runner with cfg.Jobs.
func New(cfg Config) *Service {
	writers := export.Writers(cfg.HeapBytes / heapShare)
	s := &Service{cfg: cfg, cluster: export.Cluster{DB: cfg.DB}, writers: writers, room: semaphore.NewWeighted(int64(writers))}
	cfg.Jobs.Register(api.KindExport, runner{s})
	return s
}

// StartExport implements api.ExportsServer.
func (s *Service) StartExport(ctx context.Context, req *api.StartExportRequest) (*api.Job, error) {
	req.Spec = cmp.Or(req.Spec, &api.ExportSpec{})
	location, err := blob.ParseURL(req.Url)
	if err = cmp.Or(err, export.Check(req.Spec)); err != nil {
		return nil, err
	}
	spec, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	return s.cfg.Jobs.Submit(ctx, job.Request{ID: req.Job, Kind: api.KindExport, Description: "to " + location.String(), Spec: spec})
}

// WriteUnit implements wire.ParquetWorkerServer.
func (s *Service) WriteUnit(req *wire.WriteUnitRequest, stream wire.ParquetWorker_WriteUnitServer) error {
	ctx := stream.Context()
	if err := s.room.Acquire(ctx, 1); err != nil {
		return api.AsError(err)
	}
	defer s.room.Release(1)
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err != nil {
		return err
	}
	shown := time.Now()
	written, err := export.WriteUnit(ctx, store, s.cluster.Read, req.Job, req.Unit, func(bytes int) {
		s.cfg.Throttle.Pay(ctx, bytes)
		if time.Since(shown) >= showEvery {
			_ = stream.Send(&wire.WriteUnitResponse{}) // A broken stream ends its context, and so the unit.
			shown = time.Now()
		}
	})
	if err != nil {
		return err
	}
	return stream.Send(&wire.WriteUnitResponse{Written: written})
}

// approved is the only checkpoint. The plan and the progress lie in the destination, since they can outgrow a job's record.
// Saving it fences an earlier owner, which could otherwise write the manifest after its successor has removed the files.
var approved = []byte("approved")

type runner struct{ *Service }

func (r runner) open(ctx context.Context, h *job.Handle) (*export.Export, *api.StartExportRequest, error) {
	req := &api.StartExportRequest{}
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, nil, err
	}
	req.Spec = cmp.Or(req.Spec, &api.ExportSpec{})
	store, err := r.cfg.Blobs(ctx, req.Url)
	return &export.Export{To: store, ID: strconv.FormatUint(h.ID(), 10)}, req, err
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	e, req, err := r.open(ctx, h)
	if err != nil {
		return nil, err
	}
	skipped, err := r.cfg.Has(ctx, protocol.SkippedManifests)
	if err != nil {
		return nil, err
	}
	e.BesideEarlierRelease = !skipped
	e.Plan = func(ctx context.Context) (*wire.ParquetPlan, error) {
		return r.cluster.Plan(ctx, req.Spec, export.FileBytes)
	}
	e.Write = func(ctx context.Context, shared *wire.ParquetJob, units []*wire.ParquetUnit, done func(*wire.ParquetWritten)) error {
		var tasks []dispatch.Task
		for _, unit := range units {
			tasks = append(tasks, dispatch.Task{Near: unit.Near, Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return callWorker(ctx, conn, &wire.WriteUnitRequest{Url: req.Url, Job: shared, Unit: unit}, done)
			}})
		}
		return dispatch.Run(ctx, r.cfg.DB.Router(), dispatch.Limits{PerNode: r.writers, Share: true}, tasks)
	}
	e.Report = func(done, total int) { h.Report("exporting", uint64(done), uint64(total), "units") }
	e.Approve = func(ctx context.Context, plan *wire.ParquetPlan) error {
		if h.Checkpoint() != nil {
			return nil
		}
		if err := r.cluster.Approve(ctx, plan); err != nil {
			return err
		}
		return h.Save(ctx, approved)
	}
	result, err := e.Finished(ctx) // by an earlier owner
	if result == nil && err == nil {
		result, err = e.Run(ctx)
	}
	if err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

func callWorker(ctx context.Context, conn grpc.ClientConnInterface, req *wire.WriteUnitRequest, done func(*wire.ParquetWritten)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := wire.NewParquetWorkerClient(conn).WriteUnit(ctx, req)
	for err == nil {
		var resp *wire.WriteUnitResponse
		if resp, err = stream.Recv(); resp.GetWritten() != nil {
			done(resp.Written)
			return nil
		} else if err == nil {
			retry.WatcherOf(ctx).Moved()
		}
	}
	if errors.Is(err, io.EOF) {
		return api.Errorf(api.Code_UNAVAILABLE, "a node ended a unit with no result")
	}
	return err
}

// Undo gives up on storage that it cannot use, which may be why the job failed. What stays there has no manifest.
func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	if h.Checkpoint() != nil {
		return job.ErrTookEffect
	}
	limited, cancel := context.WithTimeout(retry.WithPatience(ctx, 0), removeWithin)
	defer cancel()
	e, _, err := r.open(limited, h)
	if err == nil {
		err = e.Remove(limited)
	}
	if err != nil && ctx.Err() == nil {
		r.cfg.Logger.Warn("the files of a failed export may have stayed", "job", h.ID(), "error", err)
	}
	return ctx.Err()
}

// Quit implements job.Quitter.
func (runner) Quit(_ context.Context, _ *job.Handle, failure error) error {
	return job.Partial("the export is whole only if its destination has a manifest, which could not be confirmed: " + failure.Error())
}
