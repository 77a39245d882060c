package rescue

import (
	"fmt"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Report returns what the operator is told of the plan.
func (p *Plan) Report() *api.Recovery {
	report := &api.Recovery{Whole: p.Whole, DoubtedImports: p.Imports, Standby: p.following}
	for _, c := range p.Admitted() {
		r := &api.RecoveredRange{Id: c.ID, System: !keys.Users.Covers(c.Span), Node: wire.NodeOf(c.Store), Empty: c.From == nil}
		if !r.System {
			r.From, r.To = keys.Bare(c.Span.Start), keys.Bare(c.Span.End)
		}
		if c.From != nil {
			r.LastWrite, r.UndecidedImports = c.From.Written, c.From.Imports
		}
		report.Ranges = append(report.Ranges, r)
	}
	for _, part := range p.Doubts {
		for _, key := range part.Writes {
			report.DoubtedKeys = append(report.DoubtedKeys, keys.Bare(key))
		}
	}
	report.Advice = p.Advice(func(at hlc.Timestamp) string { return fmt.Sprintf("%d (%s)", at, hlc.Format(at)) })
	return report
}
