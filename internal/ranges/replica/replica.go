package replica

import (
	"cmp"
	"context"
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	"github.com/tallowmere/waybill/internal/ranges/permit"
	"github.com/tallowmere/waybill/internal/ranges/seal"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Env is what all replicas of a store share.
type Env struct {
	holder.Env
	Log      *raftlog.Log
	Liveness *liveness.Table
	Seals    *seal.Book
	Permits  *permit.Book
	Host     Host
	Zones    lease.Zones
	// LonelyAudits limits how often replicas without a leader ask about themselves. When a cluster is in
	// trouble that is all of them, and the questions would keep it there.
	LonelyAudits *rate.Limiter
	// Leftover reports whether the directory has a replica's keys in later ranges that do without this store. Such a one keeps
	// its store in doubt (R6), so it asks under the wider limit of LeftoverAudits.
	Leftover       func(*wire.Descriptor) bool
	LeftoverAudits *rate.Limiter
	CatchUps       *CatchUps
	Intakes        Intakes
	OddKeys        OddKeys
	Births         Births
	Elections      Turns
	Recalls        Turns
	Repeats        Turns
	Syncs          Syncs
	Seats          Seats
	DiskWaits      DiskWaits
	// Stalls counts the leases that were given up because nothing committed, and Ousted those that followers revoked.
	Stalls, Ousted atomic.Uint64
	Hedging        Hedging
	// Published counts the routes that replicas have replaced.
	Published atomic.Uint64
	waiting   waitingSum
}

// Host is what a replica needs from its store. No method blocks but Ask and SendCopy.
type Host interface {
	// Post runs fn, if not nil, on the replica's loop, and then has the loop poll the replica.
	Post(r *Replica, fn func())
	// Go runs fn in the background, with a context that ends when the store closes.
	Go(fn func(context.Context))
	// Ask sends a request to whichever store serves it.
	Ask(ctx context.Context, req *wire.Request) (*wire.Response, error)
	// SendCopy sends a follower what the log cannot, and returns the index up to which it then has the range, if that is known.
	SendCopy(ctx context.Context, from raftlog.GroupID, to *wire.Replica, leaderTerm uint64, lack Lack) (uint64, error)
	// Retain asks the log to keep entries for some seconds more.
	Retain(raftlog.Want)
	// Lookup returns the route of the replica here that holds key or, if reverse, the keys just below it.
	Lookup(key []byte, reverse bool) *wire.Route
	// Overlapping returns the replicas here that have keys in s.
	Overlapping(s span.Span) []*Replica
	// Reshaped says that the replica's descriptor changed, and gives the other half if it split. Any
	// replicas whose keys it now holds are gone.
	Reshaped(r *Replica, right *Replica)
	// Removed says that the replica's data is gone.
	Removed(r *Replica)
	// Publish asks for a descriptor to be put in the directory.
	Publish(d *wire.Descriptor)
	// ViewChanged says that a replica has a new view, which calls may be waiting for.
	ViewChanged()
	// Moved says where a lease went from here.
	Moved(m *wire.Move)
	// Fatal ends the node, after a failure that leaves its state in doubt.
	Fatal(err error)
}

// Replica is one copy of one range. What a request needs comes first, and then what an entry does.
type Replica struct {
	view atomic.Pointer[view]
	// serving is the view's holder.
	serving atomic.Pointer[holder.Holder]
	traffic traffic
	urgent  atomic.Bool
	id      raftlog.GroupID

	env *Env
	// Schedule is the loop's to use.
	Schedule struct {
		Dirty, Stirred, Awake bool
		Due                   time.Duration
	}
	machine command.Machine
	// group is nil while the replica's data is being replaced or removed.
	group *consensus.Group
	// unusual says that more has happened than entries being replicated, since NextTick was last called.
	unusual bool
	// mail leaves with the next poll.
	mail []Envelope
	// unnoticed is for the replica's only unsynced write, if no deferral is on its way for that.
	unnoticed Deferral
	// lastSync is the number of the sync that covers its latest write.
	lastSync uint64
	// committed holds the next entries to apply, and staged those in the loop's batch. After them, unread more are only in the log.
	committed []raftlog.Entry
	staged    []stagedEntry
	unread    int
	seat      seat
	// saved is the applied index that the engine holds.
	saved    uint64
	workload workload
	// busy says that bulk work is running, and chores holds more that must wait for it.
	busy   bool
	chores []func()
	// reports wait until the term that they answer is durable.
	reports []*wire.RangeMessage
	// lead is set while the replica is its group's leader.
	lead *leadership
	// holder may have stopped. It stays until the fate of its proposals is known.
	holder     *holder.Holder
	holderTerm uint64
	// hint names the store that is thought to serve.
	hint    lease.ID
	hedges  hedges
	trust   trust
	sealing sealing
	records txn.Records
	// readFor is the index of the last split for which the disk was read off the loop.
	readFor uint64
	shape   shape
	room    room

	// lacksEntry says that an entry which is still to apply has a bad side file. It may be used on any goroutine.
	lacksEntry atomic.Bool
	// readPaused says that it has only just failed to read that entry.
	readPaused bool

	// strangers holds the stores of replicas that the descriptor here does not list yet.
	strangers map[uint32]wire.StoreID

	// removed says that the replica has no future, and retired that another one has taken its data.
	removed, retired bool

	backing  lease.Backing
	election election
	ousting  ousting
	// revoked is the highest term of this replica's that a follower has revoked. It may be used on any goroutine.
	revoked atomic.Uint64
	// turn is for an election, recall for a follower that has returned, repeating for one that does not answer, and portion
	// for one that is rationed.
	turn, recall, repeating, portion turn
	// wantedUntil is how long a request that could not be served is taken to wait. It may be used on any goroutine.
	wantedUntil atomic.Int64
	// newborn says that the range began after the store did, so no promise can have been forgotten.
	newborn bool
	// handover has the locks that a split or the log has brought, for when this replica gets the lease.
	handover *txn.Handover
	ballot   ballot
	copies   copies
	// unpublished says that the descriptor may have been missing from the directory when the replica was opened.
	unpublished bool
	opened      time.Duration
	// audited is when the replica last made sure that it is still a member.
	audited time.Duration
}

// view is what other goroutines see of a replica. It never changes once published.
type view struct {
	route   *wire.Route
	holder  *holder.Holder
	retired bool
	leaving bool
	// changed is closed when the next view is published.
	changed chan struct{}
}

// Open returns the replica whose applied state is m. It may be called on any goroutine.
func Open(env *Env, m command.Machine) (*Replica, error) {
	r, err := openBare(env, m)
	return r, cmp.Or(err, r.loadRecords())
}

// openBare leaves the records to its caller.
func openBare(env *Env, m command.Machine) (*Replica, error) {
	d := m.State.Range
	r := &Replica{env: env, machine: m, id: raftlog.GroupID{Range: d.Id, Serial: d.ReplicaOn(env.Store).Serial}}
	r.backing = lease.NewBacking(r.peer)
	r.opened, r.audited, r.unpublished, r.unusual = env.Mono(), env.Mono(), true, true
	r.hedges.received = r.opened
	r.saved = m.Progress.Index
	r.lacksEntry.Store(env.Log.Group(r.id).SpoiledAfter(m.Progress.Index))
	r.noteHeavy()
	r.publish()
	var err error
	r.group, err = consensus.Open(env.Log, r.id, &r.machine)
	if env.Births.recent(d) {
		r.vouch(0)
	}
	return r, err
}

func (r *Replica) peer(store wire.StoreID) lease.Peer { return r.env.Liveness.Peer(store) }

func (r *Replica) desc() *wire.Descriptor { return r.machine.State.Range }

func (r *Replica) publish() {
	next := &view{
		route:   &wire.Route{Range: r.desc(), Holder: r.hint.Holder, Term: r.hint.Term},
		retired: r.retired,
		leaving: r.election.leaving,
		changed: make(chan struct{}),
	}
	if r.busy { // The state may be that of a freeze or a merge which has yet to take effect.
		next.route.Range = r.Route().Range
	}
	if r.lead != nil && r.holderTerm == r.lead.Term {
		next.holder = r.holder
	}
	r.serving.Store(next.holder)
	if old := r.view.Swap(next); old != nil {
		close(old.changed)
		r.env.Host.ViewChanged()
	}
	r.env.Published.Add(1)
}

func (r *Replica) setHint(hint lease.ID) {
	if hint == r.hint {
		return
	}
	if hint.Holder != 0 && hint.Holder != r.env.Store && hint.Term == r.election.ledTerm+1 && r.election.ledTerm != 0 {
		r.env.Host.Moved(&wire.Move{Range: r.id.Range, Start: r.desc().Start, Holder: hint.Holder, Term: hint.Term})
	}
	if r.hint = hint; hint.Holder != 0 {
		r.trust.heldUp.Store(false)
		r.election.leaving = false
	}
	r.publish()
}

// ID names the replica in the log. It may be called on any goroutine.
func (r *Replica) ID() raftlog.GroupID { return r.id }

// Route returns what the replica knows of its range. It may be called on any goroutine.
func (r *Replica) Route() *wire.Route { return r.view.Load().route }

// Holder returns the holder if the lease is here, or nil. It may be called on any goroutine.
func (r *Replica) Holder() *holder.Holder { return r.serving.Load() }

// Urgent reports whether, since the last tick, transactions have queued for a key of the range. Each then
// waits for the last one's replication, so no step of that should wait for a batch to fill. It may be
// called on any goroutine.
func (r *Replica) Urgent() bool { return r.urgent.Load() }

// wake has the loop take the holder's proposals.
func (r *Replica) wake(urgent bool) {
	if urgent {
		r.urgent.Store(true)
	}
	r.env.Host.Post(r, nil)
}

// Serve makes one try at a call. It may be called on any goroutine. A call that meets a handoff or an
// election is held until the replica knows where to send it (L7).
func (r *Replica) Serve(c *holder.Call) holder.Wait {
	v := r.view.Load()
	wait := holder.Until(nil)
	if v.holder != nil {
		if wait = v.holder.Serve(c); !wait.Pending() && !wait.Parked {
			r.traffic.note(c)
		}
		if wait.ForPermit && (r.cutOff(v.route.Range) || r.env.Permits.Stuck()) {
			return sendAway(c, v.route.Range)
		}
		if !wait.Unserved {
			return wait
		}
	} else {
		r.want(v.route.Holder)
		if c.Request.Hedge && !r.staysCutOff(v.route.Range) {
			r.offerHedge(c)
			return holder.Wait{}
		}
		if held := r.holdsAgainst(v.route, c); !held && v.route.Holder != 0 && v.route.Holder != r.env.Store {
			c.Done(&wire.Response{Redirect: true, Routes: []*wire.Route{v.route}})
			return holder.Wait{}
		}
	}
	if r.staysCutOff(v.route.Range) || r.leftOut(v.route, c) {
		return sendAway(c, v.route.Range)
	}
	if (v.route.Holder == r.env.Store || v.leaving) && c.Request.TransferLease == nil && !r.Urgent() {
		// A handoff keeps to the beat until somebody waits for it.
		r.wake(true)
	}
	if v.retired {
		// The keys are about to be found under another replica.
		wait.For = time.Millisecond
	}
	wait.On, wait.Unserved = v.changed, true
	return wait
}

// Peek is [holder.Holder.Peek] if the lease is here. It may be called on any goroutine.
func (r *Replica) Peek(p *holder.Peeker, key []byte) (v rows.Entry, at hlc.Timestamp, ok bool) {
	if h := r.Holder(); h != nil {
		if v, at, ok = h.Peek(p, key); ok {
			r.traffic.count(key, 0)
		}
	}
	return v, at, ok
}

// Never is when a sleeping replica's next tick is due.
const Never = time.Duration(math.MaxInt64)

// routineTime is how long a leader whose entries flow steadily may go without a look at its followers.
const routineTime = 200 * time.Millisecond

func (r *Replica) routine() bool {
	return !r.unusual && r.group != nil && r.group.Steady() && !r.Urgent()
}

// NextTick returns by when Tick must be called, now that the replica has come to rest after messages or proposals.
func (r *Replica) NextTick(now time.Duration) time.Duration {
	routine := r.routine()
	if !routine && r.lead != nil {
		r.lead.calm.until = 0
	}
	switch r.unusual = false; {
	case routine && r.lead == nil && r.holder == nil:
		return Never
	case routine && r.lead != nil && now >= r.lead.promptUntil && now < r.lead.proposed+routineTime:
		return now + routineTime
	}
	return now
}

// Tick does what is due at the monotonic time now, and returns when it should next be called. It must
// be called sooner if NextTick says so, a function is posted to the replica, or support between stores changes.
func (r *Replica) Tick(now time.Duration) (due time.Duration) {
	r.relax()
	switch {
	case r.group == nil:
		return Never
	case r.lead != nil:
		return r.leadTick(now)
	}
	return r.followTick(now)
}

// Close answers the calls that still wait for the replica. Its loop must have ended.
func (r *Replica) Close() {
	r.resign()
	r.dropHolder(false)
	r.declineHedges()
}
