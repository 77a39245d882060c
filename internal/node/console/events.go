package console

import (
	"cmp"
	"context"
	"net/http"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const listedEvents = 100

// eventList is a page of events, newest first. Before and Next are as in jobList, but are times.
type eventList struct {
	Err          error
	Events       []*api.ClusterEvent
	Before, Next uint64
}

func (c *Console) events(r *http.Request) any {
	ctx, cancel := context.WithTimeout(r.Context(), readTimeout)
	defer cancel()
	page := eventList{Before: beforeOf(r)}
	page.Events, page.Err = c.cfg.Events(ctx, 0, cmp.Or(page.Before, hlc.Max), listedEvents+1)
	if len(page.Events) > listedEvents {
		page.Events, page.Next = page.Events[:listedEvents], page.Events[listedEvents].Timestamp
	}
	return page
}
