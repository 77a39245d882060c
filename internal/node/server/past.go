package server

import (
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// past implements holder.Past.
type past struct{ *member.Table }

func (p past) AloneSince() hlc.Timestamp { return policy.Values{}.With(p.Policy()).AloneSince }
