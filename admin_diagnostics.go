package waybill

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/client/apijson"
)

// ClusterEvent is an operator's order, a job's start or end, a refusal of access, or a node's fault.
type ClusterEvent struct {
	Timestamp Timestamp `json:"timestamp"`
	// Kind is "order", "job", "refusal" or "node".
	Kind string `json:"kind"`
	// Author is the name in the caller's certificate, if there was one.
	Author  string `json:"author"`
	Message string `json:"message"`
	// Node recorded it.
	Node int `json:"node"`
}

// Events returns the events after a time, oldest first. The cluster keeps them for 90 days.
func (db *DB) Events(ctx context.Context, since Timestamp) (events []ClusterEvent, err error) {
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) error {
		events = nil
		stream, err := api.NewDiagnosticsClient(conn).ListEvents(ctx, &api.ListEventsRequest{Since: uint64(since)})
		for err == nil {
			var e *api.ClusterEvent
			e, err = stream.Recv()
			if err == nil {
				events = append(events, ClusterEvent{Timestamp(e.Timestamp), e.Kind, e.Author, e.Message, int(e.Node)})
			}
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return events, err
}

// Top is what has kept the cluster busy in the last 10 s, by estimate. Each list starts with its busiest.
type Top struct {
	Keys      []BusyKey
	Contended []ContendedKey
	Callers   []BusyCaller
	Ranges    []BusyRange
	// Silent lists the nodes that did not answer.
	Silent []int
}

// BusyKey is a key that is much asked for. A scan counts for the key at which it starts.
type BusyKey struct {
	Key                   []byte
	ReadsPerS, WritesPerS float64
	// Caller makes most of those requests.
	Caller string
}

// ContendedKey is one that transactions wait for, or have conflicts on.
type ContendedKey struct {
	Key []byte
	// Waiting is how many wait at a time, on average.
	Waiting, ConflictsPerS float64
}

// BusyCaller is the name in a certificate or, without TLS, a host.
type BusyCaller struct {
	Name         string
	RequestsPerS float64
	// Waiting is how many of its calls wait at nodes for its rate or share, on average. See [DB.SetCaller].
	Waiting float64
}

// BusyRange is a range, and the node that serves it.
type BusyRange struct {
	ID           uint64
	Span         Span
	Leaseholder  int
	RequestsPerS float64
}

// Top asks every node. Each list has up to limit entries, which may be 100 at most. Zero means 10.
func (db *DB) Top(ctx context.Context, limit int) (top Top, _ error) {
	var resp *api.TopResponse
	err := db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = api.NewDiagnosticsClient(conn).Top(ctx, &api.TopRequest{Limit: uint32(min(uint(limit), 1<<30))})
		return err
	})
	for _, k := range resp.GetKeys() {
		top.Keys = append(top.Keys, BusyKey{k.Key, k.ReadsPerS, k.WritesPerS, k.Caller})
	}
	for _, k := range resp.GetContended() {
		top.Contended = append(top.Contended, ContendedKey{k.Key, k.Waiting, k.ConflictsPerS})
	}
	for _, c := range resp.GetCallers() {
		top.Callers = append(top.Callers, BusyCaller{c.Name, c.RequestsPerS, c.Waiting})
	}
	for _, r := range resp.GetRanges() {
		top.Ranges = append(top.Ranges, BusyRange{r.Id, Between(r.From, r.To), int(r.Leaseholder), r.RequestsPerS})
	}
	for _, node := range resp.GetSilent() {
		top.Silent = append(top.Silent, int(node))
	}
	return top, err
}

// MarshalJSON gives keys as text, as "waybill top --json" does.
func (t Top) MarshalJSON() ([]byte, error) {
	keys, contended, callers, ranges := []apijson.Object{}, []apijson.Object{}, []apijson.Object{}, []apijson.Object{}
	round := func(x float64) float64 { return math.Round(100*x) / 100 }
	for _, k := range t.Keys {
		keys = append(keys, apijson.Object{}.Bytes("key", k.Key).With("reads_per_s", round(k.ReadsPerS)).With("writes_per_s", round(k.WritesPerS)).With("caller", k.Caller))
	}
	for _, k := range t.Contended {
		contended = append(contended, apijson.Object{}.Bytes("key", k.Key).With("waiting", round(k.Waiting)).With("conflicts_per_s", round(k.ConflictsPerS)))
	}
	for _, c := range t.Callers {
		callers = append(callers, apijson.Object{}.With("name", c.Name).With("requests_per_s", round(c.RequestsPerS)).With("waiting", round(c.Waiting)))
	}
	for _, r := range t.Ranges {
		bounds := apijson.Object{}.With("id", r.ID).Bytes("from", r.Span.From).Bytes("to", r.Span.To)
		ranges = append(ranges, bounds.With("leaseholder", r.Leaseholder).With("requests_per_s", round(r.RequestsPerS)))
	}
	lists := apijson.Object{}.With("keys", keys).With("contended", contended).With("callers", callers).With("ranges", ranges)
	return json.Marshal(lists.With("silent", append([]int{}, t.Silent...)))
}

// DebugBundle writes a ZIP archive for a bug report: what the cluster says of itself, and each node's metrics, replicas, goroutines and
// recent log. It holds keys, but no users' values and no secrets. What cannot be had within 15 s is left out, and named in missing, as in
// the archive. It needs the role admin.
func (db *DB) DebugBundle(ctx context.Context, w io.Writer) (missing []string, _ error) {
	const bundledEvents = 7 * 24 * time.Hour
	since := At(Timestamp(db.router.Time()).Time().Add(-bundledEvents))
	return db.control.Bundle(ctx, w, map[string]func(context.Context) (any, error){
		"status.json":   func(ctx context.Context) (any, error) { return db.Status(ctx) },
		"nodes.json":    func(ctx context.Context) (any, error) { return db.Nodes(ctx) },
		"settings.json": func(ctx context.Context) (any, error) { return db.Settings(ctx) },
		"jobs.json":     func(ctx context.Context) (any, error) { return db.Jobs(ctx) },
		"events.json":   func(ctx context.Context) (any, error) { return db.Events(ctx, since) },
		"top.json":      func(ctx context.Context) (any, error) { return db.Top(ctx, 100) },
	})
}
