// Package admin serves the operator's view of the cluster, and changes leases, range bounds and the
// policy on request. It keeps no state: each answer comes from the nodes and leaseholders that it
// concerns, so any node gives the same one.
package admin

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
)

// Config is what the service needs from its node.
type Config struct {
	DB *kv.DB
	// Defaults are the settings that apply where the policy has none.
	Defaults policy.Values
	Members  *member.Table
	Voters   VoterRule
	// Measure returns this node's own record with its present load.
	Measure func() *wire.Member
	// Certs is nil without TLS.
	Certs *auth.Certs
	// Places returns where new ranges should go.
	Places func() splitmerge.Places
	// Placement returns the stores as placement sees them.
	Placement func() *balance.Cluster
	// Held returns the ranges that this node serves.
	Held   func() []*wire.Descriptor
	Census *Census
	// Absent returns the stores that this node's replicas wait for, and those that they need for a majority.
	Absent func() (awaited, needed []wire.StoreID)
	// Vouched reports whether this node has a replica of a range, and that is vouched for.
	Vouched func(rangeID uint64) bool
	// Describe adds to this node's description what it knows of its peers and its restart.
	Describe func(*api.Node)
	// Unfinished returns the cluster's jobs that are running or held.
	Unfinished func(context.Context) ([]*api.Job, error)
	// Mismatches returns a sentence for each range whose replicas are known to differ.
	Mismatches func(context.Context) ([]string, error)
	// Backups returns how the backup at each URL is doing.
	Backups func(context.Context) ([]*backup.Health, error)
	// Purges returns a sentence for each schedule of purges that fails or is suspended.
	Purges func(context.Context) ([]string, error)
	// Standby returns how far the cluster has followed another's backup, or nil if it is no standby.
	Standby func(context.Context) (*api.StandbyStatus, error)
}

// Service serves api.Admin.
type Service struct {
	api.UnimplementedAdminServer
	// SpreadRevocations, which is set before any call, returns once all live nodes have saved them.
	SpreadRevocations func(context.Context) error

	cfg      Config
	router   *route.Router
	caughtUp atomic.Bool
	givingUp atomic.Bool
	// visits are for callers' calls that ask many ranges.
	visits  pace.Places
	headway headway
}

// New returns a node's service.
func New(cfg Config) *Service {
	return &Service{cfg: cfg, router: cfg.DB.Router(), visits: pace.NewPlaces(visitsAtOnce, visitTime)}
}

// userKey checks and tags a key that an operator named.
func userKey(key []byte) ([]byte, error) {
	if len(key) == 0 || len(key) > api.MaxKeyBytes {
		return nil, api.Errorf(api.Code_INVALID, "a key must have 1 to %d bytes, and this one has %d", api.MaxKeyBytes, len(key))
	}
	return keys.User(key), nil
}

// voters returns the stores whose replicas count, leaving out those on their way in.
func voters(d *wire.Descriptor) []wire.StoreID {
	var stores []wire.StoreID
	for _, r := range d.Replicas {
		if r.Role == wire.Replica_VOTER || r.Role == wire.Replica_OUTGOING {
			stores = append(stores, r.Store)
		}
	}
	return stores
}

// LiveVoters counts a range's voters that are live, and all of them.
func LiveVoters(d *wire.Descriptor, live map[wire.StoreID]bool) (working, all int) {
	for _, store := range voters(d) {
		all++
		if live[store] {
			working++
		}
	}
	return working, all
}

// HasAbsentVoter reports whether a store that is not live has a vote in a range, in either half of a change of voters.
// That raises the majority which the others must make, even if they are as many as the range should have.
func HasAbsentVoter(d *wire.Descriptor, live map[wire.StoreID]bool) bool {
	return slices.ContainsFunc(d.Replicas, func(r *wire.Replica) bool { return r.Role != wire.Replica_LEARNER && !live[r.Store] })
}
