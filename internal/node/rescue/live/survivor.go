// Package live recovers the ranges that have lost their majority while all survivors run, and their other ranges serve.
//
// A [Coordinator] on any node leads each node's [Survivor] through the steps of [wire.RecoveryStep]. It keeps no state,
// so after any failure the operator repeats the command. The rules are R23 and R24 of package rescue.
package live

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/rescue/share"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

const (
	// attemptsGrace lets the attempts that are under way finish, so that ending them costs no request any time.
	attemptsGrace = time.Second
	// ledFor is how long after a step the recovery counts as under way. It is more than the wait for the lost nodes' lease.
	ledFor = time.Minute
	// askEvery spaces a store's questions whether its plan has begun.
	askEvery = time.Second
)

// Config is what a survivor needs of its node before the store runs.
type Config struct {
	Store   share.Store
	Members *member.Table
	Gate    *rewind.Gate
	Clock   *hlc.Clock
	Dial    enrol.Dial
	Logger  *slog.Logger
}

// Node is what it needs once that runs.
type Node struct {
	Jobs *job.Manager
	// Greet returns nil if another store has checked this one's disk (R4).
	Greet func(context.Context, wire.StoreID) error
}

// Survivor is one running store's part in recoveries. It implements [holder.Recovery].
type Survivor struct {
	wire.UnimplementedSurvivorsServer
	Config
	node     Node
	replicas *store.Store

	// attemptsEnded is nil unless a recovery has given stores up. A start counts as such an end, so no disk need keep it.
	attemptsEnded atomic.Pointer[time.Time]
	// led is when a coordinator last had it take a step that changes something, or nil if that recovery is over.
	led atomic.Pointer[time.Time]
	// pending is its share, which is never changed, or nil.
	pending atomic.Pointer[share.Share]
	// prepared is signalled when it gets one.
	prepared chan struct{}
	// open ends when the node stops, and with it any step.
	open  context.Context
	close context.CancelFunc

	// turn is held by each step, and guards the rest.
	turn     chan struct{}
	lost     lostStores
	withheld *store.Withheld
	// wanted are the keys that shares have been about.
	wanted span.Set
	// endedFor are the lost stores for which this run has last ended attempts.
	endedFor []wire.StoreID
	// inherited says that the share was on the disk at the start, and that disk may be an old one.
	inherited bool
	// ticket names the last claim, of which claimed is the survey.
	ticket  uint64
	claimed *rescue.Survey
}

// Open reads what an earlier run has left. It finishes a share that was begun, so the store must not run yet.
func Open(ctx context.Context, cfg Config) (_ *Survivor, err error) {
	s := &Survivor{Config: cfg, turn: make(chan struct{}, 1), prepared: make(chan struct{}, 1)}
	s.open, s.close = context.WithCancel(context.Background())
	if s.lost, err = loadLost(cfg.Store); err != nil {
		return nil, err
	}
	s.Members.Expect(s.lost.Expected)
	s.Members.GiveUp(s.lost.GivenUp)
	if len(s.Members.GivenUp()) > 0 {
		s.attemptsEnded.Store(new(time.Now()))
	}
	own, err := share.Load(cfg.Store.Disk, cfg.Store.Paths)
	switch {
	case own == nil || err != nil:
	case s.hasBegun(own):
		err = own.CarryOut(ctx, cfg.Store, 0) // The clock may be wrong at a start.
	default:
		s.pending.Store(own)
		s.inherited = true
	}
	return s, err
}

func (s *Survivor) hasBegun(own *share.Share) bool { return s.Gate.Order().Plan == own.Order.Plan }

// Attach withholds again what a share that has not begun is to change. The store must have had no message yet.
func (s *Survivor) Attach(ctx context.Context, replicas *store.Store) (err error) {
	s.replicas, s.Store.Odd = replicas, replicas.OddKeys()
	if own := s.pending.Load(); own != nil {
		s.withheld, err = replicas.Withhold(ctx, own.Withheld)
	}
	return err
}

// Serve must come before any step. It returns a task that carries a share out once another survivor has begun it, since no
// coordinator may be left to say so. No step is taken after that has ended.
func (s *Survivor) Serve(node Node) func(context.Context) {
	s.node = node
	return func(ctx context.Context) {
		defer func() {
			s.close()
			s.turn <- struct{}{}
		}()
		for ctx.Err() == nil {
			if s.pending.Load() == nil {
				select {
				case <-s.prepared:
				case <-ctx.Done():
				}
			}
			if own := s.pending.Load(); pace.Sleep(ctx, askEvery) && own != nil && own == s.pending.Load() && s.isBegun(ctx, own) {
				step := &wire.RecoveryStep{Kind: wire.RecoveryStep_CARRY_OUT, Plan: own.Order.Plan, Begun: true}
				if _, err := s.take(ctx, step); err != nil && !errors.Is(err, ctx.Err()) {
					s.Logger.Warn("cannot carry out the recovery yet", "error", err)
				}
			}
		}
	}
}

func (s *Survivor) isBegun(ctx context.Context, own *share.Share) bool {
	var addresses []string
	for _, survivor := range own.Survivors {
		if address, known := s.Members.Address(survivor); known {
			addresses = append(addresses, address)
		}
	}
	return slices.ContainsFunc(s.Dial.Identify(ctx, addresses), func(seen enrol.Sighting) bool {
		return seen.GetCluster() == s.Members.Cluster() && seen.Roll.GetCarriedOut() && seen.Roll.Plan == own.Order.Plan
	})
}

// Outdates goes by the monotonic clock, so that a wrong time leaves nothing behind.
func (s *Survivor) Outdates(born hlc.Timestamp) bool {
	ended := s.attemptsEnded.Load()
	if ended == nil {
		return false
	}
	ago, margin := time.Since(*ended), hlc.MaxOffset
	if ago <= attemptsGrace {
		// A start may come after the survey that has bounded the commits in doubt. The attempts from before are then older than a lease.
		margin = -member.LeaseEndsWithin(1) / 2
	}
	return born <= hlc.Add(s.Clock.Trusted(), margin-ago)
}

// lastOutdated returns a time at or above each commit that the store has decided for an attempt which it now outdates.
func (s *Survivor) lastOutdated() hlc.Timestamp {
	var ago time.Duration
	if ended := s.attemptsEnded.Load(); ended != nil {
		ago = time.Since(*ended)
	}
	return hlc.Add(s.Clock.Trusted(), attemptsGrace+2*hlc.MaxOffset-ago)
}

// Unmarked counts from when the store has its share, which is before any range serves under that plan.
func (s *Survivor) Unmarked() holder.Unmarked {
	if order := s.Unfinished(); order != nil {
		return holder.Unmarked{Doubt: order.Doubt, Lost: order.Lost, Until: order.Until}
	}
	return holder.Unmarked{}
}

// Unfinished returns the order of a recovery that the store has a part in, or nil. A share goes only after the gate has its order.
func (s *Survivor) Unfinished() *rewind.Order {
	if own := s.pending.Load(); own != nil {
		return &own.Order
	}
	return s.Gate.Unfinished()
}

var errUnderWay = api.Errorf(api.Code_UNAVAILABLE, "a recovery is under way: if 'waybill recover run' has ended, repeat it")

// UnderWay returns nil unless a recovery is. A node that joined meanwhile would know nothing of it.
func (s *Survivor) UnderWay() error {
	if led := s.led.Load(); s.Unfinished() != nil || led != nil && time.Since(*led) < ledFor {
		return errUnderWay
	}
	return nil
}

// Await returns nil once the cluster has carried out every order that the store has, or has a share of.
func (s *Survivor) Await(ctx context.Context) error {
	for s.pending.Load() != nil {
		if !pace.Sleep(ctx, askEvery/10) {
			return ctx.Err()
		}
	}
	return s.Gate.Await(ctx)
}
