// Package maintenance keeps a node's ranges replicated, balanced, of a workable size and free of old versions.
// It measures them, and carries out what package balance decides, with the same requests that an
// operator could send.
//
// It keeps nothing on disk. A range finishes or undoes a change whose asker went away, and the next
// cycle plans afresh from what it sees.
package maintenance

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/cluster/policy"
	"github.com/tallowmere/waybill/internal/ranges/store"
)

// Members is the gossiped member table.
type Members interface {
	Self() wire.StoreID
	// Everyone lists the latest store of every node that ever joined, in order of node number.
	Everyone() []*wire.Member
	Live(wire.StoreID) bool
	// Update edits this node's own record.
	Update(func(*wire.Member))
	Policy() *wire.Policy
	SetPolicy(*wire.Policy)
	// Changed returns a channel that is closed at the next change.
	Changed() <-chan struct{}
}

// Store is this node's replicas.
type Store interface {
	EachRange() iter.Seq[store.RangeInfo]
	// Stirred reports whether the replicas have done more than a few reads since the last call.
	Stirred() bool
	// Lost sums the time by which the store has been late for its replicas.
	Lost() time.Duration
	// Heard reports whether another store has answered a heartbeat lately.
	Heard(wire.StoreID) bool
	// Unheard returns the stores that share ranges with this one, and are not in touch with it.
	Unheard() []wire.StoreID
	// ShelfGaveWay reports whether an absent store would need copies if it came back now.
	ShelfGaveWay() bool
	// Copying returns for how long a copy of a range has been on its way, or zero.
	Copying(rangeID uint64) time.Duration
	Lookup(key []byte, reverse bool) *wire.Route
	Sample(key []byte, oneIn uint64, keys chan<- []byte) (stop func())
}

// Router sends requests to ranges' holders.
type Router interface {
	Do(context.Context, *wire.Request) (*wire.Response, error)
	Cut(ctx context.Context, key []byte, pinned bool) error
	Conn(context.Context, wire.StoreID) (grpc.ClientConnInterface, error)
	SteadyFor(age time.Duration, set hlc.Timestamp) hlc.Timestamp
}

// Engine measures this store's data, as far as that is flushed.
type Engine interface {
	Size(span.Span) (uint64, error)
	SplitKey(span.Span) ([]byte, error)
	Flush() error
}

// Holds is the history that backups need.
type Holds interface {
	// Limit returns how far the oldest readable time of a span may rise, which is wanted at most.
	Limit(s span.Span, wanted hlc.Timestamp) hlc.Timestamp
}

// Config is what maintenance works with.
type Config struct {
	Members Members
	Store   Store
	Router  Router
	Engine  Engine
	// Without Garbage, every range that is due is read.
	Garbage Garbage
	Logger  *slog.Logger
	// Defaults are the settings that apply where the policy has none.
	Defaults policy.Values
	// NoLevelling leaves only repairs and drains. It is for tests that place replicas or leases.
	NoLevelling bool
	// ThreeVoters gives five voters to no range unasked. It is for tests too.
	ThreeVoters bool
	// Cores defaults to those that the process may use.
	Cores func() int
	// ReadPolicy and ReadHolds read the cluster's own tables.
	ReadPolicy func(context.Context) (*wire.Policy, error)
	ReadHolds  func(context.Context) (Holds, error)
	// AwaitHandOn, if set, returns once a range's other voters have what a store knows only in memory, so that it may be removed.
	AwaitHandOn func(context.Context, *wire.Descriptor, wire.StoreID)
}

const (
	// period is how often a node looks at its ranges. Once they have done nothing for idlePeriod, it waits that
	// long, or half the time for which they have been idle, up to longestPeriod.
	period        = time.Second
	idlePeriod    = 5 * period
	longestPeriod = 30 * period
	// policyPeriod is how often the holder of the policy's row reads it.
	policyPeriod = 5 * time.Second
	// stepTimeout bounds a split, a page of a collection, or a read of the cluster's tables.
	stepTimeout = 30 * time.Second
)

// Maintainer does one node's maintenance. It serves wire.Maintenance.
type Maintainer struct {
	wire.UnimplementedMaintenanceServer
	Config
	meter   meter
	silence silence
}

// New returns a keeper that does nothing until it runs.
func New(c Config) *Maintainer {
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.Cores == nil {
		c.Cores = processCores
	}
	return &Maintainer{Config: c}
}

// Run works until ctx ends, and returns once all that it started has stopped.
func (k *Maintainer) Run(ctx context.Context) {
	var loops sync.WaitGroup
	measured := make(chan struct{}, 1)
	due := []chan struct{}{measured}
	loops.Go(func() { newMover(k).run(ctx, measured) })
	// The chores are apart, since each may wait for a range that is away.
	for _, chore := range []func(context.Context){k.splitLarge, k.splitCrowded, k.splitBusy, k.spreadOwnIDs, k.mergeQuiet, (&collector{Maintainer: k}).runCycle} {
		signal := make(chan struct{}, 1)
		due = append(due, signal)
		loops.Go(func() { upon(ctx, signal, chore) })
	}
	loops.Go(func() { pace.Every(ctx, policyPeriod, func() { k.spreadPolicy(ctx) }) })
	k.keepMeasuring(ctx, due)
	loops.Wait()
}

// keepMeasuring measures the replicas, and then says that the chores are due. A walk over all replicas
// is most of what an idle node does, so it is rare unless one has stirred or the members have changed.
func (k *Maintainer) keepMeasuring(ctx context.Context, due []chan struct{}) {
	k.measure(ctx)
	stirred, measured, changed := time.Now(), time.Now(), k.Members.Changed()
	pace.Every(ctx, period, func() {
		if latest := k.Members.Changed(); k.Store.Stirred() || latest != changed {
			stirred, changed = time.Now(), latest
		}
		if idle := time.Since(stirred); idle > idlePeriod && time.Since(measured) < min(max(idle/2, idlePeriod), longestPeriod)-period/2 {
			return
		}
		measured = time.Now()
		k.measure(ctx)
		for _, signal := range due {
			pace.Signal(signal)
		}
	})
}

func upon(ctx context.Context, signal <-chan struct{}, chore func(context.Context)) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-signal:
			chore(ctx)
		}
	}
}

func (k *Maintainer) settings() policy.Values { return k.Defaults.With(k.Members.Policy()) }

// spreadPolicy makes up for a node that changed the policy and died before it told another.
func (k *Maintainer) spreadPolicy(ctx context.Context) {
	if k.Store.Lookup(policy.Key(), false).GetHolder() != k.Members.Self() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if p, err := k.ReadPolicy(ctx); err == nil {
		k.Members.SetPolicy(p)
	}
}

func (k *Maintainer) ask(ctx context.Context, timeout time.Duration, req *wire.Request) (*wire.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return k.Router.Do(ctx, req)
}

// stillHeld reports whether a range that was measured a moment ago is held here with the same bounds.
func (k *Maintainer) stillHeld(d *wire.Descriptor) bool {
	now := k.Store.Lookup(d.Start, false)
	return now.GetHolder() == k.Members.Self() && now.Range.Span().Equal(d.Span())
}

// failed logs a chore's error, unless the node is stopping.
func (k *Maintainer) failed(ctx context.Context, chore string, d *wire.Descriptor, err error) {
	if err != nil && ctx.Err() == nil {
		k.Logger.Warn("a range could not be "+chore+"; it will be tried again", "range", d.Id, "error", err)
	}
}
