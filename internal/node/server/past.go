package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/outage"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// past implements holder.Past.
type past struct {
	*outage.Book
	members *member.Table
}

func (p past) RunningFor() time.Duration { return p.members.RunningFor() }

func (p past) AloneSince() hlc.Timestamp { return policy.Values{}.With(p.members.Policy()).AloneSince }

// checkUnnamed stands in for the holders' check of a time whose cluster is not named, while some may be too old to make it (S11).
func (inc *incarnation) checkUnnamed(at hlc.Timestamp) error {
	promoted := inc.members.Policy().GetStandby().GetPromoted()
	if promoted == 0 || inc.members.Has(protocol.Eras) {
		return nil
	}
	return clusterid.CheckUnnamed(at, promoted, past{members: inc.members}.AloneSince())
}

func (inc *incarnation) inOutage(ctx context.Context, at hlc.Timestamp) (bool, error) {
	return inc.outages.Ask(ctx, inc.db, at)
}
