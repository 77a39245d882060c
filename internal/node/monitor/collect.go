package monitor

import (
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/waybill/api"
)

// Collect gives the meter's metrics to a Prometheus scrape.
func (m *Meter) Collect(out chan<- prometheus.Metric) {
	durations := prometheus.NewDesc("waybill_request_duration_seconds",
		"Time from a request's arrival at its leaseholder to its answer. Sampled under load.", []string{"kind"}, nil)
	failures := prometheus.NewDesc("waybill_request_failures_total",
		"Requests that the leaseholder answered with an error. Sampled under load.", []string{"kind", "code"}, nil)
	for k := range kinds {
		h, t := m.histogram(k), &m.tallies[k]
		upTo := map[float64]uint64{}
		for i := range bucketCount - 1 {
			upTo[upperBound(i).Seconds()] = h[:i+1].Count()
		}
		out <- prometheus.MustNewConstHistogram(durations, h.Count(), float64(t.nanos.Load())/float64(time.Second), upTo, k.String())
		for code := range t.failures {
			if n := t.failures[code].Load(); n > 0 {
				name := strings.ToLower(api.Code(code).String())
				out <- prometheus.MustNewConstMetric(failures, prometheus.CounterValue, float64(n), k.String(), name)
			}
		}
	}
}
