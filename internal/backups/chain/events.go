package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
)

// LinkEventBytes is a link's room for events, since readers keep all manifests in memory. A joined link has more.
const LinkEventBytes, joinedEventBytes = 256 << 10, 4 << 20

// FitEvents drops the oldest events, and orders last, until the others fit. One more event then says so.
func FitEvents(events []*chainpb.Event, room int) []*chainpb.Event {
	for _, e := range events {
		room -= e.SizeVT()
	}
	if room >= 0 {
		return events
	}
	before, note := len(events), &chainpb.Event{Kind: "node"}
	for _, ordersToo := range []bool{false, true} {
		events = slices.DeleteFunc(events, func(e *chainpb.Event) bool {
			drop := room < 0 && (ordersToo || e.Kind != "order")
			if drop {
				room, note.Timestamp = room+e.SizeVT(), max(note.Timestamp, e.Timestamp)
			}
			return drop
		})
	}
	note.Message = fmt.Sprintf("%d events up to this time did not fit the backup", before-len(events))
	return append(events, note)
}

func eventsOf(links []Link) (events []*chainpb.Event) {
	for _, l := range links {
		events = append(events, l.Events...)
	}
	return events
}

// Events returns those of all links, oldest first, each once. With an error, they are only those that can be read.
func (c Catalog) Events() ([]*chainpb.Event, error) {
	chains, missing := c.Records()
	events := eventsOf(slices.Concat(chains...))
	order := func(a, b *chainpb.Event) int {
		return cmp.Or(cmp.Compare(a.Timestamp, b.Timestamp), cmp.Compare(a.Node, b.Node))
	}
	slices.SortFunc(events, order)
	return slices.CompactFunc(events, func(a, b *chainpb.Event) bool { return order(a, b) == 0 }), missing
}
