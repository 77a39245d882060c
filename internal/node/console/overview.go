package console

import (
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/node/monitor"
)

// headlinePeriods is how many of the newest periods the headline figures cover.
const headlinePeriods = 5

type overview struct {
	Status                 result[*api.StatusResponse]
	Standby                bool
	Silent                 []uint32
	Reads, Writes, Refused monitor.Flow
	Charts                 []chart
	// Lacks is how many nodes are missing from the charts' oldest times.
	Lacks int
}

func (c *Console) overview(r *http.Request) any {
	page := overview{Standby: c.cfg.Standby()}
	var wg sync.WaitGroup
	wg.Go(func() { page.Status = c.status.get(r.Context(), "") })
	moments, silent := c.cfg.Traffic(r.Context())
	wg.Wait()
	var reads, writes, refused flows
	for _, m := range moments {
		reads, writes, refused = append(reads, m.Reads), append(writes, m.Writes), append(refused, m.Refused)
	}
	page.Silent, page.Reads, page.Writes, page.Refused = silent, reads.headline(), writes.headline(), refused.headline()
	page.Charts = []chart{
		newChart("Requests a second", linear, showRate,
			series{Name: "refused", Class: "refused", values: refused.rates()},
			series{Name: "reads", Class: "read", values: reads.rates()},
			series{Name: "commits", Class: "write", values: writes.rates()}),
		newChart("Latency at the leaseholder, ms", logarithmic, showMillis,
			series{Name: "read p99", Class: "read", values: reads.quantiles(0.99)},
			series{Name: "read p50", Class: "read faint", values: reads.quantiles(0.5)},
			series{Name: "commit p99", Class: "write", values: writes.quantiles(0.99)},
			series{Name: "commit p50", Class: "write faint", values: writes.quantiles(0.5)}),
	}
	if age := slices.IndexFunc(moments, func(m monitor.Moment) bool { return m.Lacks > 0 }); age >= 0 {
		page.Lacks = moments[len(moments)-1].Lacks
		for i := range page.Charts {
			page.Charts[i].markIncomplete(age)
		}
	}
	return page
}

// flows has one flow for each period, newest first.
type flows []monitor.Flow

func (fs flows) headline() (mean monitor.Flow) {
	newest := fs[:min(len(fs), headlinePeriods)]
	for _, f := range newest {
		mean.PerSecond += f.PerSecond / float64(len(newest))
		mean.Latency = mean.Latency.Plus(f.Latency)
	}
	return mean
}

func (fs flows) rates() (values []float64) {
	for _, f := range fs {
		values = append(values, f.PerSecond)
	}
	return values
}

func (fs flows) quantiles(q float64) []float64 {
	values := make([]float64, len(fs))
	for i, f := range fs {
		if values[i] = millis(f.Latency.Quantile(q)); f.Latency.Count() == 0 {
			values[i] = math.NaN()
		}
	}
	return values
}
