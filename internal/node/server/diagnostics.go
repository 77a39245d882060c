package server

import (
	"bytes"
	"context"
	"fmt"
	"runtime/pprof"
	"sync"

	"github.com/prometheus/common/expfmt"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/eventlog"
)

// diagnostics serves api.Diagnostics. A node reports on itself even while it runs no store.
type diagnostics struct {
	api.UnimplementedDiagnosticsServer
	n *Node
}

func (d diagnostics) running() (*incarnation, error) {
	s := d.n.standing.Load()
	if s.incarnation == nil {
		return nil, s.WhyNotServing()
	}
	return s.incarnation, nil
}

func (d diagnostics) ListEvents(req *api.ListEventsRequest, stream grpc.ServerStreamingServer[api.ClusterEvent]) error {
	inc, err := d.running()
	if err != nil {
		return err
	}
	for e, err := range eventlog.Read(stream.Context(), inc.db, req.Since) {
		if err == nil {
			err = stream.Send(e.ClusterEvent)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d diagnostics) Top(ctx context.Context, req *api.TopRequest) (*api.TopResponse, error) {
	inc, err := d.running()
	if err != nil {
		return nil, err
	}
	return inc.monitor.ClusterTop(ctx, int(req.Limit))
}

func (d diagnostics) ReportNode(context.Context, *api.ReportNodeRequest) (*api.ReportNodeResponse, error) {
	var metrics, goroutines, replicas bytes.Buffer
	families, err := d.n.metrics().Gather()
	if err != nil {
		fmt.Fprintln(&metrics, "#", err)
	}
	// A buffer takes all that is written.
	for _, family := range families {
		_, _ = expfmt.MetricFamilyToText(&metrics, family)
	}
	_ = pprof.Lookup("goroutine").WriteTo(&goroutines, 1) // This form shows no arguments.
	if inc, err := d.running(); err != nil {
		fmt.Fprintln(&replicas, err)
	} else {
		for _, r := range inc.store.Ranges() {
			route := r.Route.CloneVT()
			route.Range.Start, route.Range.End = keys.Veiled(route.Range.Start), keys.Veiled(route.Range.End)
			fmt.Fprintf(&replicas, "held=%v current=%v %v\n", r.Held, r.Current, route)
		}
	}
	return &api.ReportNodeResponse{Files: map[string][]byte{
		"metrics.txt": metrics.Bytes(), "goroutines.txt": goroutines.Bytes(), "replicas.txt": replicas.Bytes(), "log.txt": d.n.lastLines.text(),
	}}, nil
}

const keptLogBytes = 256 << 10

// lastLines keeps the end of a node's log, for a bug report.
type lastLines struct {
	mu           sync.Mutex
	older, newer []byte
}

// Write takes whole lines.
func (l *lastLines) Write(lines []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.newer) > keptLogBytes {
		l.older, l.newer = l.newer, nil
	}
	l.newer = append(l.newer, lines...)
	return len(lines), nil
}

func (l *lastLines) text() []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return append(bytes.Clone(l.older), l.newer...)
}
