package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill"
)

var shapeCount = flag.Int("shapes", 12, "how many shapes of traffic to draw from -stage-seed")

// use is what a transaction does with a key.
type use string

const (
	reads    use = "read"
	scans    use = "scan"
	changes  use = "read+write"
	locks    use = "lock+write"
	replaces use = "write"
	counts   use = "add"
)

// habit is what some callers do, each time with keys picked at random.
type habit struct {
	uses           []use
	oneShot, ownID bool
	think          time.Duration
	// hasty callers cancel at a random moment.
	hasty bool
}

func drawHabit(r *rand.Rand, keys int) habit {
	h := habit{oneShot: r.IntN(3) == 0, ownID: r.IntN(3) == 0, hasty: r.IntN(5) == 0, think: time.Duration(r.IntN(2)*r.IntN(20)) * time.Millisecond}
	choices := []use{reads, scans, changes, changes, locks, locks, replaces, replaces}
	if h.oneShot {
		choices = []use{reads, replaces, counts}
	}
	for range 1 + r.IntN(min(keys, 5)) {
		h.uses = append(h.uses, choices[r.IntN(len(choices))])
	}
	return h
}

func (h habit) call(ctx context.Context, db *waybill.DB, keys [][]byte) error {
	if h.oneShot {
		return h.exec(ctx, db, keys)
	}
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		for i, u := range h.uses {
			var err error
			switch u {
			case reads, changes:
				_, err = tx.Get(keys[i])
			case locks:
				_, err = tx.GetForUpdate(keys[i])
			case scans:
				for _, failure := range tx.Scan(waybill.Prefix(string(keys[i]))) {
					err = failure
				}
			default:
			}
			if err != nil && !errors.Is(err, waybill.ErrNotFound) {
				return err
			}
			if u != reads && u != scans {
				_ = tx.Put(keys[i], number()) // A failure fails the commit too.
			}
		}
		time.Sleep(h.think)
		return nil
	})
	return err
}

func (h habit) exec(ctx context.Context, db *waybill.DB, keys [][]byte) error {
	txn := waybill.NewTxn()
	if h.ownID {
		txn.WithID(string(number()))
	}
	for i, u := range h.uses {
		switch u {
		case reads:
			txn.Get(keys[i])
		case counts:
			txn.Add(keys[i], 1)
		default:
			txn.Put(keys[i], number())
		}
	}
	_, err := db.Exec(ctx, txn)
	return err
}

// chores may split at the keys, and import them.
func (s stage) chores(r *rand.Rand, keys [][]byte) *crowd {
	r = rand.New(rand.NewPCG(r.Uint64(), 0))
	return s.crowd(r.IntN(2), func(ctx context.Context, _ int) (err error) {
		time.Sleep(time.Duration(r.Int64N(int64(time.Second))))
		began, key := time.Now(), keys[r.IntN(len(keys))]
		if r.IntN(2) == 0 {
			err = s.db.Split(ctx, key)
		} else {
			_, err = s.db.ImportRows(ctx, func(yield func(waybill.Row, error) bool) {
				for _, key := range keys {
					if !yield(waybill.Row{Key: key, Value: number()}, nil) {
						return
					}
				}
			}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
		}
		assert.NoError(s.t, err)
		assert.Less(s.t, time.Since(began), 10*time.Second, "a split or an import")
		return err
	})
}

// P10, X10: in a healthy cluster, whatever the traffic, a call waits for no more than a turn of each other caller.
func TestEveryShapeOfTrafficGetsThrough(t *testing.T) {
	const turn, slack = 100 * time.Millisecond, time.Second
	onStage(t, 3, func(s stage) {
		ranges, handles := numbered(6), s.handles(8)
		s.spread(ranges...)
		for shape := range uint64(*shapeCount) { //nolint:gosec // A count.
			r := rand.New(rand.NewPCG(*stageSeed, shape))
			keys, spanned := make([][]byte, 2+r.IntN(7)), 1+r.IntN(len(ranges))
			for i := range keys {
				keys[i] = fmt.Append(nil, ranges[i%spanned], "/", shape, "/", i)
			}
			habits := make([]habit, 1+r.IntN(4))
			for i := range habits {
				habits[i] = drawHabit(r, len(keys))
			}
			dice, clients := make([]*rand.Rand, 2+r.IntN(40)), 1+r.IntN(len(handles))
			for i := range dice {
				dice[i] = rand.New(rand.NewPCG(r.Uint64(), 0))
			}
			bound, name := slack+time.Duration(len(dice))*turn, fmt.Sprintf("shape %d: %d callers, %d keys in %d ranges, %+v", shape, len(dice), len(keys), spanned, habits)
			var failed atomic.Bool
			callers := s.crowd(len(dice), func(ctx context.Context, caller int) error {
				h, r, mine := habits[caller%len(habits)], dice[caller], make([][]byte, len(keys))
				for i, j := range r.Perm(len(keys)) {
					mine[i] = keys[j]
				}
				ctx, cancel := context.WithCancel(ctx)
				defer cancel()
				if h.hasty {
					defer time.AfterFunc(time.Duration(r.Int64N(int64(3*turn))), cancel).Stop()
				}
				err := h.call(ctx, handles[caller%clients], mine)
				if err != nil && !errors.Is(ctx.Err(), context.Canceled) && !failed.Swap(true) {
					s.t.Errorf("%s: %v", name, err)
				}
				time.Sleep(time.Duration(r.Int64N(int64(turn / 10))))
				return err
			})
			chores := s.chores(r, keys)
			done := callers.during(bound + slack)
			chores.disperse()
			callers.disperse()
			longest := time.Duration(callers.longest.Load())
			s.t.Logf("%d calls, the longest %v of %v, in %s", done, longest.Round(time.Millisecond), bound, name)
			assert.Less(s.t, longest, bound, name)
		}
	})
}
