// Package importer is the import job and its service.
//
// A job first has all of its input sorted: each blob by any node, and the caller's stream by its own. Only
// then does it touch a range, so input that does not parse changes nothing. It cuts the keys into partitions, and
// for each some node gathers the rows from all who sorted, settles duplicates, and ingests through package ingest.
// The index entries of those rows are then sorted, cut and ingested in the same way.
//
// If a node is lost, only the blobs that it had sorted are read again, and only unfinished partitions are ingested.
// A job whose streamed input is lost waits for its caller to send the same rows again.
package importer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/importer/source"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
)

// sortsAtOnce and partitionsAtOnce bound the memory that a node gives to imports. Further ones wait.
const sortsAtOnce = 4

// These shares of the heap go to sorts' buffers, to decompressing and to parsing.
const (
	sortShare, decodeShare, parseShare = 3, 4, 8
	ampleHeap                          = 8 << 30
)

func partitionsAtOnce() int { return min(max(cores.Available()/2, 2), 6) }

// blobsAtOnce is how many files one import has each node read. One keeps about four cores busy.
func blobsAtOnce() int { return min(max(cores.Available()/4, 1), sortsAtOnce-1) }

// Config is what a Service needs.
type Config struct {
	DB       *kv.DB
	Jobs     *job.Manager
	Protocol *ingest.Protocol
	// Dir, in FS, is for sorts' scratch files alone. New empties it.
	FS    vfs.FS
	Dir   string
	Blobs blob.Opener
	Sort  extsort.Limits
	Disk  *diskspace.Disk
	// HeapBytes is the limit of the node's heap, and PieceBytes that of one allocation. Zero means that they are ample.
	HeapBytes, PieceBytes int64
	// Fetch reaches any node's [Service.SendSorted].
	Fetch wire.Fetcher
	// InTurn is for an operator's call that has just arrived, and returns what runs its change unless a later one has overtaken it.
	InTurn func(nextRevision uint64) func(context.Context, func(*kv.Tx) (changes bool, err error)) error
	// Standby, if it is set, reports whether the cluster is a standby, which runs no schedule.
	Standby func() bool
	// BecameStandby, if it is set, returns when the cluster last became a standby, or zero.
	BecameStandby func(context.Context) (uint64, error)
	// Cluster is the cluster's ID.
	Cluster uint64
	// ClusterVersion, if it is set, returns that version. It asks the cluster if the wanted one may have come lately.
	ClusterVersion func(ctx context.Context, wanted uint32) (uint32, error)
	// IdleLimit is how long a stream may be silent. Zero means a minute.
	IdleLimit time.Duration
}

// Service is a node's api.ImportsServer and wire.ImportWorkerServer.
type Service struct {
	api.UnimplementedImportsServer
	wire.UnimplementedImportWorkerServer
	cfg                      Config
	scratch                  *extsort.Scratch
	runSets                  runSets
	room                     *source.Room
	sorts, partitions, small *semaphore.Weighted
	// uploads maps a job's ID to its *upload, until the job takes it.
	uploads sync.Map
	// vacancies maps a job's ID to its *vacancy, while it waits for its input to be sent again.
	vacancies sync.Map
}

// upload hands a caller's stream to its job.
type upload struct {
	stream api.Imports_RunImportServer
	// room is closed once the node is ready to sort.
	room chan struct{}
	// done gets the outcome of reading the stream.
	done chan error
}

// New returns the service, and registers the runner of its jobs.
func New(cfg Config) *Service {
	cfg.IdleLimit = cmp.Or(cfg.IdleLimit, time.Minute)
	cfg.Sort.RunBytes = cmp.Or(cfg.Sort.RunBytes, int(cfg.PieceBytes))
	scratch := extsort.NewScratch(cfg.FS, cfg.Dir, cfg.Sort)
	heap := cmp.Or(cfg.HeapBytes, ampleHeap)
	// Each sort fills one buffer, and the other buffers are with workers.
	scratch.LimitWorkers(max(heap/sortShare/int64(scratch.RunBytes)-sortsAtOnce, 2))
	scratch.Disk, scratch.Throttle = cfg.Disk, cfg.Protocol.Throttle
	s := &Service{
		cfg: cfg, scratch: scratch, runSets: runSets{scratch: scratch, byKey: map[runSetKey]*runSet{}},
		small: semaphore.NewWeighted(smallAtOnce), room: source.NewRoom(heap/parseShare, heap/decodeShare, cfg.PieceBytes),
		sorts: semaphore.NewWeighted(sortsAtOnce), partitions: semaphore.NewWeighted(int64(partitionsAtOnce())),
	}
	cfg.Jobs.Register(api.KindImport, runner{s})
	return s
}

func (s *Service) self() wire.StoreID { return s.cfg.DB.Router().Node().Self }

// RunImport implements api.ImportsServer.
func (s *Service) RunImport(stream api.Imports_RunImportServer) error {
	ctx := stream.Context()
	first, err := stream.Recv()
	if err != nil {
		return err
	}
	id, spec := first.Start.GetJob(), first.Start.GetSpec()
	if _, err := s.CheckImport(ctx, spec); err != nil {
		return err
	}
	if !streamed(spec) {
		_, err := s.submit(stream, id, spec)
		return err
	}
	up := &upload{stream: stream, room: make(chan struct{}), done: make(chan error, 1)}
	if err := s.offer(ctx, id, spec, up); err != nil {
		return err
	}
	defer s.uploads.CompareAndDelete(id, up)
	// This tells the caller that the node reaches the table of jobs, and is worth waiting for.
	if err := stream.SendHeader(nil); err != nil {
		return err
	}
	started, err := s.submit(stream, id, spec)
	for room := up.room; err == nil; {
		select {
		case <-room:
			if room = nil; first.Start.AwaitRoom {
				err = stream.Send(started)
			}
		case err := <-up.done:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return err
}

// offer leaves a stream for its job to take, provided that the job is new or waits here for its input.
func (s *Service) offer(ctx context.Context, id uint64, spec *api.ImportSpec, up *upload) error {
	if s.fillVacancy(id, spec, up) {
		return nil
	}
	_, err := s.cfg.Jobs.Get(ctx, id)
	if api.HasCode(err, api.Code_NOT_FOUND) {
		if _, taken := s.uploads.LoadOrStore(id, up); !taken {
			return nil
		}
	} else if err != nil {
		return err
	}
	return api.Errorf(api.Code_ID_REUSED, "job %d exists, and does not wait at this node for its rows; pick a new ID", id)
}

func (s *Service) submit(stream api.Imports_RunImportServer, id uint64, spec *api.ImportSpec) (*api.Job, error) {
	packed, err := spec.MarshalVT()
	if err != nil {
		return nil, err
	}
	started, err := s.cfg.Jobs.Submit(stream.Context(), job.Request{ID: id, Kind: api.KindImport, Description: describe(spec), Spec: packed})
	if err != nil {
		return nil, err
	}
	return started, stream.Send(started)
}

// CommitImport implements api.ImportsServer.
func (s *Service) CommitImport(ctx context.Context, req *api.CommitImportRequest) (*api.Job, error) {
	found, err := s.cfg.Jobs.Get(ctx, req.Job)
	if err != nil {
		return nil, err
	}
	if err := found.CheckKind(api.KindImport); err != nil {
		return nil, err
	}
	return s.cfg.Jobs.Release(ctx, req.Job)
}

func streamed(spec *api.ImportSpec) bool {
	return slices.ContainsFunc(spec.Inputs, (*api.ImportSpec_Input).GetStreamed)
}
