package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/outage"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// past implements holder.Past.
type past struct {
	*outage.Book
	members *member.Table
}

func (p past) Run() run.Run { return p.members.Run() }

func (p past) AloneSince() hlc.Timestamp { return policy.Values{}.With(p.members.Policy()).AloneSince }

func (inc *incarnation) checkUnnamed(hlc.Timestamp) error { return nil }

func (inc *incarnation) inOutage(ctx context.Context, at hlc.Timestamp) (bool, error) {
	return inc.outages.Ask(ctx, inc.db, at)
}
