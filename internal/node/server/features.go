package server

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
)

// has reports whether the cluster has a feature. If all members understand it, it raises the version first, so that a
// cluster that has just been founded or upgraded does not pass for an older one.
func (inc *incarnation) has(ctx context.Context, f protocol.Feature) (has bool, err error) {
	if !inc.members.Has(f) && f.In(enrol.CommonVersion(inc.members, 0)) {
		err = enrol.RaiseVersion(ctx, inc.db, inc.members)
	}
	return inc.members.Has(f), err
}

func (inc *incarnation) clusterVersion(ctx context.Context, wanted uint32) (uint32, error) {
	_, err := inc.has(ctx, protocol.Feature(wanted))
	return inc.members.ClusterVersion(), err
}
