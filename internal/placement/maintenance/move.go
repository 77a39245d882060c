package maintenance

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

const (
	// busyPeriod is how soon a cycle follows the end of a move, and retryPeriod how soon it follows
	// one in which a range lacked replicas that it could have had.
	busyPeriod  = 20 * time.Millisecond
	retryPeriod = 100 * time.Millisecond

	// restShare is how much longer than a cycle took the mover rests after it, since it reads every replica.
	restShare = 25

	// placedRest is how long a lease stays where an operator put it.
	placedRest = time.Minute

	// youngTime is how long a replica counts as young after it split or arrived, and growingTime after it grew fast.
	youngTime, growingTime = 4 * time.Second, 15 * time.Second

	// A store is strained while it loses more than this part of its time, as a divisor, and for strainTime after.
	strainShare = 5
	strainTime  = time.Second

	leaseMoveTimeout = 5 * time.Second
	// replicaMoveTimeout has to allow for a paced snapshot that waits behind others. A move goes on beyond it while a
	// copy is on its way that has lasted longCopy, and so is not one that keeps failing.
	replicaMoveTimeout = 15 * time.Minute
	longCopy           = 10 * time.Second
)

// mover runs the planner and its moves. Only its own goroutine touches it.
type mover struct {
	*Maintainer
	planner *balance.Planner
	started time.Time
	running map[uint64]runningMove
	ended   chan endedMove
	// ranges is kept from cycle to cycle only for its room.
	ranges []balance.Range
	// routes has the route of each of ranges.
	routes []*wire.Route
	// given has, by range, the route under which a lease was given away. A replica that waits for its disk goes on showing that
	// route and lease. Were it believed, each further move would take the lease from its real holder.
	given map[uint64]*wire.Route
	// lost is what the store had lost when it was last looked at, which is when it was found to be strained or not.
	lost     time.Duration
	looked   time.Time
	strained bool
}

type runningMove struct {
	balance.Move
	route  *wire.Route
	cancel context.CancelFunc
}

type endedMove struct {
	balance.Move
	// late is how long after its delay it began.
	late time.Duration
	err  error
}

func newMover(k *Maintainer) *mover {
	planner := balance.NewPlanner(k.Members.Self(), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	planner.Still = k.NoLevelling
	return &mover{
		Maintainer: k,
		planner:    planner,
		started:    time.Now(),
		looked:     time.Now(),
		running:    map[uint64]runningMove{},
		given:      map[uint64]*wire.Route{},
		ended:      make(chan endedMove),
	}
}

func (m *mover) run(ctx context.Context, measured <-chan struct{}) {
	for ctx.Err() == nil {
		changed := m.Members.Changed()
		began := time.Now()
		pause := m.runCycle(ctx)
		m.wait(ctx, m.restAfter(time.Since(began)), pause, changed, measured)
	}
	for len(m.running) > 0 {
		m.end(<-m.ended)
	}
}

// restAfter returns the least time between a cycle and the next. A store that is handing all its leases off hardly rests,
// since each cycle starts only a few of those moves, and the node may be waiting to stop.
func (m *mover) restAfter(took time.Duration) time.Duration {
	if !m.planner.Evacuating() {
		took *= restShare
	}
	return min(max(busyPeriod, took), period)
}

// wait takes in the moves that end until the next cycle is due. News brings that forward.
func (m *mover) wait(ctx context.Context, least, pause time.Duration, changed, measured <-chan struct{}) {
	soon := time.Now().Add(least)
	due := time.NewTimer(pause)
	defer due.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-due.C:
			return
		case <-changed:
			changed = nil
		case <-measured:
		case ended := <-m.ended:
			m.end(ended)
		}
		due.Reset(time.Until(soon))
	}
}

// runCycle starts the moves that are called for, and returns when the next cycle is due at the latest.
func (m *mover) runCycle(ctx context.Context) time.Duration {
	cluster, live := m.cluster()
	now, next := time.Now(), 2*longestPeriod
	given := m.given
	m.ranges, m.routes, m.given = m.ranges[:0], m.routes[:0], map[uint64]*wire.Route{}
	defer func() { clear(m.ranges); clear(m.routes) }()
	for info := range m.Store.EachRange() {
		if id := info.Route.Range.Id; given[id] == info.Route {
			info.Held, m.given[id] = false, info.Route
		}
		m.routes = append(m.routes, info.Route)
		u := m.meter.ofNth(len(m.ranges), info)
		m.ranges = append(m.ranges, balance.Range{
			Descriptor: info.Route.Range, Held: info.Held, Unheld: info.Route.Holder == 0, Placed: now.Sub(info.Placed) < placedRest,
			Load: u.load, Writes: u.writes, Bytes: float64(u.bytes), Fresh: u.readings == 0,
			Young: u.Route == nil || now.Sub(u.shaped) < youngTime || now.Sub(u.grown) < growingTime,
		})
		if info.Held && len(info.Route.Range.Replicas) < min(live, cluster.Wanted(info.Route.Range)) {
			next = retryPeriod
		}
	}
	for _, move := range m.running {
		next = min(next, period)
		if move.Add != 0 && !m.Members.Live(move.Add) || m.planner.HoldsUpDrain(cluster, move.Move) {
			move.cancel()
		}
	}
	for _, move := range m.planner.Plan(time.Since(m.started), cluster, m.ranges, m.isStrained() || m.NoLevelling) {
		m.start(ctx, move)
	}
	return next
}

func (m *mover) isStrained() bool {
	if elapsed := time.Since(m.looked); elapsed >= strainTime {
		lost := m.Store.Lost()
		m.strained, m.lost, m.looked = lost-m.lost > elapsed/strainShare, lost, time.Now()
	}
	return m.strained
}

func (m *mover) start(ctx context.Context, move balance.Move) {
	ctx, cancel := context.WithCancel(ctx)
	at := slices.IndexFunc(m.routes, func(r *wire.Route) bool { return r.Range.Id == move.Range.Id })
	m.running[move.Range.Id] = runningMove{move, m.routes[at], cancel}
	go func() {
		defer cancel()
		due := time.Now().Add(move.Delay)
		ended := endedMove{Move: move, err: pace.Wait(ctx, move.Delay)}
		ended.late = time.Since(due)
		if ended.err == nil {
			ended.err = m.carryOut(ctx, move)
		}
		m.ended <- ended
	}()
}

func (m *mover) carryOut(ctx context.Context, move balance.Move) error {
	if m.AwaitHandOn != nil {
		m.AwaitHandOn(ctx, move.Range, move.Remove)
	}
	if err := m.lend(ctx, move.Range, move.Via); err != nil {
		return err
	}
	if move.ChangesReplicas() {
		change := &wire.ChangeReplicas{Add: move.Add, Remove: move.Remove, Generation: move.Range.Generation}
		if err := m.change(ctx, move.Range, change); err != nil {
			return err
		}
	}
	return m.lend(ctx, move.Range, move.LeaseTo)
}

// change asks for a change of a range's replicas, for as long as that is getting anywhere.
func (m *mover) change(ctx context.Context, d *wire.Descriptor, change *wire.ChangeReplicas) error {
	for {
		began := time.Now()
		_, err := m.ask(ctx, replicaMoveTimeout, &wire.Request{Key: d.Start, ChangeReplicas: change})
		if err == nil || time.Since(began) < replicaMoveTimeout || m.Store.Copying(d.Id) < longCopy {
			return err
		}
	}
}

// lend moves a range's lease to a store, if one is named.
func (m *mover) lend(ctx context.Context, d *wire.Descriptor, to wire.StoreID) (err error) {
	if to != 0 {
		_, err = m.ask(ctx, leaseMoveTimeout, &wire.Request{Key: d.Start, TransferLease: &wire.TransferLease{Store: to, Automatic: true}})
	}
	return err
}

func (m *mover) end(move endedMove) {
	if move.err == nil && move.LeaseTo != 0 {
		m.given[move.Range.Id] = m.running[move.Range.Id].route
	}
	delete(m.running, move.Range.Id)
	if move.Delay > 0 {
		m.planner.Began(move.late)
	}
	m.planner.Done(time.Since(m.started), move.Move, move.err == nil)
	// Moves are many, and failures usual: any other change of the range refuses them.
	m.Logger.LogAttrs(context.Background(), slog.LevelDebug, "move ended",
		slog.Uint64("range", move.Range.Id), slog.String("why", move.Why), slog.Any("error", move.err),
		node("lease_to", move.LeaseTo), node("add", move.Add), node("remove", move.Remove))
}

// node is a log attribute that is left out if there is no store.
func node(name string, store wire.StoreID) slog.Attr {
	if store == 0 {
		return slog.Attr{}
	}
	return slog.Uint64(name, uint64(wire.NodeOf(store)))
}
