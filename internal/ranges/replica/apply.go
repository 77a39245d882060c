package replica

import (
	"fmt"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/slab"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

var (
	commandRejected = probe.New("command_rejected_at_apply")
	proposalsLost   = probe.New("proposals_lost_to_new_term")
)

// saveEvery bounds the entries that a replica applies a second time after a restart, and saveBytes their size. Their rows
// take room twice until a compaction. The nth entry since a save is under an nth of saveBytes, so all are under five times that.
const saveEvery, saveBytes = 64, 64 << 10

// stagedEntry is an entry whose effects are on their way into the engine.
type stagedEntry struct {
	term     uint64
	command  *command.Command
	accepted bool
	// before is the state that the command replaced, if it did.
	before *command.State
}

// routine stands for a staged command that changes neither the lease nor the state.
var routine = &command.Command{}

// Stage adds the effects of committed entries to a batch that the loop shares among its replicas.
// Once that is committed, Applied must be called.
//
// It stops after an entry that changes the lease or the state, so that Applied finds the range just as
// that entry left it, and before a slow command.
//
// The applied index is not saved with every batch. Rows and records are written blindly, under fixed
// keys, so applying their entries again after a restart does no harm. It is saved with every change of
// state, and before any work off the loop, which is ordered after earlier batches only by that (R2).
func (r *Replica) Stage(batch *mvcc.Batch) {
	if r.busy || r.group == nil {
		return
	}
	save := len(r.chores) > 0
	for _, e := range r.committed {
		c, err := consensus.Decode(e)
		if err != nil {
			r.env.Host.Fatal(fmt.Errorf("entry %d of range %d: %w", e.Index, r.id.Range, err))
			break
		}
		if c.Slow() || r.needsDisk(e.Index, c) {
			save = true
			break
		}
		if r.expels(e, c) {
			r.Remove()
			save = true
			break
		}
		accepted := r.advance(e.Index, e.Term, c).accepted
		if accepted {
			write(batch, c, r.records.Apply)
			if c.ReleaseTo == r.env.Store || c.ReleaseTo == 0 && c.Locks != nil {
				r.handover = txn.Received(c.Locks, r.env.Mono())
			} else if c.ReleaseTo != 0 && c.Locks == nil {
				r.handover = nil
			}
		}
		save = save || (e.Index-r.saved)*uint64(len(e.Data)) >= saveBytes
		if c.GetState() != nil || c.GetAcquire() != nil {
			save = true
			break
		}
		if c != nil {
			// The next entry is decoded into the same memory, which is in the processor's cache.
			r.staged[len(r.staged)-1].command = routine
			c.ReturnToVTPool()
		}
	}
	if save || r.machine.Progress.Index >= r.saved+saveEvery {
		r.Save(batch)
	}
}

// Save adds the applied index to a batch unless the engine has it, with the records that were kept back, and
// returns the index that the engine will then have. The batch must be committed before the next call.
func (r *Replica) Save(batch *mvcc.Batch) uint64 {
	if index := r.machine.Progress.Index; index != r.saved && !r.busy && r.group != nil {
		r.records.Save(batch)
		batch.SetLocal(progressLocal(r.machine))
		r.saved = index
	}
	return r.saved
}

// expels reports whether an entry takes this replica out of its range. Such an entry is never applied,
// so a stored descriptor always lists the store that holds it.
func (r *Replica) expels(e raftlog.Entry, c *command.Command) bool {
	if c.GetState() == nil || c.State.Range.ReplicaOn(r.env.Store) != nil {
		return false
	}
	trial := command.Machine{State: r.machine.State, Progress: r.machine.Progress.CloneVT()}
	return trial.Apply(e.Index, e.Term, c)
}

func (r *Replica) advance(index, term uint64, c *command.Command) stagedEntry {
	staged := stagedEntry{term: term, command: c, before: r.machine.State}
	staged.accepted = r.machine.ApplyWithin(r.currentShape().bounds, index, term, c)
	r.staged = append(r.staged, staged)
	r.traffic.applied(c)
	return staged
}

func write(batch *mvcc.Batch, c *command.Command, apply func(*command.Record, txn.Engine)) {
	for _, w := range c.Writes {
		batch.Write(w.Key, c.Timestamp, w.Value, w.Deleted, c.Author)
	}
	for _, record := range c.Records {
		apply(record, batch)
	}
	if c.State != nil {
		for _, local := range stateLocals(c.State) {
			batch.SetLocal(local)
		}
	}
	if c.Right != nil {
		for _, local := range Locals(command.NewMachine(c.Right, c.Timestamp)) {
			batch.SetLocal(local)
		}
	}
}

// Applied acts on the staged entries, whose effects can now be read, and starts whatever bulk work is
// next. It reports whether the replica should be polled again.
func (r *Replica) Applied() bool {
	if r.busy {
		return false
	}
	n := len(r.staged)
	if n > 0 {
		r.noteWork(r.committed[:n])
		r.group.Applied(r.committed[:n:n])
		r.committed = slab.DropFirst(r.committed, n, r.room.committed[:])
		r.leaveSeat()
		for _, staged := range r.staged {
			r.announce(staged)
		}
		r.sealing.noteApplied(r.machine.Progress.Index)
		r.staged = slab.DropFirst(r.staged, n, r.room.staged[:])
	}
	switch {
	case r.saved != r.machine.Progress.Index && r.group != nil:
		return n > 0 || len(r.chores) > 0
	case len(r.chores) > 0:
		chore := r.chores[0]
		r.chores = r.chores[1:]
		chore()
		return true
	case n == 0 && len(r.committed) > 0 && r.group != nil:
		r.startSlow()
	}
	return n > 0
}

func (r *Replica) announce(staged stagedEntry) {
	c := staged.command
	if r.holder != nil && staged.term > r.holderTerm {
		if r.holder.Waiting() {
			proposalsLost.Hit()
		}
		r.noteRole()
		r.dropHolder(true)
	}
	r.unusual = r.unusual || c == nil || c.Acquire != nil || c.State != nil
	own := r.holder != nil && staged.term == r.holderTerm
	switch {
	case c == nil:
	case c.Acquire != nil:
		if staged.accepted {
			r.backing.Superseded(staged.term)
		}
		if r.lead != nil && r.lead.Term == staged.term && !own {
			r.leaseRecord(c, staged.accepted, r.machine)
		}
		if staged.accepted {
			r.handover = r.handover.Outlasting()
		}
	case !staged.accepted:
		commandRejected.Hit()
		if own && r.lead != nil {
			r.stepDown()
		}
		if own {
			r.dropHolder(true)
		}
	case c.State != nil && c.State.Range.Generation != staged.before.Range.Generation:
		r.reshape(staged.before.Range, c, own)
	case own:
		r.holderApplied()
	}
}

func (r *Replica) holderApplied() {
	if err := r.holder.Applied(r.quorum); err != nil {
		r.env.Host.Fatal(err)
	}
}

// reshape acts on a new descriptor. The holder learns first, since it must not serve keys that have
// left the range once they can be served, or removed, elsewhere.
func (r *Replica) reshape(old *wire.Descriptor, c *command.Command, own bool) {
	d := r.desc()
	r.group.Reconfigure(old, d)
	r.strangers = nil
	r.reconsiderSeal(old, d)
	var moved []*txn.Record
	if c.Right != nil { // A merge has loaded its records off the loop.
		moved = r.records.Split(d.Span())
	}
	if own {
		r.holderApplied()
	}
	// Every replica tells, since the holder may not live to. The steps of a replica change would be three quarters of the news.
	if d.Settled() || !d.Span().Equal(old.Span()) {
		r.env.Host.Publish(d)
	}
	r.publish()
	var right *Replica
	if c.Right != nil {
		right = r.openRight(c, moved, own)
	}
	r.env.Host.Reshaped(r, right)
	r.backAgain()
	for _, was := range old.Replicas {
		if own && d.ReplicaOn(was.Store) == nil {
			r.tell(was, &wire.RangeMessage{Kind: wire.RangeMessage_REMOVED})
		}
	}
}

// openRight makes the replica of a split's new range, whose first holder should be this range's.
func (r *Replica) openRight(c *command.Command, parts []*txn.Record, own bool) *Replica {
	right, err := openBare(r.env, command.NewMachine(c.Right, c.Timestamp))
	right.records.Inherit(parts)
	var removed bool
	if err == nil {
		removed, err = HasTombstone(r.env.Engine, right.id)
	}
	if err != nil {
		r.env.Host.Fatal(err)
		return nil
	}
	now := r.env.Mono()
	if right.newborn = own; own {
		right.handover = r.holder.Bequeath()
	} else {
		right.handover = r.handover.Noted() // This replica may win the new range's first election.
	}
	r.bequeath(right)
	switch {
	case removed:
		right.Remove()
	case (own || r.lead != nil) && right.mayVote(): // A leader that applies an earlier holder's split must not wait for that one.
		right.campaign(now)
	default:
		right.election.due = now + time.Duration(3+right.rank())*campaignGap
		right.setHint(lease.ID{Holder: r.hint.Holder})
	}
	return right
}
