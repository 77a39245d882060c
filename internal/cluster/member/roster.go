package member

import (
	"context"
	"math"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// A store runs on without the table's file. But one that forgot who the members are would take those that share its ranges for all
// of them, and a few wrong clocks for a majority (T3). So the roster, a copy of the table from when the members last changed,
// is in the store's log, which cannot be lost unless the store is. It is merged like any old gossip, and so has no rules of its own.
const rosterNote = "~members"

// Log is the part of a store's log that keeps notes.
type Log interface {
	Note(name string) []byte
	SetNote(name string, value []byte, done func())
}

// Roster returns the records that KeepRoster left in a log, if any, with every member silent.
func Roster(log Log) (*wire.Gossip, error) {
	roster := &wire.Gossip{}
	if err := roster.UnmarshalVT(log.Note(rosterNote)); err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "the log's note of the members cannot be read: %v", err)
	}
	return roster, nil
}

// KeepRoster writes the roster whenever a node joins, moves, takes a new life or is removed, until ctx ends.
func (t *Table) KeepRoster(ctx context.Context, log Log) {
	kept, _ := Roster(log) // One that cannot be read is replaced.
	for last := false; !last; {
		last = ctx.Err() != nil
		changed := t.Changed()
		if now := t.Since(0); !sameMembers(kept, now) {
			for _, m := range now.Members {
				m.AgeMs, m.Runs, m.RunsAt = math.MaxUint32, nil, 0 // The runs are most of a record, and soon out of date.
			}
			data, _ := now.MarshalVT() // A table always has an encoding.
			log.SetNote(rosterNote, data, nil)
			kept = now
		}
		wait(ctx, savePause, nil)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func sameMembers(a, b *wire.Gossip) bool {
	return slices.EqualFunc(a.GetMembers(), b.GetMembers(), func(x, y *wire.Member) bool {
		return x.Store == y.Store && x.Address == y.Address && (x.Version == 0) == (y.Version == 0) &&
			removed(a.Policy, x.Store) == removed(b.Policy, y.Store)
	})
}
