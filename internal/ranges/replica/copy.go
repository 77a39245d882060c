package replica

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	copyInstalled  = probe.New("snapshot_replaced_replica")
	copyOverSplit  = probe.New("snapshot_skipped_split")
	copyOverMerge  = probe.New("snapshot_skipped_merge")
	copyLeaderless = probe.New("snapshot_sent_by_candidate")
)

// copyPause separates tries at sending a copy. It also leaves a voter that is reported missing the
// time to apply the split that creates it.
const copyPause = 200 * time.Millisecond

// copies says, by serial number, from when a copy may be sent to a replica.
type copies map[uint32]time.Duration

const copyUnderWay = Never

// A learner is given up once so many copies in a row have failed, over so long a time.
const (
	copyTries    = 3
	copyPatience = 10 * time.Second
)

// failedCopies is the copies to one follower that have failed since one last arrived.
type failedCopies struct {
	count       int
	first, last time.Duration
}

func (f *failedCopies) note(err error, now time.Duration) {
	if err == nil {
		*f = failedCopies{}
		return
	}
	f.count++
	if f.count == 1 {
		f.first = now
	}
	f.last = now
}

func (f *failedCopies) persistent() bool {
	return f.count >= copyTries && f.last-f.first >= copyPatience
}

// missing acts on a store's word that it does not have its replica. Even a candidate sends one then,
// or a range whose replica skipped its split could lose its majority with a single node.
//
// A store that has yet to apply the split would refuse the copy. It answers the claim once it has, so a leader that can wait does.
func (r *Replica) missing(to *wire.Replica, unsplit bool) {
	if r.member(to.Serial) == nil {
		return
	}
	if r.lead != nil {
		awaited := r.noteUnsplit(to, unsplit)
		if awaited {
			r.repeating.end()
			r.recall.end()
			return
		}
	}
	if _, known := r.copies[to.Serial]; !known && to.Role != wire.Replica_LEARNER {
		r.allowCopy(to.Serial, r.env.Mono()+copyPause)
	}
	if r.sendCopy(to, Lack{}) {
		// A chore has the applied index saved. An unsound replica's log may not reach back to the one that was saved last.
		r.chores = append(r.chores, func() {})
	} else {
		r.repeating.end()
	}
	r.recall.end()
}

// strand acts on Raft's word that the log no longer reaches back to a follower. A copy is as of the saved applied index,
// which may lie before a damaged entry, so this is a chore: those wait for that index to be saved.
func (r *Replica) strand(serial uint32) {
	r.chores = append(r.chores, func() {
		if to := r.member(serial); r.lead != nil && to != nil {
			sent := r.sendCopy(to, r.stranded(serial))
			if !sent && r.copies[serial] != copyUnderWay {
				r.group.Copied(serial, 0, 0)
			}
		}
	})
}

func (r *Replica) allowCopy(serial uint32, from time.Duration) {
	if r.copies == nil {
		r.copies = copies{}
	}
	r.copies[serial] = from
}

func (r *Replica) sendCopy(to *wire.Replica, lack Lack) (started bool) {
	if r.env.Mono() < r.copies[to.Serial] {
		return false
	}
	r.allowCopy(to.Serial, copyUnderWay)
	var term uint64
	if r.lead != nil {
		term = r.lead.Term
	} else {
		copyLeaderless.Hit()
	}
	r.env.Host.Go(func(ctx context.Context) {
		index, err := r.env.Host.SendCopy(ctx, r.id, to, term, lack)
		r.env.Host.Post(r, func() {
			r.copies[to.Serial] = r.env.Mono() + copyPause
			if r.lead == nil {
				return
			}
			r.lead.follower(to.Serial).failed.note(err, r.env.Mono())
			if err != nil || r.lead.Term != term {
				index = 0
			}
			f := r.lead.follower(to.Serial)
			f.applied = max(f.applied, index)
			if index != 0 {
				f.damagedUntil, f.oddUntil = 0, 0
				r.lead.offer.accepted = false // A copy ends the follower's reliance on a seal.
			}
			r.group.Copied(to.Serial, term, index)
			if r.lead.claims = (repeat{}); err != nil {
				r.lead.claims.tries = 1 // The next claim brings on the next copy, so it waits for a turn.
			}
			r.repeating.end()
			r.claim(r.env.Mono())
		})
	})
	return true
}

// Install replaces the replica's data with a copy whose state is m, unless the replica has got that far
// by itself and need not go back. It then calls done. Any replica's applied state is committed, so no term needs checking.
//
// The floor, the lease and the imports are all in m, so a snapshot leaves a replica exactly as the
// log would have (L6).
func (r *Replica) Install(data *mvcc.Staged, m command.Machine, back bool, done func(error)) {
	r.chores = append(r.chores, func() {
		if r.removed {
			done(api.Errorf(api.Code_REFUSED, "the replica of range %d was removed", r.id.Range))
			return
		}
		if m.Progress.Index <= r.machine.Progress.Index {
			if !back {
				done(nil)
				return
			} else if err := r.mayGoBackTo(m); err != nil {
				done(err)
				return
			}
		}
		old := r.desc().Span()
		copyInstalled.Hit()
		if !m.State.Range.Span().Covers(old) {
			copyOverSplit.Hit()
			r.noteParent()
		}
		r.suspend()
		r.offload(func(ctx context.Context) error { return r.replaceData(ctx, data, m, old) }, func() { done(r.reopen(m)) })
	})
}

// replaceData puts a copy in place of the replica's keys, and of any ranges that it has absorbed since.
func (r *Replica) replaceData(ctx context.Context, data *mvcc.Staged, m command.Machine, old span.Span) error {
	absorbed, tombstones, err := r.retireWithin(ctx, m.State.Range.Span())
	if err != nil {
		return err
	}
	replaced := []span.Span{old, m.State.Range.Span()}
	for _, other := range absorbed {
		copyOverMerge.Hit()
		replaced = append(replaced, other.desc().Span())
	}
	if err := data.Apply(span.NewSet(replaced...)[0], append(Locals(m), tombstones...)...); err != nil {
		return err
	}
	return r.loadRecordsIn(m.State.Range.Span())
}

// suspend takes the replica out of its group, while its data is replaced or removed.
func (r *Replica) suspend() {
	r.resign()
	r.dropHolder(false)
	r.group, r.committed, r.unread = nil, nil, 0
	r.leaveSeat()
}

func (r *Replica) reopen(m command.Machine) (err error) {
	r.machine, r.strangers = m, nil
	r.workload.slowSince = 0
	r.noteHeavy()
	r.sealing.drop()
	r.saved = m.Progress.Index
	r.env.OddKeys.Clear(r.desc().Span())
	r.trust.differs.Store(false)
	r.trust.asked.Store(false)
	r.lacksEntry.Store(false)
	r.readPaused = false
	r.group, err = consensus.Open(r.env.Log, r.id, &r.machine)
	if err != nil {
		r.env.Host.Fatal(err)
		return err
	}
	r.backing.Superseded(max(m.Progress.LeaseTerm, 1))
	r.publish()
	r.env.Host.Reshaped(r, nil)
	return nil
}
