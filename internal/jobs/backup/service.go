package backup

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const kind = api.KindBackup

// Limits bound a node's exports. A zero field means its default.
type Limits struct {
	// BufferBytes is what all of the node's exports may hold together. The default is 64 MiB.
	BufferBytes int
	// PageBytes and PageScanned end a page of an export. The defaults are 256 KiB and 4,096.
	PageBytes, PageScanned int
	// InlineBytes is how much of a link the job's owner may gather and store itself. It comes out of
	// BufferBytes. The default is 6 MiB.
	InlineBytes int
	Pack        pack.Limits
	// Patience is how long a failing piece is tried on other nodes before the job fails.
	Patience time.Duration
	// SaveEvery spaces out the files from which a new owner goes on. The default is a second.
	SaveEvery time.Duration
	// CheckBytes is the most that one backup checks of its chain. The default is 256 MiB.
	CheckBytes int
	// MaxLinks is how many links a chain may have before some are joined, and KeepJoined how long those then stay
	// for readers that have opened them. The defaults are 170 and an hour.
	MaxLinks   int
	KeepJoined time.Duration
	// MergeEvery is how often a schedule whose full backups are rarer merges its chain. The default is a week.
	MergeEvery time.Duration
}

func (l Limits) maxLinks() int { return cmp.Or(l.MaxLinks, chain.MaxLinks) }

func (l Limits) keepJoined() time.Duration { return cmp.Or(l.KeepJoined, time.Hour) }

func (l Limits) checkBytes() int { return cmp.Or(l.CheckBytes, 256<<20) }

func (l Limits) saveEvery() time.Duration { return cmp.Or(l.SaveEvery, time.Second) }

func (l Limits) inlineBytes() int { return cmp.Or(l.InlineBytes, 6<<20) }

func (l Limits) pageBytes() int { return cmp.Or(l.PageBytes, 256<<10) }

func (l Limits) pageScanned() int { return cmp.Or(l.PageScanned, 4096) }

// exports returns how many exports fit the budget. Each holds a writer, a page, and the next page, which
// is copied once on its way. A page may overrun by a value. An export waits for the blob server with those,
// and no more. While it reads, the engine holds a few blocks, each of which may be a value.
func (l Limits) exports() int {
	each := l.Pack.BufferBytes() + 3*(l.pageBytes()+api.MaxValueBytes) + 3*api.MaxValueBytes
	return max((cmp.Or(l.BufferBytes, 64<<20)-l.inlineBytes())/each, 1)
}

// Config is what a Service needs.
type Config struct {
	// Cluster is the cluster's ID as users see it.
	Cluster  string
	DB       *kv.DB
	Jobs     *job.Manager
	Protocol *ingest.Protocol
	// Blobs opens backup URLs: see archive.Opener.
	Blobs  blob.Opener
	Limits Limits
	Spool  *spool.Spool
	// SheetBytes, if set, returns the size of sheet that suits the node's store.
	SheetBytes func() int
	// Idle is how long the node has served no client. While it serves some, exports and merges each read Rate
	// bytes a second for each core.
	Idle   func() time.Duration
	Rate   func() uint64
	Logger *slog.Logger
	// InTurn is told of an operator's call as it arrives. It returns what runs the call's change, unless a later one has overtaken that.
	InTurn func(nextRevision uint64) func(context.Context, func(*kv.Tx) (changes bool, err error)) error
	// Has reports whether all members understand a feature.
	Has func(context.Context, protocol.Feature) (bool, error)
	// AwaitRecovery returns nil once no recovery is unfinished.
	AwaitRecovery func(context.Context) error
	// Reverted returns the periods whose writes recoveries have undone.
	Reverted func(context.Context, *kv.DB) ([]*chainpb.Reverted, error)
	// Runs returns what gossip has told of a store's runs, the present one last.
	Runs func(wire.StoreID) []*wire.LogPosition
	// ReadPolicy returns the cluster's settings.
	ReadPolicy func(context.Context) (*wire.Policy, error)
}

// Service is one node's api.BackupsServer and wire.BackupWorkerServer.
type Service struct {
	api.UnimplementedBackupsServer
	wire.UnimplementedBackupWorkerServer

	cfg     Config
	exports *exportRoom
	// merges bounds the node's compactions. They are paced apart from exports, which would otherwise wait behind their large reads.
	merges    *semaphore.Weighted
	mergePace *pace.Throttle
	// watches has an archive.Watch for each URL that Health has looked at.
	watches sync.Map
}

// New returns the service, and registers its runners with cfg.Jobs.
func New(cfg Config) *Service {
	cfg.Limits.Pack.Spool = cfg.Spool
	s := &Service{cfg: cfg, merges: semaphore.NewWeighted(mergesPerNode)}
	s.exports, s.mergePace = newExportRoom(cfg.Limits.exports(), pace.NewThrottle(cfg.Idle, cfg.Rate)), pace.NewThrottle(cfg.Idle, cfg.Rate)
	cfg.Jobs.Register(kind, runner{cfg})
	cfg.Jobs.Register(compactionKind, compactor{cfg})
	cfg.Jobs.Register(expiryKind, expirer{cfg})
	return s
}

// StartBackup implements api.BackupsServer.
func (s *Service) StartBackup(ctx context.Context, req *api.StartBackupRequest) (*api.Job, error) {
	if _, err := chain.Wanted(req.Span); err != nil {
		return nil, err
	}
	if req.FullEvery < 0 {
		return nil, api.Errorf(api.Code_INVALID, "the time between full backups cannot be negative")
	}
	return s.cfg.submit(ctx, kind, "to ", req)
}

// request starts one of this package's jobs, and is its spec.
type request interface {
	GetJob() uint64
	GetUrl() string
	MarshalVT() ([]byte, error)
}

func (c Config) submit(ctx context.Context, kind, preposition string, req request) (*api.Job, error) {
	return c.submitIf(ctx, kind, preposition, req, nil)
}

// submitIf is submit with the Decide of a [job.Request].
func (c Config) submitIf(ctx context.Context, kind, preposition string, req request, decide func(*kv.Tx) error) (*api.Job, error) {
	location, err := blob.ParseURL(req.GetUrl())
	if err != nil {
		return nil, err
	}
	spec, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	return c.Jobs.Submit(ctx, job.Request{ID: req.GetJob(), Kind: kind, Description: preposition + location.String(), Spec: spec, Decide: decide})
}

// ExportSpans implements wire.BackupWorkerServer.
func (s *Service) ExportSpans(ctx context.Context, req *wire.ExportSpansRequest) (_ *wire.ExportSpansResponse, err error) {
	defer func() { s.cfg.logRefusal(err) }()
	throttle, release, err := s.exports.enter(ctx, slices.ContainsFunc(req.Spans, (*wire.ExportSpan).GetIntroduce))
	if err != nil {
		return nil, err
	}
	defer release()
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	limits := s.cfg.Limits
	limits.Pack = s.cfg.packing(req.Sheets, req.Fingerprint)
	return exportSpans(ctx, pacedRanges{s.cfg.DB.Router(), throttle, time.Duration(req.Every)}, store, limits, req, release)
}
