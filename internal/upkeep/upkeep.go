// Package upkeep keeps a node's ranges replicated, balanced and of a workable size. It carries out
// what package balance decides, with the same requests that an operator could send.
//
// It keeps nothing on disk. A range finishes or undoes a change whose asker went away, and the next
// round plans afresh from what it sees.
package upkeep

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/span"
	"github.com/tallowmere/waybill/internal/store"
)

// Members is the gossiped member table.
type Members interface {
	Self() wire.StoreID
	// Members lists every node's latest store, in order of node number.
	Members() []*wire.Member
	Live(wire.StoreID) bool
	// Changed returns a channel that is closed at the next change.
	Changed() <-chan struct{}
}

// Router sends requests to ranges' holders.
type Router interface {
	Do(context.Context, *wire.Request) (*wire.Response, error)
	Split(ctx context.Context, key []byte, pinned bool) error
}

// Engine measures this store's data.
type Engine interface {
	Size(span.Span) (uint64, error)
	SplitKey(span.Span) ([]byte, error)
}

// Config is what upkeep works with. Limits left at zero take their defaults.
type Config struct {
	Members Members
	// Ranges lists this store's replicas.
	Ranges func() []store.RangeInfo
	Router Router
	Engine Engine
	Logger *slog.Logger

	// SplitBytes is the size on disk above which a range is split. The default is 512 MiB.
	SplitBytes uint64
	// DeadAfter is how long a node may be silent before its replicas are rebuilt elsewhere. The
	// default is five minutes.
	DeadAfter time.Duration
}

// period is how often a node with nothing to do looks at its ranges.
const period = time.Second

// Run works until ctx ends, and returns once all that it started has stopped.
func Run(ctx context.Context, c Config) {
	c.SplitBytes = cmp.Or(c.SplitBytes, 512<<20)
	c.DeadAfter = cmp.Or(c.DeadAfter, 5*time.Minute)
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	var loops sync.WaitGroup
	loops.Go(func() { newMover(c).run(ctx) })
	loops.Go(func() { splitLarge(ctx, c) })
	loops.Wait()
}
