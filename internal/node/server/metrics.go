package server

import (
	"context"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/node/admin"
)

const (
	// tablesTimeout keeps a scrape short when the cluster's own tables are unavailable.
	tablesTimeout = 2 * time.Second
	// Failed jobs are counted over failedWindow, among the newest searchedJobs.
	failedWindow = time.Hour
	searchedJobs = 100
)

// metrics reads the node at each scrape, so that serving a request costs only the meter.
type metrics struct{ n *Node }

func (n *Node) metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(metrics{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Describe names nothing, since which metrics there are depends on whether a store is running.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	s := scrape(out)
	s.gauge("ready", "1 if the node should be sent clients.", oneIf(m.n.Ready() == nil))
	s.emit(prometheus.CounterValue, "cpu_seconds_total", "CPU time of the node's process.", admin.CPUSeconds())
	for name, hits := range probe.Counts() {
		s.emit(prometheus.CounterValue, "probe_hits_total", "How often each rare branch has run.", float64(hits), "probe", name)
	}
	for _, e := range m.n.cfg.Certs.Expiries() {
		s.gauge("certificate_expiry_timestamp_seconds", "When a certificate ends, in Unix time.", float64(e.End.Unix()), "holder", e.Holder)
	}
	s.connections(m.n.book)
	inc := m.n.current()
	if inc == nil {
		return
	}
	inc.meter.Collect(out)
	s.node(inc)
	s.reads(inc)
	s.ranges(inc)
	s.peers(inc)
	s.damage(inc)
	s.admission(inc.admission)
	s.callers(inc)
	ctx, cancel := context.WithTimeout(m.n.ctx, tablesTimeout)
	defer cancel()
	s.gauge("tables_readable", "1 if the backups and jobs could be read.", oneIf(s.backups(ctx, inc) == nil && s.jobs(ctx, inc) == nil && s.standby(ctx, inc) == nil))
}

type scrape chan<- prometheus.Metric

// emit takes labels as names and values by turns.
func (s scrape) emit(kind prometheus.ValueType, name, help string, value float64, labels ...string) {
	fixed := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		fixed[labels[i]] = labels[i+1]
	}
	// A backup's URL need not be UTF-8, as a label must.
	if metric, err := prometheus.NewConstMetric(prometheus.NewDesc("waybill_"+name, help, nil, fixed), kind, value); err == nil {
		s <- metric
	}
}

func (s scrape) gauge(name, help string, value float64, labels ...string) {
	s.emit(prometheus.GaugeValue, name, help, value, labels...)
}

func (s scrape) node(inc *incarnation) {
	own := inc.measure()
	s.gauge("node_info", "Names the node.", 1,
		"cluster_id", admin.ClusterName(inc.identity.Cluster), "node", strconv.Itoa(int(wire.NodeOf(own.Store))), "zone", own.Zone)
	s.gauge("replicas", "Replicas on this node.", float64(own.Replicas))
	s.gauge("leases", "Ranges that this node serves.", float64(own.Leases))
	s.gauge("requests_per_second", "Reads and commits that those ranges serve, averaged over a few seconds.", float64(own.RequestsPerS))
	s.gauge("data_bytes", "What this node's replicas take on disk, by estimate.", float64(own.Bytes))
	engine := inc.storage.engine.Metrics()
	s.gauge("write_buffer_bytes", "Memory in the engine's write buffers.", float64(engine.BufferBytes))
	s.gauge("shelf_bytes", "Disk space in old entries that are kept for absent nodes.", float64(inc.storage.raft.ShelvedBytes()))
	s.emit(prometheus.CounterValue, "log_syncs_total", "Syncs of the store's log.", float64(inc.storage.raft.Position()))
	sent, taken := inc.db.Router().Hedges()
	answered, declined := inc.store.Hedges()
	s.emit(prometheus.CounterValue, "hedges_sent_total", "Hedged reads that this node has sent for its callers.", float64(sent))
	s.emit(prometheus.CounterValue, "hedges_taken_total", "Those whose answers came first.", float64(taken))
	s.emit(prometheus.CounterValue, "hedges_answered_total", "Hedged reads that followers here have answered, for any client or node.", float64(answered))
	s.emit(prometheus.CounterValue, "hedges_declined_total", "Those that they have left to the leaseholder.", float64(declined))
	s.gauge("sorted_runs", "Runs of tables that a scan merges. Above about 15, compaction is behind and writes are slowed.", float64(engine.Runs))
	s.gauge("disk_used_bytes", "Used space on the store's file system, less what a compaction holds twice.", float64(own.DiskUsedBytes))
	s.gauge("disk_total_bytes", "Used and available space on it.", float64(own.DiskTotalBytes))
	s.gauge("disk_full", "1 if writes are refused for lack of space.", oneIf(own.DiskFull))
	s.gauge("slow", "1 if the node is much slower than most peers, or keeps failing, so that it gives its leases away.", oneIf(own.Slow))
	s.gauge("disk_slow", "1 if that is because of its disk.", oneIf(admin.DiskSlow(own)))
	s.gauge("clock_ok", "1 if the clock agrees with most peers'.", oneIf(!own.ClockBad))
	var furthest time.Duration
	for _, offset := range inc.liveness.Offsets() {
		furthest = max(furthest, offset.Abs())
	}
	s.gauge("clock_offset_seconds", "The distance to the furthest peer's clock, by estimate.", furthest.Seconds())
}

func (s scrape) admission(c *admission.Controller) {
	s.gauge("load", "How long clients' queued work takes, as a share of its target. Above 1, their credit is cut.", c.Load())
	credits := c.Credits()
	s.gauge("credit_calls", "Commits and locking reads that each client may have in flight at this node.", float64(credits[admission.Writes])/float64(admission.OneCall))
	s.gauge("read_credit_calls", "Plain reads that it may have besides.", float64(credits[admission.Reads])/float64(admission.OneCall))
	for i, usage := range c.Usage() {
		class := admission.Class(i).String()
		s.gauge("admitted_calls", "Calls that hold the node's budget.", float64(usage.Held.Calls), "class", class)
		s.gauge("admitted_bytes", "Bytes that do.", float64(usage.Held.Bytes), "class", class)
		s.gauge("admission_waiting", "Batches, bodies and pages that wait for room in it.", float64(usage.Waiting), "class", class)
	}
}

// ranges judges the replicas here by gossip and their holders alone, so that it works when nothing can be read.
func (s scrape) ranges(inc *incarnation) {
	members, live := inc.liveStores()
	s.gauge("nodes", "Members of the cluster.", float64(members))
	s.gauge("nodes_live", "Members that were heard from lately.", float64(len(live)))
	short, bytes := inc.repairBacklog()
	s.gauge("repair_backlog_bytes", "The size of the ranges served here that have too few replicas, by estimate.", float64(bytes))
	s.emit(prometheus.CounterValue, "elections_total", "Elections that this node has begun. A handoff is none.", float64(probe.Count(electionsProbe)))
	s.emit(prometheus.CounterValue, "failovers_total", "Leases that this node has taken without a handoff.", float64(probe.Count(failoversProbe)))
	s.gauge("ranges_unavailable", "Replicas on this node whose range no node has served for some seconds.", float64(inc.unavailable.Load()))
	s.gauge("ranges_under_replicated", "Ranges served here that have too few replicas that are live and caught up.", float64(short))
}

func (s scrape) peers(inc *incarnation) {
	write, pulses := inc.liveness.Pulses()
	s.gauge("sync_seconds", "How long the latest timed write to the log took until it was durable, or has taken so far.", write.Seconds())
	for _, p := range pulses {
		if p.RoundTrip > 0 {
			s.gauge("peer_round_trip_seconds", "The latest round trip to a node that shares ranges.", p.RoundTrip.Seconds(), "peer", strconv.Itoa(int(wire.NodeOf(p.Store))))
		}
	}
}

func (s scrape) backups(ctx context.Context, inc *incarnation) error {
	chains, err := backup.Protections(ctx, inc.db)
	for url, chain := range chains {
		age := max(hlc.Time(inc.db.Router().Time()).Sub(hlc.Time(max(chain.End, chain.Covered))), 0)
		s.gauge("backup_age_seconds", "Time since the last moment that the backup can restore.", age.Seconds(), "url", url)
	}
	return err
}

func (s scrape) jobs(ctx context.Context, inc *incarnation) error {
	jobs, err := inc.jobs.Unfinished(ctx)
	if err != nil {
		return err
	}
	recent, err := inc.jobs.Recent(ctx, searchedJobs)
	if err != nil {
		return err
	}
	since := hlc.Add(inc.db.Router().Time(), -failedWindow)
	for _, j := range recent {
		if j.State == api.Job_FAILED && j.Finished >= since {
			jobs = append(jobs, j)
		}
	}
	counts := map[[2]string]float64{}
	for _, j := range jobs {
		counts[[2]string{j.Kind, j.State.Name()}]++
	}
	for labels, count := range counts {
		s.gauge("jobs", "The cluster's jobs that are running or held, or failed in the last hour.", count, "kind", labels[0], "state", labels[1])
	}
	return nil
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
