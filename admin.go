package waybill

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/pace"
	"github.com/tallowmere/waybill/internal/rpc"
	"github.com/tallowmere/waybill/internal/span"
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
	// CPUSeconds is the CPU time of the node's process since it started, or zero unless it is live.
	CPUSeconds float64 `json:"cpu_seconds"`
}

// Range is a part of the key space, and where it is kept.
type Range struct {
	ID   uint64
	Span Span
	// Leaseholder is the node that serves the range, or zero if none does.
	Leaseholder int
	Replicas    []int
	// Problem says why there is no leaseholder.
	Problem string
}

// Status describes a cluster's health. Its counts include the cluster's own ranges.
type Status struct {
	Cluster string `json:"cluster"`
	Healthy bool   `json:"healthy"`
	// Problems says what is wrong, and Notes what else is worth knowing, a sentence each.
	Problems              []string `json:"problems"`
	Notes                 []string `json:"notes"`
	Nodes                 []Node   `json:"nodes"`
	Ranges                int      `json:"ranges"`
	UnavailableRanges     int      `json:"unavailable_ranges"`
	UnderReplicatedRanges int      `json:"under_replicated_ranges"`
}

// Init founds a cluster on the first endpoint that answers, and returns the cluster's ID. It waits
// for one to listen, for a second node of its join list, and then until the ranges are replicated.
// It is refused if that node, or any node of its join list that answers, already has a cluster.
func Init(ctx context.Context, endpoints []string, opts ...Option) (cluster string, err error) {
	if len(endpoints) == 0 {
		return "", api.Errorf(api.Code_INVALID, "no endpoint was given; name the node to initialise as HOST:PORT")
	}
	var o options
	for _, opt := range opts {
		opt(&o)
	}
	next := 0
	err = whileUnavailable(ctx, func() error {
		conn, err := rpc.Dial(endpoints[next%len(endpoints)], o.rpc)
		if next++; err != nil {
			return err
		}
		defer conn.Close()
		resp, err := api.NewSetupClient(conn).Init(ctx, &api.InitRequest{})
		cluster = resp.GetCluster()
		return err
	})
	return cluster, err
}

// whileUnavailable repeats a call until it gets an answer or ctx ends.
func whileUnavailable(ctx context.Context, call func() error) error {
	var last error
	for {
		err := call()
		if !api.HasCode(err, api.Code_UNAVAILABLE) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err // It says more than that time ran out.
		}
		if !pace.Sleep(ctx, 50*time.Millisecond) {
			return last
		}
	}
}

// administer makes a call that is safe to repeat, on whichever node answers.
func (db *DB) administer(ctx context.Context, call func(api.AdminClient) error) error {
	return whileUnavailable(ctx, func() error {
		conn, err := db.router.AnyConn(ctx)
		if err != nil {
			return err
		}
		return call(api.NewAdminClient(conn))
	})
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
			DiskFull: n.DiskFull, ClockBad: n.ClockBad,
		})
	}
	return nodes
}

// Status asks every node and every range. An unhealthy cluster is not an error.
func (db *DB) Status(ctx context.Context) (Status, error) {
	var s *api.StatusResponse
	err := db.administer(ctx, func(admin api.AdminClient) (err error) {
		s, err = admin.Status(ctx, &api.StatusRequest{})
		return err
	})
	if err != nil {
		return Status{}, err
	}
	return Status{
		Cluster: s.Cluster, Healthy: len(s.Problems) == 0, Nodes: publicNodes(s.Nodes),
		Problems: append([]string{}, s.Problems...), Notes: append([]string{}, s.Notes...), Ranges: int(s.Ranges),
		UnavailableRanges: int(s.UnavailableRanges), UnderReplicatedRanges: int(s.UnderReplicatedRanges),
	}, nil
}

// Ranges yields the ranges that overlap a span, in key order, each as its leaseholder describes it.
func (db *DB) Ranges(ctx context.Context, s Span) iter.Seq2[Range, error] {
	return db.listRanges(ctx, s, false)
}

// UnavailableRanges yields those of [DB.Ranges] that no node serves within a few seconds.
func (db *DB) UnavailableRanges(ctx context.Context, s Span) iter.Seq2[Range, error] {
	return db.listRanges(ctx, s, true)
}

func (db *DB) listRanges(ctx context.Context, s Span, onlyUnavailable bool) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		req := &api.ListRangesRequest{From: s.From, To: s.To, OnlyUnavailable: onlyUnavailable}
		err := db.administer(ctx, func(admin api.AdminClient) error {
			stream, err := admin.ListRanges(ctx, req)
			if err != nil {
				return err
			}
			for {
				r, err := stream.Recv()
				if err != nil || !yield(publicRange(r), nil) || len(r.To) == 0 {
					return err
				}
				req.From = r.To // Another node can go on from here.
			}
		})
		if err != nil && !errors.Is(err, io.EOF) {
			yield(Range{}, err)
		}
	}
}

func publicRange(r *api.Range) Range {
	out := Range{ID: r.Id, Span: Between(r.From, r.To), Leaseholder: int(r.Leaseholder), Problem: r.Problem}
	for _, node := range r.Replicas {
		out.Replicas = append(out.Replicas, int(node))
	}
	return out
}

// Split starts a range at each key, and returns once all serve. Only [DB.Merge] removes such a bound.
// After a failure some of the splits may stand, and the call can be repeated.
func (db *DB) Split(ctx context.Context, keys ...[]byte) error {
	return db.administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.SplitRanges(ctx, &api.SplitRangesRequest{Keys: keys})
		return err
	})
}

// Merge joins the range that holds key with the next one or, if it is the last, with the one before.
// It returns once the joined range serves. It is refused while a replica of either range is away, or
// an import into either is undecided.
func (db *DB) Merge(ctx context.Context, key []byte) error {
	// Naming the bound makes the call safe to repeat.
	req := &api.MergeRangesRequest{}
	for r, err := range db.Ranges(ctx, Between(key, span.Next(key))) {
		if err != nil {
			return err
		}
		if req.Bound = r.Span.To; len(req.Bound) == 0 {
			req.Bound = r.Span.From
		}
	}
	if len(req.Bound) == 0 {
		return api.Errorf(api.Code_REFUSED, "one range holds all keys, so there is nothing to merge")
	}
	return db.administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.MergeRanges(ctx, req)
		return err
	})
}

// TransferLease returns once the node serves the range that holds key. If the node has no replica of
// that range, one is moved there first.
func (db *DB) TransferLease(ctx context.Context, key []byte, node int) error {
	if err := checkNode(node); err != nil {
		return err
	}
	return db.transferLease(ctx, key, node)
}

// MoveLease returns once the range that holds key is served by another of its replicas. It fails with
// [ErrRefused] if none can take over.
func (db *DB) MoveLease(ctx context.Context, key []byte) error { return db.transferLease(ctx, key, 0) }

func (db *DB) transferLease(ctx context.Context, key []byte, node int) error {
	return db.administer(ctx, func(admin api.AdminClient) error {
		_, err := admin.TransferLease(ctx, &api.TransferLeaseRequest{Key: key, Node: uint32(node)})
		return err
	})
}

func checkNode(node int) error {
	if node < 1 || node != int(uint32(node)) {
		return api.Errorf(api.Code_INVALID, "%d is not a node's number", node)
	}
	return nil
}
