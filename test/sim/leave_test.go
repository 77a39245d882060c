package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// This file follows a quick failover through to the callers of transactions.

// callerShapes make one transaction each, on two of the ranges.
var callerShapes = map[string]func(ctx context.Context, db *waybill.DB, one, other string) error{
	"lock": func(ctx context.Context, db *waybill.DB, one, _ string) error {
		_, err := rewrite(ctx, db, fmt.Sprint(one, "/", rand.IntN(10)), 0)
		return err
	},
	"parts": func(ctx context.Context, db *waybill.DB, one, other string) error {
		_, err := rewrite(ctx, db, one+"/0", 0, other+"/0")
		return err
	},
	"counter": func(ctx context.Context, db *waybill.DB, one, _ string) error {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error {
			if err := tx.Put(fmt.Append(nil, one, "/", rand.Int()), number()); err != nil {
				return err
			}
			return tx.Add([]byte("zzz"), 1)
		})
		return err
	},
	"own ID": func(ctx context.Context, db *waybill.DB, one, other string) error {
		_, err := db.Exec(ctx, waybill.NewTxn().WithID(fmt.Sprint(rand.Int())).Put([]byte(one+"/1"), number()).Put([]byte(other+"/2"), number()))
		return err
	},
}

// timeCalls makes 300 a second meanwhile, and returns how long they took, in order.
func (s stage) timeCalls(call func(context.Context) error, meanwhile func()) (took []time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	stop := keepCalling(time.Second/300, func(context.Context) {
		calls.Go(func() {
			began := time.Now()
			assert.NoError(s.t, call(s.within(patience)))
			mu.Lock()
			defer mu.Unlock()
			took = append(took, time.Since(began))
		})
	})
	meanwhile()
	stop()
	calls.Wait()
	slices.Sort(took)
	return took
}

func TestTransactionsLeaveASilentNode(t *testing.T) {
	for name, shape := range callerShapes {
		t.Run(name, func(t *testing.T) {
			onHedgedStage(t, func(s stage, ranges []string) {
				s.set("quick_failover", "on")
				s.slowDown(400 * time.Microsecond) // So each fault finds some commits under way.
				call := func(ctx context.Context) error {
					picked := rand.Perm(len(ranges))
					return shape(ctx, s.db, ranges[picked[0]], ranges[picked[1]])
				}
				s.timeCalls(call, func() { time.Sleep(time.Second) })
				for _, fault := range []struct {
					name  string
					begin func(*machine) (end func())
				}{
					{"pause", func(m *machine) func() { return s.network.block(s.pathsOf(m)) }},
					{"cut", func(m *machine) func() { return s.network.block(s.pathsToPeers(m)) }},
					{"kill", func(m *machine) func() { m.crash(); return func() { m.start(0) } }},
				} {
					took := s.timeCalls(call, func() {
						time.Sleep(200 * time.Millisecond)
						end := fault.begin(s.node(s.rangeOf("zzz").Leaseholder))
						time.Sleep(2500 * time.Millisecond)
						end()
						time.Sleep(500 * time.Millisecond)
					})
					s.t.Log(fault.name, permille(took, 500), permille(took, 990), permille(took, 1000))
					assert.Less(s.t, permille(took, 990), 150*time.Millisecond, fault.name)
					assert.Less(s.t, permille(took, 1000), 400*time.Millisecond, fault.name) // A repeat that has added to a counter waits out the clocks (X17).
					require.NoError(s.t, s.awaitHealth())
					time.Sleep(3 * time.Second)
				}
			})
		})
	}
}

func (s stage) pathsToPeers(m *machine) (paths []path) {
	for _, other := range s.machines {
		if other != m {
			paths = append(paths, path{m.address, other.address}, path{other.address, m.address})
		}
	}
	return paths
}
