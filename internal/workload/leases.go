package workload

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/workload/driver"
	"github.com/tallowmere/waybill/internal/workload/ledger"
)

const (
	moveLimit     = 2 * time.Second
	relistEvery   = 2 * time.Second
	movesInFlight = 256
	// busiestKeys is how many of the most popular shipments mark their ranges as the busiest.
	busiestKeys = 8
	aimedShare  = 0.1
)

// mover moves leases between the replicas of the run's ranges.
type mover struct {
	db     *waybill.DB
	ledger *ledger.Ledger
	span   waybill.Span

	done, failed atomic.Int64

	mu     sync.Mutex
	ranges []waybill.Range
	listed time.Time // when the listing of ranges began
	moving map[uint64]bool
	moved  map[uint64]lastMove
}

type lastMove struct {
	to int
	at time.Time
}

func (m *mover) run(ctx context.Context, perSecond float64) {
	m.moving, m.moved = map[uint64]bool{}, map[uint64]lastMove{}
	defer background(ctx, m.keepListing)()
	var moves errgroup.Group
	moves.SetLimit(movesInFlight)
	// The burst makes up for the ticks that a coarse timer or a busy machine skips.
	for pace := rate.NewLimiter(rate.Limit(perSecond), 1+int(perSecond/20)); pace.Wait(ctx) == nil; {
		if r, target, ok := m.choose(); ok {
			moves.Go(func() error {
				m.move(ctx, r, target)
				return nil
			})
		}
	}
	_ = moves.Wait() // failures are counted, not returned
}

func (m *mover) keepListing(ctx context.Context) {
	for {
		began := time.Now()
		if ranges, err := driver.Ranges(ctx, m.db, m.span); err == nil {
			m.mu.Lock()
			m.ranges, m.listed = ranges, began
			m.mu.Unlock()
		}
		if sleep(ctx, relistEvery) != nil {
			return
		}
	}
}

// choose picks a range that is not being moved, and a replica other than its holder.
func (m *mover) choose() (r waybill.Range, target int, ok bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	aimed := rand.Float64() < aimedShare
	for range min(len(m.ranges), busiestKeys) {
		i := rand.IntN(len(m.ranges))
		if aimed {
			key := m.ledger.HotKey(rand.Uint32N(busiestKeys))
			i = max(sort.Search(len(m.ranges), func(i int) bool { return bytes.Compare(m.ranges[i].Span.From, key) > 0 })-1, 0)
		}
		r = m.ranges[i]
		holder := r.Leaseholder
		if last := m.moved[r.ID]; last.at.After(m.listed) {
			holder = last.to
		}
		others := slices.DeleteFunc(slices.Clone(r.Replicas), func(node int) bool { return node == holder })
		if !m.moving[r.ID] && len(others) > 0 {
			m.moving[r.ID] = true
			return r, others[rand.IntN(len(others))], true
		}
	}
	return r, 0, false
}

func (m *mover) move(ctx context.Context, r waybill.Range, target int) {
	ctx, cancel := context.WithTimeout(ctx, moveLimit)
	defer cancel()
	err := m.db.TransferLease(ctx, r.Span.From, target)
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.moving, r.ID)
	if err != nil {
		m.failed.Add(1)
		return
	}
	m.done.Add(1)
	m.moved[r.ID] = lastMove{to: target, at: time.Now()}
}
