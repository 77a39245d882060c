package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/waybill/internal/admin"
	"github.com/tallowmere/waybill/internal/probe"
)

// metrics reads the node at each scrape, so that serving a request costs nothing extra.
type metrics struct{ n *Node }

// Describe names nothing, since which metrics there are depends on whether a store is running.
func (metrics) Describe(chan<- *prometheus.Desc) {}

func (m metrics) Collect(out chan<- prometheus.Metric) {
	emit := func(kind prometheus.ValueType, name, help string, value float64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("waybill_"+name, help, nil, nil), kind, value)
	}
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	emit(gauge, "ready", "1 if the node should be sent clients.", oneIf(m.n.Ready() == nil))
	emit(counter, "cpu_seconds_total", "CPU time of the node's process.", admin.CPUSeconds())
	probes := prometheus.NewDesc("waybill_probe_hits_total", "How often each rare branch has run.", []string{"probe"}, nil)
	for name, hits := range probe.Counts() {
		out <- prometheus.MustNewConstMetric(probes, counter, float64(hits), name)
	}
	l := m.n.current()
	if l == nil {
		return
	}
	own := l.measure()
	emit(gauge, "replicas", "Replicas on this node.", float64(own.Replicas))
	emit(gauge, "leases", "Ranges that this node serves.", float64(own.Leases))
	emit(gauge, "requests_per_second", "Reads and commits that those ranges serve, averaged over a few seconds.", float64(own.RequestsPerS))
	emit(gauge, "disk_used_bytes", "Used space on the store's file system.", float64(own.DiskUsedBytes))
	emit(gauge, "disk_total_bytes", "Used and available space on it.", float64(own.DiskTotalBytes))
	emit(gauge, "disk_full", "1 if writes are refused for lack of space.", oneIf(own.DiskFull))
	emit(gauge, "clock_ok", "1 if the clock agrees with most peers'.", oneIf(!own.ClockBad))
	stores, live := l.members.Stores(), 0.0
	for _, store := range stores {
		live += oneIf(l.members.Live(store))
	}
	emit(gauge, "nodes", "Members of the cluster.", float64(len(stores)))
	emit(gauge, "nodes_live", "Members that were heard from lately.", live)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
