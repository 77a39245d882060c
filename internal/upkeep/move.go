package upkeep

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/balance"
)

const (
	// busyPeriod is how soon a round follows the end of a move, and retryPeriod how soon it follows
	// one in which a range lacked replicas that it could have had.
	busyPeriod  = 20 * time.Millisecond
	retryPeriod = 100 * time.Millisecond

	// placedRest is how long a lease stays where an operator put it.
	placedRest = 10 * time.Minute

	leaseMoveTimeout = 5 * time.Second
	// replicaMoveTimeout has to allow for a paced snapshot that waits behind others.
	replicaMoveTimeout = 15 * time.Minute
)

// mover runs the planner and its moves. Only its own goroutine touches it.
type mover struct {
	Config
	planner *balance.Planner
	started time.Time
	// silent has the time at which each silent store was first seen to be so.
	silent  map[wire.StoreID]time.Time
	running map[uint64]runningMove
	ended   chan endedMove
}

type runningMove struct {
	balance.Move
	cancel context.CancelFunc
}

type endedMove struct {
	balance.Move
	err error
}

func newMover(c Config) *mover {
	return &mover{
		Config:  c,
		planner: balance.NewPlanner(c.Members.Self(), rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		started: time.Now(),
		running: map[uint64]runningMove{},
		ended:   make(chan endedMove),
	}
}

func (m *mover) run(ctx context.Context) {
	for ctx.Err() == nil {
		changed := m.Members.Changed()
		m.wait(ctx, m.round(ctx), changed)
	}
	for len(m.running) > 0 {
		m.end(<-m.ended)
	}
}

// wait takes in the moves that end until the next round is due. News brings that forward.
func (m *mover) wait(ctx context.Context, pause time.Duration, changed <-chan struct{}) {
	soon := time.Now().Add(busyPeriod)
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
		case ended := <-m.ended:
			m.end(ended)
		}
		due.Reset(time.Until(soon))
	}
}

// round starts the moves that are called for, and returns when the next round is due.
func (m *mover) round(ctx context.Context) time.Duration {
	stores, live := m.stores()
	next := period
	infos := m.Ranges()
	ranges := make([]balance.Range, len(infos))
	for i, info := range infos {
		ranges[i] = balance.Range{Descriptor: info.Route.Range, Held: info.Held, Placed: time.Since(info.Placed) < placedRest}
		if info.Held && len(info.Route.Range.Replicas) < min(live, balance.Replicas) {
			next = retryPeriod
		}
	}
	for _, move := range m.running {
		if move.Add != 0 && !m.Members.Live(move.Add) {
			move.cancel()
		}
	}
	for _, move := range m.planner.Plan(time.Since(m.started), balance.NewCluster(stores), ranges) {
		m.start(ctx, move)
	}
	return next
}

// stores returns the member table as the planner sees it, and how many stores are live.
func (m *mover) stores() (stores []balance.Store, live int) {
	silent := map[wire.StoreID]time.Time{}
	for _, member := range m.Members.Members() {
		s := balance.Store{
			ID: member.Store, Zone: member.Zone, Live: m.Members.Live(member.Store),
			Draining: member.State == wire.Member_DRAINING || member.ClockBad, Full: member.DiskFull,
			Replicas: int(member.Replicas), Leases: int(member.Leases),
		}
		if since, known := m.silent[s.ID]; s.Live {
			live++
		} else if known {
			silent[s.ID], s.Gone = since, time.Since(since) >= m.DeadAfter
		} else {
			silent[s.ID] = time.Now()
		}
		stores = append(stores, s)
	}
	// A node that hears nobody is the one that is cut off, and learns nothing of who is dead.
	if m.silent = silent; live <= 1 {
		m.silent = nil
	}
	return stores, live
}

func (m *mover) start(ctx context.Context, move balance.Move) {
	req, timeout := &wire.Request{Key: move.Range.Start}, replicaMoveTimeout
	if move.LeaseTo != 0 {
		req.TransferLease, timeout = &wire.TransferLease{Store: move.LeaseTo, Automatic: true}, leaseMoveTimeout
	} else {
		req.ChangeReplicas = &wire.ChangeReplicas{Add: move.Add, Remove: move.Remove, Generation: move.Range.Generation}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	m.running[move.Range.Id] = runningMove{move, cancel}
	go func() {
		defer cancel()
		_, err := m.Router.Do(ctx, req)
		m.ended <- endedMove{move, err}
	}()
}

func (m *mover) end(move endedMove) {
	delete(m.running, move.Range.Id)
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
