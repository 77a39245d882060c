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

// This file has the faults of `waybill workload ledger`, amid its traffic and its lease moves.

// ledgerJob is that traffic on three nodes.
type ledgerJob struct {
	stage
	ranges  []string
	handles []*waybill.DB
	// moving has the ranges whose leases are being moved.
	moving sync.Map
}

func onLedgerStage(t *testing.T, run func(j *ledgerJob)) {
	onStage(t, 3, func(s stage) {
		j := &ledgerJob{stage: s, ranges: numbered(12), handles: s.handles(2)}
		s.deal(j.ranges)
		for _, r := range j.ranges {
			require.NoError(t, s.put(r+"/0"))
		}
		j.time("first", func() { time.Sleep(time.Second) })
		run(j)
	})
}

func (j *ledgerJob) anyRange() string { return j.ranges[rand.IntN(len(j.ranges))] }

func (j *ledgerJob) read(ctx context.Context, db *waybill.DB) error {
	_, err := db.Get(ctx, []byte(j.anyRange()+"/0"))
	return err
}

// write makes a transaction, of which one in five has a second range.
func (j *ledgerJob) write(ctx context.Context, db *waybill.DB) error {
	row := func() string { return fmt.Sprint(j.anyRange(), "/", rand.IntN(100)) }
	var others []string
	if rand.IntN(5) == 0 {
		others = append(others, row())
	}
	_, err := rewrite(ctx, db, row(), 0, others...)
	return err
}

func (j *ledgerJob) move(ctx context.Context, db *waybill.DB) error {
	r := j.anyRange()
	if _, busy := j.moving.LoadOrStore(r, true); !busy {
		defer j.moving.Delete(r)
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		_ = db.MoveLease(ctx, []byte(r)) // A node that is away is refused.
	}
	return nil
}

// time returns how long the reads and the transactions took meanwhile, in order.
func (j *ledgerJob) time(name string, meanwhile func()) (reads, writes []time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	repeat := func(perSecond time.Duration, took *[]time.Duration, call func(context.Context, *waybill.DB) error) (stop func()) {
		return keepCalling(time.Second/perSecond, func(context.Context) {
			calls.Go(func() {
				began := time.Now()
				assert.NoError(j.t, call(j.within(patience), j.handles[rand.IntN(len(j.handles))]))
				mu.Lock()
				defer mu.Unlock()
				*took = append(*took, time.Since(began))
			})
		})
	}
	stops := []func(){repeat(200, &reads, j.read), repeat(200, &writes, j.write), repeat(200, new([]time.Duration), j.move)}
	meanwhile()
	for _, stop := range stops {
		stop()
	}
	calls.Wait()
	for _, took := range [][]time.Duration{reads, writes} {
		slices.Sort(took)
		j.t.Log(name, permille(took, 500), permille(took, 990), permille(took, 999), permille(took, 1000))
	}
	return reads, writes
}

// The leases move so often that each fault finds some of them on their way.
func TestLedgerTrafficOutlivesACutAndItsEnd(t *testing.T) {
	onLedgerStage(t, func(j *ledgerJob) {
		for _, m := range j.machines {
			reads, writes := j.time(m.address.String(), func() {
				time.Sleep(200 * time.Millisecond)
				heal := j.network.block(j.pathsToPeers(m))
				time.Sleep(2500 * time.Millisecond)
				heal()
				time.Sleep(time.Second)
			})
			assert.Less(j.t, permille(reads, 1000), 400*time.Millisecond)
			assert.Less(j.t, permille(writes, 1000), 400*time.Millisecond)
		}
	})
}
