package server

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/node/admin"
)

// serveCallers has the node follow the rules for callers in the newest policy that it knows of, and take new ones.
func (inc *incarnation) serveCallers() {
	api.RegisterCallersServer(inc.server, admin.Callers{Admin: inc.admin})
	followed := inc.members.Policy()
	inc.admission.Callers.SetRules(followed.GetCallers())
	inc.background(func(ctx context.Context) {
		for ctx.Err() == nil {
			changed := inc.members.Changed()
			if p := inc.members.Policy(); p != followed {
				followed = p
				inc.admission.Callers.SetRules(p.GetCallers())
			}
			select {
			case <-changed:
			case <-ctx.Done():
			}
		}
	})
}

func (s scrape) callers(inc *incarnation) {
	for name, use := range inc.admission.Callers.Uses() {
		s.emit(prometheus.CounterValue, "caller_rows_total", "Row operations of a name on this node, while any name has a rule.", float64(use.Rows), "caller", name)
		s.emit(prometheus.CounterValue, "caller_wait_seconds_total", "How long its calls have waited to start, for its rate or share.", use.Waited.Seconds(), "caller", name)
		s.emit(prometheus.CounterValue, "caller_refused_total", "Its calls that would have waited too long.", float64(use.Refused), "caller", name)
	}
}
