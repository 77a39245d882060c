package server

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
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

func (inc *incarnation) inOutage(ctx context.Context, at hlc.Timestamp) (bool, error) {
	return inc.outages.Ask(ctx, inc.db, at)
}
