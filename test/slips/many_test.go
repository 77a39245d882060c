package slips

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

var manyNodes = flag.Int("many", 0, "run TestRecoveryAmongManyNodes with so many, such as 24")

const (
	manyRanges, manyCallers = 240, 12
	callPatience            = 5 * time.Second
)

// call is a transaction that writes a pair of keys, and the read of one that follows it.
type call struct {
	write
	own, failed bool
	began       time.Time
	took        time.Duration
}

func rangeKey(i int) string { return fmt.Sprintf("r%03d", i) }

func (r *run) call(ctx context.Context) call {
	key := func() string { return fmt.Sprintf("%s/%016x", rangeKey(rand.N(manyRanges)), rand.Uint64()) }
	c := call{write: write{keys: [2]string{key(), key()}}, own: rand.N(2) == 0, began: time.Now()}
	first, second := []byte(c.keys[0]), []byte(c.keys[1])
	txn := waybill.NewTxn().Put(first, second).Put(second, first)
	if c.own {
		txn = txn.WithID(c.keys[0])
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), callPatience)
	defer cancel()
	result, err := r.db.Exec(ctx, txn)
	if err == nil {
		var value []byte
		c.at = result.Timestamp
		if value, err = r.db.Get(ctx, second); err == nil {
			assert.Equal(r.t, first, value)
		}
	}
	c.failed, c.took = err != nil, time.Since(c.began)
	return c
}

// foundMany starts a cluster with manyRanges.
func foundMany(t *testing.T, config dev.Config) *run {
	binary := filepath.Join(t.TempDir(), "waybill")
	output, err := exec.Command("go", "build", "-o", binary, "../../cmd/waybill").CombinedOutput()
	require.NoError(t, err, "%s", output)
	r := &run{t: t, ctx: t.Context(), dice: rand.New(rand.NewPCG(uint64(*firstSeed), 0)), binary: binary, load: &load{}}
	r.found(config)
	var bounds [][]byte
	for i := range manyRanges {
		bounds = append(bounds, []byte(rangeKey(i)))
	}
	require.NoError(t, r.db.Split(r.ctx, bounds...))
	r.await("status")
	return r
}

// keepCalling begins calls at a steady rate, so one that waits for a hit range holds up no other.
func (r *run) keepCalling() (stop func() []call) {
	var mu sync.Mutex
	var calls []call
	var calling sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	for range manyCallers {
		calling.Go(func() {
			pace.Every(ctx, 50*time.Millisecond, func() {
				calling.Go(func() {
					c := r.call(ctx)
					mu.Lock()
					defer mu.Unlock()
					calls = append(calls, c)
				})
			})
		})
	}
	return func() []call {
		cancel()
		calling.Wait()
		return calls
	}
}

func (r *run) allRows() map[string]string {
	rows := map[string]string{}
	for row, err := range r.db.Scan(r.ctx, waybill.Span{}) {
		require.NoError(r.t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	return rows
}

// Two disks are destroyed under calls to all ranges. No call fails that needs no hit range, and every write is kept or was named as given up.
func TestRecoveryAmongManyNodes(t *testing.T) {
	if *manyNodes == 0 {
		t.Skip("this takes minutes: give -many")
	}
	r := foundMany(t, dev.Config{Nodes: *manyNodes})
	stop := r.keepCalling()
	defer stop()
	time.Sleep(20 * time.Second)
	r.chooseLost()
	for _, n := range r.lost {
		n.Kill()
	}
	lost := time.Now()
	for _, n := range r.lost {
		require.NoError(t, os.RemoveAll(n.Store))
	}
	var numbers []int
	for _, n := range r.lost {
		numbers = append(numbers, n.ID)
	}
	r.loseTwoOfTheRunning()
	began := time.Now()
	r.must(runArgs(r.lost...)...)
	ended := time.Now()
	recovery, err := r.db.Recover(r.ctx, numbers, waybill.RecoverOptions{})
	require.NoError(t, err)
	require.True(t, recovery.Done)
	r.start(r.lost...)
	r.await("status")
	t.Logf("%d ranges recovered in %v, and healthy %v later", len(recovery.Ranges), ended.Sub(began), time.Since(ended))
	calls := stop()

	ownIDsHit, hit := false, map[string]bool{}
	for _, recovered := range recovery.Ranges {
		ownIDsHit = ownIDsHit || recovered.System
		for i := range manyRanges {
			if key := rangeKey(i); !recovered.System && key >= string(recovered.From) && (len(recovered.To) == 0 || key < string(recovered.To)) {
				hit[key] = true
			}
		}
	}
	rows := r.allRows()
	took, givenUp, served := map[string][]time.Duration{}, 0, ended
	for _, c := range calls {
		concerned := hit[c.keys[0][:4]] || hit[c.keys[1][:4]] || c.own && ownIDsHit
		kept := [2]string{rows[c.keys[1]], rows[c.keys[0]]}
		inDoubt := concerned && c.began.Before(ended) && (c.at == 0 || uint64(c.at) > recovery.Whole && uint64(c.at) <= recovery.DoubtUntil)
		if kept != c.keys && (c.at != 0 || kept != [2]string{}) {
			givenUp++
			require.True(t, inDoubt, "%+v has %q", c, kept)
		}
		if at := c.began.Add(c.took); concerned && !c.own && !c.failed && at.After(began) && at.Before(served) {
			served = at
		}
		if concerned && c.began.Before(ended) {
			continue
		}
		require.False(t, c.failed, "%+v, %v after the loss", c, c.began.Sub(lost))
		phase := []string{"before", "loss", "recovery", "after"}[sortedPlace([]time.Time{lost, began, ended}, c.began)]
		took[phase] = append(took[phase], c.took)
	}
	t.Logf("a hit range served after %v; %d writes are lost or in part; the cluster's own ranges were hit: %v", served.Sub(began), givenUp, ownIDsHit)
	for phase, all := range took {
		slices.Sort(all)
		t.Logf("%s: %d calls, none failed; median %v, 99th percentile %v, longest %v", phase, len(all), all[len(all)/2], all[len(all)*99/100], all[len(all)-1])
	}
}

func sortedPlace(times []time.Time, t time.Time) int {
	place, _ := slices.BinarySearchFunc(times, t, time.Time.Compare)
	return place
}
