package index

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const (
	keepEvery   = 2 * time.Second
	keepTimeout = 20 * time.Second
	// A drop's own job gets so long to remove a mark.
	orphanTime = 30 * time.Second
)

var (
	probeRefilled = probe.New("index_filled_again_after_loss")
	probeOrphan   = probe.New("index_mark_outlived_its_drop")
)

// keeper holds a node's ranges against the table. A node that has met no index and no loss reads nothing.
type keeper struct {
	*Service
	// losses has the time of each range's last loss that has been dealt with.
	losses map[uint64]hlc.Timestamp
	// orphans has since when the node's ranges have had indexes that the table lacks.
	orphans map[uint64]time.Time
}

// Keep has indexes filled again after a loss of history, and removes what a job's late steps have left of dropped ones, until ctx ends.
func (s *Service) Keep(ctx context.Context) {
	k := &keeper{Service: s, losses: map[uint64]hlc.Timestamp{}}
	for pace.Sleep(ctx, keepEvery) {
		limited, cancel := context.WithTimeout(ctx, keepTimeout)
		if err := k.look(limited); err != nil && ctx.Err() == nil {
			s.Logger.Debug("cannot keep the indexes now", "error", err)
		}
		cancel()
	}
}

func inUse(x *command.IndexState) bool { return x.Ended == 0 }

func (k *keeper) look(ctx context.Context) error {
	known := k.Writers.Known()
	states := slices.DeleteFunc(k.Held(), func(state *command.State) bool {
		return !slices.ContainsFunc(state.Indexes, inUse) && state.LostUntil == k.losses[state.Range.Id]
	})
	for _, state := range states {
		if x := state.Outdated(); x != nil { // The range waits for this, and so may a recovery.
			if err := k.unmark(ctx, x, x.Rows().Intersect(state.Range.Span())); err != nil {
				return err
			}
		}
	}
	if len(known)+len(states) == 0 {
		return nil
	}
	if err := k.Serving(); err != nil {
		return err
	}
	t, err := k.readTable(ctx)
	if err != nil {
		return err
	}
	for _, x := range known {
		if t.byID(x.Id) == nil {
			k.Writers.Forget(x.Id)
		}
	}
	for _, record := range t.records {
		x := record.Index
		if t.recovered > x.Created || slices.ContainsFunc(states, func(state *command.State) bool { return hasLost(state, x) }) {
			if err := k.refill(ctx, x); err != nil {
				return err
			}
		}
	}
	for _, state := range states {
		k.losses[state.Range.Id] = state.LostUntil
	}
	return k.removeOrphans(ctx, t, states)
}

// hasLost reports whether a range may have lost some of an index's entries or marks, a change of a row, or a drop.
func hasLost(state *command.State, x *wire.Index) bool {
	held := state.Range.Span()
	return state.LostUntil >= x.Created && (held.Overlaps(x.Rows()) || held.Overlaps(x.Entries()) || held.Contains(recordKey(x.Name)))
}

// refill replaces an index with one of the same definition (N5).
func (s *Service) refill(ctx context.Context, old *wire.Index) error {
	x := old.CloneVT()
	x.Id = api.NewJobID()
	_, err := s.submit(ctx, x.Id, "after a loss of history, fill again the "+describe(x), &wire.IndexSpec{Drop: old, Create: x}, func(tx *kv.Tx) error {
		record, err := read(tx, old)
		if err != nil {
			return err
		}
		record.Index = x
		return s.putNew(tx, record)
	})
	if err == nil {
		probeRefilled.Hit()
	}
	return err
}

func (k *keeper) removeOrphans(ctx context.Context, t table, states []*command.State) error {
	earlier := k.orphans
	k.orphans = map[uint64]time.Time{}
	var due []func() error
	for _, state := range states {
		for _, x := range state.Indexes {
			if !inUse(x) || t.byID(x.Index.Id) != nil {
				continue
			}
			since, met := earlier[x.Index.Id]
			if !met {
				since = time.Now()
			}
			if k.orphans[x.Index.Id] = since; time.Since(since) >= orphanTime {
				due = append(due, func() error { return k.unmark(ctx, x.Index, x.Index.Rows().Intersect(state.Range.Span())) })
			}
		}
	}
	for _, remove := range due {
		probeOrphan.Hit()
		if err := remove(); err != nil {
			return err
		}
	}
	return nil
}

func holdsEntries(state *command.State) bool { return keys.IsEntry(state.Range.Start) }
