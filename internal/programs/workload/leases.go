package workload

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	moveLimit = 2 * time.Second
	// busiestKeys is how many of the most popular shipments mark their ranges as the busiest.
	busiestKeys = 8
	aimedShare  = 0.1
	// drawsPerMove is how many ranges are tried for one that is not being moved already.
	drawsPerMove = 16
)

var errNoMove = errors.New("no range had a lease that was free to move")

// mover moves leases between the replicas of the run's ranges.
type mover struct {
	db     *waybill.DB
	ledger *ledger.Ledger

	done, failed, refused atomic.Int64

	moving sync.Map // by the index of the range's start
}

// run is an open loop too: every move that falls due is done or has failed within moveLimit.
func (m *mover) run(ctx context.Context, perSecond float64) {
	bounds := m.ledger.SplitKeys()
	var moves errgroup.Group
	moves.SetLimit(1 + int(perSecond*2*moveLimit.Seconds()))
	for started, n := time.Now(), 0.0; pace.Wait(ctx, time.Until(started.Add(time.Duration(n/perSecond*float64(time.Second))))) == nil; n++ {
		moves.Go(func() error {
			if m.move(ctx, bounds[:len(bounds)-1]) == nil {
				m.done.Add(1)
			} else {
				m.failed.Add(1)
			}
			return nil
		})
	}
	_ = moves.Wait() // failures are counted, not returned
}

// moveCounts has the moves that were done or failed, and the refusals after which another range was tried.
type moveCounts struct{ done, failed, refused int64 }

func (m *mover) since(before moveCounts) moveCounts {
	return moveCounts{m.done.Load() - before.done, m.failed.Load() - before.failed, m.refused.Load() - before.refused}
}

// move gives the lease of a range that is not being moved to a replica other than its holder.
func (m *mover) move(ctx context.Context, starts [][]byte) error {
	ctx, cancel := context.WithTimeout(ctx, moveLimit)
	defer cancel()
	aimed := rand.Float64() < aimedShare
	for draw := range drawsPerMove {
		i := rand.IntN(len(starts))
		key := starts[i]
		if aimed && draw < drawsPerMove/2 {
			key = m.ledger.HotKey(rand.Uint32N(busiestKeys))
			i = sort.Search(len(starts), func(i int) bool { return bytes.Compare(starts[i], key) > 0 }) - 1
		}
		// Two calls at once could both count one move.
		if _, busy := m.moving.LoadOrStore(i, true); busy {
			continue
		}
		err := m.db.MoveLease(ctx, key)
		m.moving.Delete(i)
		if !errors.Is(err, waybill.ErrRefused) {
			return err
		}
		m.refused.Add(1) // the other replicas are down or draining
	}
	return errNoMove
}
