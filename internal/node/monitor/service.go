package monitor

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

const (
	// Period is the step of the traffic history.
	Period = 2 * time.Second
	// keptPeriods make ten minutes.
	keptPeriods = 300
	// leastLoad is where a former leaseholder's fading average stops being reported.
	leastLoad = 0.01
)

// Config is what the service needs from its node.
type Config struct {
	Meter   *Meter
	Router  *route.Router
	Members *member.Table
	Ranges  func() []store.RangeInfo
	// Usage returns the requests a second that a replica has served lately, with or without the lease now, and its size.
	Usage func(store.RangeInfo) (load float64, bytes uint64)
	// Disk, if set, returns how long the latest timed write to the log took, or has taken so far.
	Disk func() time.Duration
	// Logger, if set, gets the slow requests.
	Logger *slog.Logger
}

// Service serves wire.Monitor.
type Service struct {
	wire.UnimplementedMonitorServer
	cfg Config

	// read is the meter at the end of the last period. Only Run touches it.
	read [kinds]reading

	mu      sync.Mutex
	periods []*wire.TrafficPeriod // newest first

	hour hour
}

type reading struct{ served, refused Histogram }

// New returns a node's service.
func New(cfg Config) *Service { return &Service{cfg: cfg} }

// Run reads the meter at each period, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchStalls(ctx) })
	last := time.Now()
	pace.Every(ctx, Period, func() {
		now := time.Now()
		s.endPeriod(max(now.Sub(last), time.Millisecond))
		last = now
	})
}

func (s *Service) endPeriod(length time.Duration) {
	calls := s.cfg.Meter.busiest.endPeriod(length)
	s.cfg.Meter.slowest.endPeriod(s.cfg.Logger)
	var served [kinds]Histogram
	var refused Histogram
	for k := range kinds {
		t, last := &s.cfg.Meter.tallies[k], s.read[k]
		s.read[k] = reading{t.served.read(), t.refused.read()}
		failed := s.read[k].refused.since(last.refused)
		served[k], refused = s.read[k].served.since(last.served), refused.Plus(failed)
		s.cfg.Meter.adapt(k, float64(served[k].Count()+failed.Count())/length.Seconds())
	}
	period := &wire.TrafficPeriod{
		LengthMs: uint32(length.Milliseconds()), Reads: served[kindGet].Plus(served[kindScan]), Writes: served[kindCommit], Refused: refused,
	}
	var disk time.Duration
	if s.cfg.Disk != nil {
		disk = s.cfg.Disk()
	}
	s.hour.addPeriod(period, calls, disk)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.periods = slices.Insert(s.periods[:min(len(s.periods), keptPeriods-1)], 0, period)
}

// Traffic implements wire.Monitor.
func (s *Service) Traffic(context.Context, *wire.TrafficRequest) (*wire.TrafficResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &wire.TrafficResponse{Periods: slices.Clone(s.periods)}, nil
}

// Leases implements wire.Monitor.
func (s *Service) Leases(_ context.Context, req *wire.LeasesRequest) (*wire.LeasesResponse, error) {
	resp, within := &wire.LeasesResponse{FormerLoads: map[uint64]float32{}}, span.Span{Start: req.Start, End: req.End}
	for _, r := range s.cfg.Ranges() {
		d := r.Route.Range
		if !d.Span().Overlaps(within) {
			continue
		}
		load, bytes := s.cfg.Usage(r)
		if !r.Held {
			if load >= leastLoad {
				resp.FormerLoads[d.Id] = float32(load)
			}
			continue
		}
		out := &wire.RangeLoad{
			Id: d.Id, Start: d.Start, End: d.End, Generation: d.Generation,
			Holder: wire.NodeOf(s.cfg.Members.Self()), RequestsPerS: float32(load), Bytes: bytes,
		}
		for _, replica := range d.Replicas {
			out.Replicas = append(out.Replicas, wire.NodeOf(replica.Store))
		}
		slices.Sort(out.Replicas)
		resp.Ranges = append(resp.Ranges, out)
	}
	return resp, nil
}
