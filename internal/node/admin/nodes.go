package admin

import (
	"context"
	"runtime/debug"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

const (
	// How long a node has to describe itself, if gossip has heard from it lately and if not.
	liveNodeTimeout   = 2 * time.Second
	silentNodeTimeout = 300 * time.Millisecond
	nodesAtOnce       = 128
	// pollTime separates looks at a change that is under way.
	pollTime = 50 * time.Millisecond
)

// tryAgain is for a step that failed because a range was changing.
var tryAgain = retry.Policy{First: pollTime, Max: 2 * pollTime}

// CPUSeconds returns the CPU time that this process has used.
func CPUSeconds() float64 {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// Version returns this program's version.
var Version = sync.OnceValue(func() string {
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "(devel)"
})

// DiskSlow reports whether a node gives its leases away because of its disk.
func DiskSlow(m *wire.Member) bool {
	return m.Slow && slowPart(m.SlowCause) == "disk"
}

func (s *Service) nodeOf(m *wire.Member) *api.Node {
	policy := s.cfg.Members.Policy()
	return &api.Node{
		Id: wire.NodeOf(m.Store), Life: wire.LifeOf(m.Store), Address: m.Address, Zone: m.Zone,
		Draining: member.Draining(policy, m), Decommissioning: policy.OrderFor(wire.NodeOf(m.Store)).GetKind() == wire.Order_DECOMMISSION,
		Replicas: m.Replicas, Leases: m.Leases, Bytes: m.Bytes, RequestsPerS: m.RequestsPerS,
		DiskUsedBytes: m.DiskUsedBytes, DiskTotalBytes: m.DiskTotalBytes, DiskFull: m.DiskFull, DiskSlow: DiskSlow(m), ClockBad: m.ClockBad,
		DiskFault: m.DiskFault, Slow: m.Slow, SlowCause: m.SlowCause, OnProbation: m.OnProbation,
	}
}

// DescribeNode implements api.Admin.
func (s *Service) DescribeNode(context.Context, *api.DescribeNodeRequest) (*api.Node, error) {
	node := s.nodeOf(s.cfg.Measure())
	node.Live, node.CpuSeconds, node.Certificates = true, CPUSeconds(), publicCertificates(s.cfg.Certs.Expiries())
	node.GivingUp, node.Version = s.givingUp.Load(), Version()
	awaited, needed := s.cfg.Absent()
	node.AwaitedNodes, node.NeededNodes = nodesOf(awaited), nodesOf(needed)
	node.ClockUnconfirmed = !s.router.Node().Clock.Agreed()
	s.cfg.Describe(node)
	return node, nil
}

// ListNodes implements api.Admin.
func (s *Service) ListNodes(ctx context.Context, _ *api.ListNodesRequest) (*api.ListNodesResponse, error) {
	nodes := s.nodes(ctx)
	return &api.ListNodesResponse{Nodes: nodes}, ctx.Err()
}

func (s *Service) nodes(ctx context.Context) []*api.Node {
	members := s.cfg.Members.Members()
	nodes := make([]*api.Node, len(members))
	var g errgroup.Group
	g.SetLimit(nodesAtOnce)
	for i, m := range members {
		g.Go(func() error {
			if nodes[i] = s.ask(ctx, m.Store); nodes[i].GetId() != wire.NodeOf(m.Store) {
				nodes[i] = s.nodeOf(m)
			}
			return nil
		})
	}
	_ = g.Wait()
	return nodes
}

// member returns the node that an operator named, which may have joined only a moment ago.
func (s *Service) member(ctx context.Context, node uint32) (*wire.Member, error) {
	m := s.cfg.Members.Node(node)
	for began := time.Now(); m == nil && time.Since(began) < gossipTime && pace.Sleep(ctx, pollTime); {
		m = s.cfg.Members.Node(node)
	}
	switch {
	case m == nil:
		return nil, api.Errorf(api.Code_INVALID, "the cluster has no node %d: see 'waybill node list'", node)
	case s.cfg.Members.Removed(m.Store):
		return nil, errRemoved(node)
	}
	return m, nil
}

func errRemoved(node uint32) error {
	return api.Errorf(api.Code_REFUSED, "node %d was decommissioned, and is no member any more", node)
}

// active reports whether a store is live and takes leases.
func (s *Service) active(store wire.StoreID) bool {
	return s.cfg.Members.Active(store)
}

// answers reports whether a store is live. Gossip may not know yet that it is back.
func (s *Service) answers(ctx context.Context, store wire.StoreID) bool {
	return s.cfg.Members.Live(store) || s.ask(ctx, store) != nil
}

// ask returns a node's description of itself, or nil if it gives none in time.
func (s *Service) ask(ctx context.Context, store wire.StoreID) *api.Node {
	if store == s.cfg.Members.Self() {
		node, _ := s.DescribeNode(ctx, nil)
		return node
	}
	timeout := silentNodeTimeout
	if s.cfg.Members.Live(store) {
		timeout = liveNodeTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	// A connection that is backing off after the node's restart fails at once, so ask until the end.
	for {
		if conn, err := s.router.Conn(ctx, store); err == nil {
			if node, err := api.NewAdminClient(conn).DescribeNode(ctx, &api.DescribeNodeRequest{}); err == nil {
				return node
			}
		}
		if !pace.Sleep(ctx, pollTime) {
			return nil
		}
	}
}
