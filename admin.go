package waybill

import (
	"context"
	"math"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/control"
)

// Status describes a cluster's health. Its counts include the cluster's own ranges.
type Status struct {
	Cluster string `json:"cluster"`
	Healthy bool   `json:"healthy"`
	// NodeMayStop says that any one node may be taken away. That is so in a healthy cluster, and beside problems
	// that have no bearing on it, such as failing backups.
	NodeMayStop bool `json:"node_may_stop"`
	// Problems says what is wrong, and Notes what else is worth knowing, a sentence each.
	Problems              []string `json:"problems"`
	Notes                 []string `json:"notes"`
	Nodes                 []Node   `json:"nodes"`
	Ranges                int      `json:"ranges"`
	UnavailableRanges     int      `json:"unavailable_ranges"`
	UnderReplicatedRanges int      `json:"under_replicated_ranges"`
}

// AssumeNew tells [Init] that none of the nodes has ever had a cluster, so that it need not wait for them.
// It is off because there may be two clusters afterwards if that is wrong. Use it when a listed node is not built yet.
// It saves only that wait, which was not measured. See journal/decisions/cluster-identity.md.
func AssumeNew() Option { return func(o *options) { o.assumeNew = true } }

// Init founds a cluster on the first endpoint that answers, and returns the cluster's ID. It waits
// for one to listen, for every node of its join list, and then until the ranges are replicated. It is
// refused if any of those or of the endpoints has a cluster, or is still counted as a member by one.
// If a node was reached but none answered, it fails with [ErrOutcomeUnknown].
func Init(ctx context.Context, endpoints []string, opts ...Option) (cluster string, err error) {
	if len(endpoints) == 0 {
		return "", api.Errorf(api.Code_INVALID, "no endpoint was given; name the node to initialise as HOST:PORT")
	}
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	if o.rpc.Cluster != "" {
		return "", api.Errorf(api.Code_REFUSED, "cluster %s is expected, and a new one would have another ID", o.rpc.Cluster)
	}
	return control.Init(ctx, endpoints, o.rpc, o.assumeNew)
}

// Status asks every node and every range. An unhealthy cluster is not an error.
func (db *DB) Status(ctx context.Context) (Status, error) {
	var s *api.StatusResponse
	err := db.control.Administer(ctx, func(admin api.AdminClient) (err error) {
		s, err = admin.Status(ctx, &api.StatusRequest{})
		return err
	})
	if err != nil {
		return Status{}, err
	}
	return Status{
		Cluster: s.Cluster, Healthy: len(s.Problems) == 0, NodeMayStop: s.NodeMayStop || len(s.Problems) == 0, Nodes: publicNodes(s.Nodes),
		Problems: append([]string{}, s.Problems...), Notes: append([]string{}, s.Notes...), Ranges: int(s.Ranges),
		UnavailableRanges: int(s.UnavailableRanges), UnderReplicatedRanges: int(s.UnderReplicatedRanges),
	}, nil
}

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
	err = db.control.Administer(ctx, func(admin api.AdminClient) error {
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

// Drain returns once a node holds no lease. It keeps its replicas, and takes no leases or new replicas
// until [DB.Undrain], even after a restart. Drain is refused, naming the ranges, if a lease has nowhere
// to go. If ctx ends first the error is [ErrOutcomeUnknown], and the node goes on draining.
func (db *DB) Drain(ctx context.Context, node int) error {
	return db.control.OrderNodes(ctx, []int{node}, api.OrderNodeRequest_DRAIN, nil)
}

// Undrain ends a drain, or a decommission that has not finished.
func (db *DB) Undrain(ctx context.Context, node int) error {
	return db.control.OrderNodes(ctx, []int{node}, api.OrderNodeRequest_UNDRAIN, nil)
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
	return db.control.OrderNodes(ctx, nodes, api.OrderNodeRequest_DECOMMISSION, progress)
}

// Abandon lets the ranges go on that wait for an absent node after a restart, as [DB.Status] names it.
// The caller thereby says that no other node has been started from an old copy of its disk: if one has,
// the writes that only the absent node still holds are lost. Should that node return, it sets its data
// aside and fills up afresh. The call is refused if the node is running, if no range waits for it, or if
// a range has no majority without it.
func (db *DB) Abandon(ctx context.Context, node int) error {
	if err := control.CheckNode(node); err != nil {
		return err
	}
	return db.control.Administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.AbandonNode(ctx, &api.AbandonNodeRequest{Node: uint32(node)})
		return err
	})
}

// FinishUpgrade turns on the protocol version that the nodes have been upgraded to, and returns it. The cluster would do that by itself
// a day after the last node's upgrade. From then on no earlier release can be put back. It is refused while a node, running or not, has
// an earlier release. A cluster that has the version already is left as it is.
func (db *DB) FinishUpgrade(ctx context.Context) (version int, err error) {
	err = db.control.Command(ctx, func(ctx context.Context, admin api.AdminClient) error {
		resp, err := admin.FinishUpgrade(ctx, &api.FinishUpgradeRequest{})
		version = int(resp.GetVersion())
		return err
	})
	if err == nil && version < protocol.Newest { // A node of an earlier release finds its own upgrade finished.
		return 0, api.Errorf(api.Code_REFUSED, "the cluster has protocol version %d, and the node that answered has no later one: "+
			"start every node with this release first", version)
	}
	return version, err
}

// Recovery says what [DB.Recover] keeps, and what it gives up. It lists no range if none needs a recovery.
type Recovery = api.Recovery

// OddRows says what a recovery does with the rows of a survivor that a comparison has found to differ from a majority's.
type OddRows = api.RecoverRequest_OddRows

// The choices for odd rows. Dropped ones come from another survivor, or else must be restored.
const (
	RefuseOddRows = api.RecoverRequest_REFUSE
	DropOddRows   = api.RecoverRequest_DROP
	KeepOddRows   = api.RecoverRequest_KEEP
)

// RecoverOptions are for [DB.Recover].
type RecoverOptions struct {
	// KeepPartial gives the lost nodes up, and keeps every write that has survived, though transactions may show in part.
	// Without it nothing is changed.
	KeepPartial bool
	// AllowRepeats goes on though repeats under callers' own IDs could apply twice.
	AllowRepeats bool
	OddRows      OddRows
}

// Recover brings back the ranges that cannot serve without some nodes whose data is gone for good, while all others go on serving.
// A write that only those nodes had is lost, even if it was acknowledged. All other nodes must be running, and be most of the members.
//
// It takes 20 s or more. After [ErrOutcomeUnknown], call it again. A call after its end changes nothing, and gives the same report.
func (db *DB) Recover(ctx context.Context, lost []int, o RecoverOptions) (recovery *Recovery, _ error) {
	req := &api.RecoverRequest{AllowRepeats: o.AllowRepeats, OddRows: o.OddRows}
	for _, node := range lost {
		req.Lost = append(req.Lost, uint32(min(max(node, 0), math.MaxInt32)))
	}
	return db.control.Recover(ctx, req, o.KeepPartial)
}
