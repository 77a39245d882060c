package waybill

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/retry"
)

// Node is one member of a cluster.
type Node struct {
	ID      int    `json:"id"`
	Address string `json:"address"`
	// Live says that the node answered just now. If not, its counts are the last that it reported.
	Live bool `json:"live"`
	// Replicas and Leases include the cluster's own ranges.
	Replicas int    `json:"replicas"`
	Leases   int    `json:"leases"`
	Zone     string `json:"zone"`
	// Life is how often the node has started again from an empty disk.
	Life int `json:"life"`
	// A node that is Decommissioning is Draining too.
	Draining        bool `json:"draining"`
	Decommissioning bool `json:"decommissioning"`
	// Bytes is what its replicas take on disk. It and RequestsPerS are estimates.
	Bytes          uint64 `json:"bytes"`
	RequestsPerS   int    `json:"requests_per_s"`
	DiskUsedBytes  uint64 `json:"disk_used_bytes"`
	DiskTotalBytes uint64 `json:"disk_total_bytes"`
	// DiskFull says that it refuses writes, and ClockBad that its clock is too far from the others' to serve.
	DiskFull bool `json:"disk_full"`
	ClockBad bool `json:"clock_bad"`
	// Slow says that it is much slower than the others, or lately was, or keeps failing, so that it gives its leases away.
	// SlowCause is then "cpu", "writes", "reads", "link", "relapses", "stalls" or "silences", or "warming" just after its start, unless its disk has a fault.
	Slow      bool   `json:"slow"`
	SlowCause string `json:"slow_cause"`
	// DiskSlow says that it is slow because of its disk.
	DiskSlow bool `json:"disk_slow"`
	// CPUSeconds is the CPU time of the node's process since it started, or zero unless it is live.
	CPUSeconds float64 `json:"cpu_seconds"`
	// Version is that of its program. It is empty if the node is not live, or too old to say.
	Version string `json:"version"`
}

// Nodes lists the cluster's members in order of ID, asking each one.
func (db *DB) Nodes(ctx context.Context) (nodes []Node, err error) {
	err = db.administer(ctx, func(admin api.AdminClient) error {
		resp, err := admin.ListNodes(ctx, &api.ListNodesRequest{})
		nodes = publicNodes(resp.GetNodes())
		return err
	})
	return nodes, err
}

func publicNodes(list []*api.Node) (nodes []Node) {
	for _, n := range list {
		nodes = append(nodes, Node{
			ID: int(n.Id), Address: n.Address, Live: n.Live, Replicas: int(n.Replicas), Leases: int(n.Leases),
			Zone: n.Zone, Life: int(n.Life), Draining: n.Draining, Decommissioning: n.Decommissioning,
			Bytes: n.Bytes, RequestsPerS: int(n.RequestsPerS),
			DiskUsedBytes: n.DiskUsedBytes, DiskTotalBytes: n.DiskTotalBytes, CPUSeconds: n.CpuSeconds,
			DiskFull: n.DiskFull, DiskSlow: n.DiskSlow, ClockBad: n.ClockBad,
			Slow: n.Slow || n.DiskSlow, SlowCause: n.SlowCause, Version: n.Version,
		})
	}
	return nodes
}

func checkNode(node int) error {
	if node < 1 || node != int(uint32(node)) {
		return api.Errorf(api.Code_INVALID, "%d is not a node's number", node)
	}
	return nil
}

// Drain returns once a node holds no lease. It keeps its replicas, and takes no leases or new replicas
// until [DB.Undrain], even after a restart. Drain is refused, naming the ranges, if a lease has nowhere
// to go. If ctx ends first the error is [ErrOutcomeUnknown], and the node goes on draining.
func (db *DB) Drain(ctx context.Context, node int) error {
	return db.order(ctx, []int{node}, api.OrderNodeRequest_DRAIN, nil)
}

// Undrain ends a drain, or a decommission that has not finished.
func (db *DB) Undrain(ctx context.Context, node int) error {
	return db.order(ctx, []int{node}, api.OrderNodeRequest_UNDRAIN, nil)
}

// Decommission moves every replica off a node, live or dead, and then removes it from the cluster for
// good. Its process exits. The call is refused, naming the ranges, if a replica has nowhere to go. If
// ctx ends first the error is [ErrOutcomeUnknown]: the replicas go on moving, and another call finishes.
//
// progress, unless nil, is told now and then what is still to do.
func (db *DB) Decommission(ctx context.Context, node int, progress func(remaining string)) error {
	return db.DecommissionAll(ctx, []int{node}, func(_ int, remaining string) {
		if progress != nil {
			progress(remaining)
		}
	})
}

// DecommissionAll is [DB.Decommission] for several nodes at once, so that no replica moves from one of them to
// another. If it is refused, none of them has the order.
func (db *DB) DecommissionAll(ctx context.Context, nodes []int, progress func(node int, remaining string)) error {
	return db.order(ctx, nodes, api.OrderNodeRequest_DECOMMISSION, progress)
}

// Abandon lets the ranges go on that wait for an absent node after a restart, as [DB.Status] names it.
// The caller thereby says that no other node has been started from an old copy of its disk: if one has,
// the writes that only the absent node still holds are lost. Should that node return, it sets its data
// aside and fills up afresh. The call is refused if the node is running, if no range waits for it, or if
// a range has no majority without it.
func (db *DB) Abandon(ctx context.Context, node int) error {
	if err := checkNode(node); err != nil {
		return err
	}
	return db.administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.AbandonNode(ctx, &api.AbandonNodeRequest{Node: uint32(node)})
		return err
	})
}

func (db *DB) order(ctx context.Context, nodes []int, order api.OrderNodeRequest_Order, progress func(int, string)) error {
	if len(nodes) == 0 {
		return api.Errorf(api.Code_INVALID, "no node is named")
	}
	var numbers []uint32
	for _, node := range nodes {
		if err := checkNode(node); err != nil {
			return err
		}
		numbers = append(numbers, uint32(node))
	}
	if err := db.amend(ctx, func(ctx context.Context, admin api.AdminClient, next uint64) error {
		_, err := admin.OrderNode(ctx, &api.OrderNodeRequest{Node: numbers[0], MoreNodes: numbers[1:], Order: order, NextRevision: next})
		return err
	}); err != nil {
		return err
	}
	for _, node := range numbers {
		if err := db.awaitOrder(ctx, &api.OrderNodeRequest{Node: node, Order: order}, progress); err != nil {
			return err
		}
	}
	return nil
}

func (db *DB) awaitOrder(ctx context.Context, req *api.OrderNodeRequest, progress func(int, string)) error {
	remaining := "the cluster has not said how far it is"
	for range (retry.Policy{First: 25 * time.Millisecond, Max: 2 * time.Second}).Attempts(ctx) {
		err := db.command(ctx, func(ctx context.Context, admin api.AdminClient) error {
			resp, err := admin.CheckOrder(ctx, req)
			if err == nil {
				remaining = resp.Remaining
			}
			return noNews(err)
		})
		if remaining == "" || err != nil && ctx.Err() == nil {
			return err
		}
		if progress != nil {
			progress(int(req.Node), remaining)
		}
	}
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "node %d has its order, but is not done: %s", req.Node, remaining)
}
