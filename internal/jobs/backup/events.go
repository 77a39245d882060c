package backup

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/eventlog"
)

// addEvents gives a link the events that were stored since the one before. A full backup gets all, so that it stands alone. A backup
// of some keys gets none, since events name any key.
func (a *attempt) addEvents(ctx context.Context, catalog chain.Part) error {
	if len(chainpb.Set(a.link.Scope).Gaps(keys.Users)) > 0 {
		return nil
	}
	var since uint64
	if c := catalog.Find(a.link.Chain); c != nil && a.link.Link > 0 {
		since = c.Last().EventsUntil
	}
	a.link.Events, a.link.EventsUntil = nil, since
	for e, err := range eventlog.Read(ctx, a.DB, 0) {
		if err != nil {
			return err
		}
		if e.At > since {
			a.link.Events = append(a.link.Events, &chainpb.Event{Timestamp: e.Timestamp, Kind: e.Kind, Author: e.Author, Message: e.Message, Node: e.Node})
			a.link.EventsUntil = max(a.link.EventsUntil, e.At)
		}
	}
	a.link.Events = chain.FitEvents(a.link.Events, chain.LinkEventBytes)
	return nil
}
