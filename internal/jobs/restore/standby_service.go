package restore

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

var errNoStandby = api.Errorf(api.Code_NOT_FOUND, "this cluster is no standby: see 'waybill standby start --help'")

// Following reports whether a policy says that the cluster is a standby, and has not been promoted.
func Following(p *wire.Policy) bool { return p.GetStandby() != nil && !p.Standby.Ended }

// storable returns an error as a row can hold it, or nil.
func storable(err error) *api.Error {
	if err == nil {
		return nil
	}
	e := api.AsError(err)
	return &api.Error{Code: e.Code, Message: strings.ToValidUTF8(e.Message, "\uFFFD")}
}

// StartStandby implements api.StandbyServer.
func (s *Service) StartStandby(ctx context.Context, req *api.StartStandbyRequest) (*api.Job, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	spec, err := req.MarshalVT()
	if err != nil {
		return nil, err
	}
	return s.cfg.Jobs.Submit(ctx, job.Request{ID: req.Job, Kind: api.KindStandby, Description: "following " + location.String(), Spec: spec})
}

// GetStandby implements api.StandbyServer.
func (s *Service) GetStandby(ctx context.Context, _ *api.GetStandbyRequest) (*api.StandbyStatus, error) {
	status, err := s.Status(ctx)
	if status.GetFenced() && s.cfg.fenceTakenBack(ctx, status.Url) {
		status.Fenced = false
	}
	return status, err
}

// fenceTakenBack reports whether the storage shows, within a moment, that a promoted cluster's fence is no longer the last word.
func (c Config) fenceTakenBack(ctx context.Context, url string) bool {
	ctx, cancel := context.WithTimeout(retry.Optional(ctx), time.Second)
	defer cancel()
	store, err := c.Blobs(ctx, url)
	if err != nil {
		return false
	}
	last, err := archive.LastWord(ctx, store, nil)
	return err == nil && last.Number > 0 && (last.Kind != chainpb.Word_FENCE || last.Standby != c.DB.Router().Cluster())
}

// Status is GetStandby from the cluster's own tables alone.
func (s *Service) Status(ctx context.Context) (*api.StandbyStatus, error) {
	status, _, err := s.standing(ctx)
	if err != nil || status.State == api.StandbyStatus_PROMOTED || status.Problem != nil {
		return status, err
	}
	// The checkpoint has a failure only once a whole try is over.
	shown, err := s.cfg.Jobs.Get(ctx, status.Job)
	status.Problem = shown.GetProgress().GetLastError()
	return status, err
}

// standing reads the job before the policy, which names the promotion before the job's end drops its checkpoint.
func (s *Service) standing(ctx context.Context) (*api.StandbyStatus, *wire.StandbyPolicy, error) {
	p, err := s.cfg.ReadPolicy(ctx)
	var record *wire.JobRecord
	if err == nil && Following(p) {
		record, err = job.Record(ctx, s.cfg.DB, p.Standby.Job)
		if err == nil && record.Job.State.Finished() {
			p, err = s.cfg.ReadPolicy(ctx)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	named := p.GetStandby()
	status := &api.StandbyStatus{Job: named.GetJob(), Url: named.GetUrl()}
	if !Following(p) {
		status.State, status.Applied, status.Fenced = api.StandbyStatus_PROMOTED, named.GetPromoted(), named.GetFence() != nil
		if status.Applied == 0 {
			return nil, nil, errNoStandby
		}
		return status, named, nil
	}
	var saved wire.RestoreCheckpoint
	if err := saved.UnmarshalVT(record.Checkpoint); err != nil {
		return nil, nil, err
	}
	at := saved.Standby
	status.Applied, status.Problem = at.GetApplied(), at.GetProblem()
	switch {
	// An operator may unfence the primary of a standby that follows, so none with an order does.
	case at.GetPromoting(), unanswered(named) != nil && status.Applied != 0:
		status.State = api.StandbyStatus_PROMOTING
	case at.GetGivingUp() != nil:
	case status.Applied != 0:
		status.State = api.StandbyStatus_FOLLOWING
	case at != nil:
		status.State = api.StandbyStatus_LOADING
	}
	if record.Job.Parked {
		status.Problem = api.Errorf(api.Code_INTERNAL, "%s", record.Job.ParkedNote())
	}
	status.Lag = max(int64(s.cfg.DB.Router().Time())-int64(cmp.Or(status.Applied, named.Created)), 0)
	return status, named, nil
}

// PromoteStandby implements api.StandbyServer.
func (s *Service) PromoteStandby(ctx context.Context, req *api.PromoteStandbyRequest) (*api.StandbyStatus, error) {
	if req.Order == 0 || req.AsApplied && len(req.Expect) > 0 {
		return nil, api.Errorf(api.Code_INVALID, "a promotion needs a number, and one as applied reads no heads to expect")
	}
	if _, known := api.PromoteStandbyRequest_Mode_name[int32(req.Mode)]; !known || req.AsApplied && req.Mode == api.PromoteStandbyRequest_SWITCH {
		return nil, api.Errorf(api.Code_INVALID, "a promotion needs a mode that this node knows, and a switch cannot be as applied")
	}
	for _, head := range req.Expect {
		if _, err := chain.ParseHead(head); err != nil {
			return nil, err
		}
	}
	status, named, err := s.standing(ctx)
	if err != nil {
		return nil, err
	}
	if status.State == api.StandbyStatus_PROMOTED {
		return status, s.cfg.checkPromoted(ctx, named, req)
	}
	if leavesFence(req) {
		if err := s.cfg.checkMayFence(ctx); err != nil {
			return nil, err
		}
	}
	switch pending := named.Order.GetOrder(); {
	case pending == req.Order && named.Refusal != nil:
		return nil, named.Refusal
	case pending == req.Order:
		err = s.cfg.renew(ctx, unanswered(named))
	// A caller whose order has given way goes by the outcome of the later one, and gets its own turn if that is refused.
	case pending < req.Order || named.Refusal != nil:
		err = s.cfg.post(ctx, named, req)
		if record, failure := job.Record(ctx, s.cfg.DB, named.Job); failure == nil && record.Job.Parked {
			_, _ = s.cfg.Jobs.Cancel(ctx, named.Job) // That gives a parked job another owner.
		}
	}
	// Writers wait for the job, so a node that has died gives it up at once.
	select {
	case s.awaited <- named.Job:
	default:
	}
	return status, err
}
