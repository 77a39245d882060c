package member

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// This file has gossip carry the periods that count for no age (T4).

func (t *Table) tellAges(news *wire.Gossip) *wire.Gossip {
	r := t.Jumps.Record()
	news.Jumps, news.Stops, news.RanUntil = wirePeriods(r.Jumps), wirePeriods(r.Stops), r.RanUntil
	return news
}

func (t *Table) hearAges(news *wire.Gossip) {
	t.Jumps.Merge(hlc.Record{Jumps: periods(news.GetJumps()), Stops: periods(news.GetStops()), RanUntil: news.GetRanUntil()})
}

func (t *Table) heedConfirmation() {
	var confirmed hlc.Timestamp
	if at, err := time.Parse(time.RFC3339, t.policy.GetSettings()[hlc.AgesConfirmed]); err == nil {
		confirmed = hlc.Timestamp(at.UnixNano())
	}
	t.Jumps.Confirm(confirmed)
}

func wirePeriods(all []hlc.Jump) (list []*wire.ClockJump) {
	for _, j := range all {
		list = append(list, &wire.ClockJump{From: j.From, To: j.To})
	}
	return list
}

func periods(list []*wire.ClockJump) (all []hlc.Jump) {
	for _, j := range list {
		all = append(all, hlc.Jump{From: j.From, To: j.To})
	}
	return all
}
