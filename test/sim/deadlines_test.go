package sim

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill"
)

func addToAll(ctx context.Context, db *waybill.DB, id string, keys ...string) error {
	txn := waybill.NewTxn()
	if id != "" {
		txn.WithID(id)
	}
	for _, key := range keys {
		txn.Add([]byte(key), 1)
	}
	_, err := db.Exec(ctx, txn)
	return err
}

// updateThreeRanges reads a third range, so that its parts are not prepared before the last commit has ended.
func updateThreeRanges(ctx context.Context, db *waybill.DB, locked string) error {
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		if _, err := tx.GetForUpdate([]byte(locked)); !errors.Is(err, waybill.ErrNotFound) && err != nil {
			return err
		}
		if _, err := tx.Get([]byte("m, unwritten")); !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return errors.Join(tx.Put([]byte(locked), number()), tx.Put([]byte("a"), number()), tx.Put([]byte("z"), number()))
	})
	return err
}

// hotShapes are commits across ranges that all want the same keys.
var hotShapes = map[string]func(context.Context, *waybill.DB) error{
	"two counters":      func(ctx context.Context, db *waybill.DB) error { return addToAll(ctx, db, "", "a", "z") },
	"one under own IDs": func(ctx context.Context, db *waybill.DB) error { return addToAll(ctx, db, string(number()), "a") },
	"two under own IDs": func(ctx context.Context, db *waybill.DB) error { return addToAll(ctx, db, string(number()), "a", "z") },
	"one lock":          func(ctx context.Context, db *waybill.DB) error { return updateThreeRanges(ctx, db, "a") },
	"locks of their own": func(ctx context.Context, db *waybill.DB) error {
		return updateThreeRanges(ctx, db, "a"+string(number()))
	},
	"different anchors": func(ctx context.Context, db *waybill.DB) error {
		keys := []string{"a", "m", "z"}
		first := rand.N(len(keys))
		return addToAll(ctx, db, "", keys[first], keys[(first+1)%len(keys)])
	},
}

// P10: the queue is longer than the deadline, so the oldest commit would apply just after its caller has left.
func TestMoreCallersWithDeadlinesKeepTheThroughputAcrossRanges(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "m", "z")
		handles := s.handles(200)
		var early atomic.Int64
		defer func() { assert.Zero(s.t, early.Load(), "calls failed for overload before their deadlines") }()
		for name, call := range hotShapes {
			successes := func(n int) int64 {
				callers := s.crowd(n, func(ctx context.Context, caller int) error {
					time.Sleep(rand.N(50 * time.Millisecond))
					ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
					defer cancel()
					err := call(ctx, handles[caller])
					if deadline, _ := ctx.Deadline(); err != nil && time.Now().Before(deadline) && errors.Is(err, waybill.ErrOverloaded) {
						early.Add(1)
					}
					return err
				})
				defer callers.disperse()
				time.Sleep(time.Second)
				return callers.during(time.Second)
			}
			few, many := successes(12), successes(len(handles))
			s.t.Log(name, few, many)
			assert.Greater(s.t, many, few*2/3, name)
		}
	})
}

// P10: the patient callers' queue is longer than the others' deadline, so those never come near its head.
func TestCommitsThatCannotGetTheirTurnInTimeAreRefusedInTime(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.spread("a", "m", "z")
		handles := s.handles(90)
		for _, name := range []string{"two counters", "one under own IDs"} {
			var refused, unknown atomic.Int64
			callers := s.crowd(len(handles), func(ctx context.Context, caller int) error {
				time.Sleep(rand.N(50 * time.Millisecond))
				if caller%3 == 0 {
					var cancel context.CancelFunc
					ctx, cancel = context.WithTimeout(ctx, 200*time.Millisecond)
					defer cancel()
				}
				err := hotShapes[name](ctx, handles[caller])
				if errors.Is(err, waybill.ErrOutcomeUnknown) {
					unknown.Add(1)
				} else if errors.Is(err, waybill.ErrOverloaded) {
					refused.Add(1)
				}
				return err
			})
			time.Sleep(2 * time.Second)
			callers.disperse()
			s.t.Log(name, refused.Load(), unknown.Load())
			assert.Less(s.t, 10*unknown.Load(), refused.Load(), name)
		}
	})
}
