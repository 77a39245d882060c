package replica

import (
	"context"
	"errors"
	"math"

	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Replay moves m through the rest of its log, committed or not, and calls visit after each command that
// applies. It ends before a merge whose freeze the disk has forgotten. The store must be stopped.
func Replay(engine *mvcc.Engine, log *raftlog.Group, m *command.Machine, visit func(*command.Command) error) error {
	if term, err := log.Term(m.Progress.Index); err != nil || term != m.Progress.Term {
		return nil //nolint:nilerr // A split or a snapshot has overtaken the log.
	}
	for m.Progress.Index < log.LastIndex() {
		entries, err := log.Entries(m.Progress.Index+1, log.LastIndex()+1, 16<<20)
		if err != nil {
			return err
		}
		for _, e := range raftlog.EntriesOf(entries...) {
			c, err := consensus.Decode(e)
			if err == nil && c.GetAbsorb() != 0 {
				trial := command.Machine{State: m.State, Progress: m.Progress.CloneVT()}
				if accepted := trial.Apply(e.Index, e.Term, c); accepted {
					err = checkFrozen(engine, c, m.State.Range)
				}
			}
			if errors.Is(err, errNotFrozen) {
				return nil
			}
			if err == nil {
				if accepted := m.Apply(e.Index, e.Term, c); accepted {
					err = visit(c)
				}
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// WriteStopped writes the effects of the command that led to m into a stopped store's engine.
func WriteStopped(ctx context.Context, engine *mvcc.Engine, m command.Machine, c *command.Command) error {
	locals := Locals(m)
	switch {
	case c.Absorb != 0:
		return CommitLocals(engine, append(locals, tombstoneLocals(raftlog.GroupID{Range: c.Absorb, Serial: math.MaxUint32})...))
	case len(c.Table) > 0:
		return ingestTable(engine, c, "", locals)
	case c.Slow():
		r := Replica{env: &Env{}}
		r.env.Engine = engine
		return r.applySlow(ctx, c, m.State, locals)
	}
	batch := engine.NewBatch()
	defer batch.Close()
	write(batch, c, txn.Store)
	batch.SetLocal(progressLocal(m))
	return batch.Commit()
}

// RemoveStopped deletes a replica from a stopped store's engine.
func RemoveStopped(engine *mvcc.Engine, id raftlog.GroupID, m command.Machine) error {
	return engine.Remove(m.State.Range.Span(), tombstoneLocals(id)...)
}

// Bury has a batch end a replica, and leave its rows.
func Bury(batch *mvcc.Batch, id raftlog.GroupID) {
	for _, local := range tombstoneLocals(id) {
		batch.SetLocal(local)
	}
}
