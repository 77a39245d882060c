package server

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/policy"
)

// defaultWayBack is how long the last release can be put back after the last node's upgrade, unless an operator ends that sooner.
const defaultWayBack = 24 * time.Hour

// has reports whether the cluster has a feature.
func (inc *incarnation) has(ctx context.Context, f protocol.Feature) (bool, error) {
	version, err := inc.clusterVersion(ctx, uint32(f))
	return f.In(version), err
}

// clusterVersion reads the stored policy if that may have the wanted version before gossip does, so that a cluster
// that has just been founded or upgraded does not pass for an older one.
func (inc *incarnation) clusterVersion(ctx context.Context, wanted uint32) (_ uint32, err error) {
	if inc.members.ClusterVersion() < wanted && len(enrol.Behind(inc.members, wanted, 0)) == 0 {
		stored, failure := policy.Read(ctx, inc.db, inc.members)
		inc.members.SetPolicy(stored)
		err = failure
	}
	return inc.members.ClusterVersion(), err
}

// raiseClusterVersion finishes an upgrade once this node has seen all members have its version for a whole day. That goes by the
// monotonic clock and is not saved, so a wrong clock or a stop of the nodes can only keep the way back open for longer.
func (inc *incarnation) raiseClusterVersion(ctx context.Context) {
	version, since := inc.cfg.Protocol.Newest, time.Now()
	for inc.members.ClusterVersion() < version && pace.Sleep(ctx, time.Second) {
		if len(enrol.Behind(inc.members, version, 0)) > 0 {
			since = time.Now()
		} else if time.Since(since) >= cmp.Or(inc.cfg.Limits.WayBack, defaultWayBack) {
			switch raised, err := inc.admin.RaiseVersion(ctx); {
			case raised:
				inc.log.Info("the upgrade is finished", "cluster_version", version)
				inc.events.Note(eventlog.Node, "", fmt.Sprintf("the upgrade has finished by itself: the cluster has protocol version %d", version))
			case api.HasCode(err, api.Code_REFUSED):
				since = time.Now()
			case err != nil && ctx.Err() == nil:
				inc.log.Warn("cannot finish the upgrade", "error", err)
			}
		}
	}
}
