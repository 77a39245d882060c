package restore

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/spool"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/index"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const kind = backup.RestoreKind

// Limits bound a node's restores. A zero field means its default.
type Limits struct {
	// Merges is how many units the node merges at once. The default is 4.
	Merges int
	// UnitBytes is how much of the chain a unit reads. By default it follows the restore's size.
	UnitBytes uint64
	// SaveEvery spaces out checkpoints. The default is a second.
	SaveEvery time.Duration
	// Patience is how long a failing unit is tried on other nodes before the job fails.
	Patience time.Duration
	// DropTime is the longest that a restore of all keys is taken to need before it deletes an earlier outcome. The default is an hour.
	DropTime time.Duration
}

// Config is what a Service needs.
type Config struct {
	DB       *kv.DB
	Jobs     *job.Manager
	Protocol *ingest.Protocol
	Blobs    blob.Opener
	Limits   Limits
	Spool    *spool.Spool
	// Indexes may be nil.
	Indexes *index.Service
	// SheetBytes, if set, returns the size of sheet that suits the node's store.
	SheetBytes func() int
	// Has reports whether all members understand a feature.
	Has func(context.Context, protocol.Feature) (bool, error)
	// LeaveBackups ends the cluster's own backups, when it rejoins as a standby.
	LeaveBackups func(context.Context) error
	// ReadPolicy and EditPolicy reach the cluster's policy, which names its standby.
	ReadPolicy func(context.Context) (*wire.Policy, error)
	EditPolicy func(context.Context, func(*wire.Policy) error) error
	// CheckRevocable fails unless the cluster can go on with a list of revoked certificates.
	CheckRevocable func(context.Context, []*api.Revocation) error
}

// Service is one node's api.RestoresServer, api.StandbyServer and wire.RestoreWorkerServer.
type Service struct {
	api.UnimplementedRestoresServer
	api.UnimplementedStandbyServer
	wire.UnimplementedRestoreWorkerServer

	cfg   Config
	slots *semaphore.Weighted
	whole wholeRestore
	// awaited gets the standby's job while its promotion is waited for.
	awaited chan uint64
}

// New returns the service, and registers its runners with cfg.Jobs.
func New(cfg Config) *Service {
	cfg.Limits.Merges = cmp.Or(cfg.Limits.Merges, 4)
	cfg.Limits.SaveEvery = cmp.Or(cfg.Limits.SaveEvery, time.Second)
	cfg.Limits.DropTime = cmp.Or(cfg.Limits.DropTime, time.Hour)
	cfg.Jobs.Register(kind, untilRejoin{runner{cfg}})
	cfg.Jobs.Register(api.KindStandby, standbyRunner{cfg})
	s := &Service{cfg: cfg, slots: semaphore.NewWeighted(int64(cfg.Limits.Merges)), awaited: make(chan uint64, 1)}
	cfg.Jobs.Press(s.awaited)
	return s
}

// StartRestore implements api.RestoresServer.
func (s *Service) StartRestore(ctx context.Context, req *api.StartRestoreRequest) (*api.Job, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	wanted, err := chain.Wanted(req.Span)
	if err != nil {
		return nil, err
	}
	if req.AsOf == 0 {
		return nil, api.Errorf(api.Code_INVALID, "a restore needs a time to restore, or latest")
	}
	if len(req.IntoPrefix) >= api.MaxKeyBytes {
		return nil, api.Errorf(api.Code_INVALID, "the prefix has %d bytes, and keys have at most %d", len(req.IntoPrefix), api.MaxKeyBytes)
	}
	for _, head := range req.Expect {
		if _, err := chain.ParseHead(head); err != nil {
			return nil, err
		}
	}
	if err := checkReplace(req); err != nil {
		return nil, err
	}
	spec, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	return s.cfg.Jobs.Submit(ctx, job.Request{ID: req.Job, Kind: kind, Description: describe(req, location, wanted), Spec: spec})
}

func describe(req *api.StartRestoreRequest, from blob.Location, wanted span.Set) string {
	text := "from " + from.String()
	if req.ReplaceSpan {
		return text + ", replacing " + chain.Describe(span.Set{target(chain.Hull(wanted), req.IntoPrefix)})
	}
	if len(req.Span.GetFrom())+len(req.Span.GetTo()) > 0 {
		text += ", only " + chain.Describe(wanted)
	}
	if len(req.IntoPrefix) > 0 {
		text += ", under the prefix " + keys.Quote(req.IntoPrefix)
	}
	return text
}
