package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/restore"
)

func (inc *incarnation) editPolicy(ctx context.Context, edit func(*wire.Policy) error) error {
	p, err := policy.Update(ctx, inc.db, inc.members, edit)
	if err == nil {
		inc.members.SetPolicy(p)
	}
	return err
}

// mayBeStandby goes by gossip, so it may be a moment out of date.
func (inc *incarnation) mayBeStandby() bool { return restore.Following(inc.members.Policy()) }

// becameStandby reads the stored policy, since a purge must not start on old news. A start that was undone does not count.
func (inc *incarnation) becameStandby(ctx context.Context) (uint64, error) {
	p, err := policy.Read(ctx, inc.db, inc.members)
	if named := p.GetStandby(); restore.Following(p) || named.GetPromoted() != 0 {
		return named.Created, nil
	}
	return 0, err
}

// standby returns nil if the cluster is none.
func (inc *incarnation) standby(ctx context.Context) (*api.StandbyStatus, error) {
	status, err := inc.restores.Status(ctx)
	if api.HasCode(err, api.Code_NOT_FOUND) || status.GetState() == api.StandbyStatus_PROMOTED {
		return nil, nil
	}
	return status, err
}

func (s scrape) standby(ctx context.Context, inc *incarnation) (err error) {
	var status *api.StandbyStatus
	if inc.mayBeStandby() {
		if status, err = inc.standby(ctx); err != nil {
			return err
		}
	}
	s.gauge("standby_lag_seconds", "Time since the standby's applied time or, during its first load, its start. 0 in a primary.", time.Duration(status.GetLag()).Seconds())
	s.gauge("fenced", "1 if a switch or a standby's takeover has stopped the cluster's writes.", oneIf(inc.writes.Stop() != nil))
	s.gauge("standby_stopped", "1 if the standby's last try to go on has failed.", oneIf(status.GetProblem() != nil))
	return nil
}
