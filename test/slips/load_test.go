package slips

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// Each of the prefixes has a range.
	prefixes = "abcdefgh"
	writers  = 4
)

// write is a transaction that was acknowledged.
type write struct {
	keys [2]string
	at   waybill.Timestamp
}

// load writes pairs of new keys. Its calls have no deadline, so they wait through every outage.
type load struct {
	end func()

	mu     sync.Mutex
	writes []write

	// Of the first beforePlan writes, the last recovery has named those after whole as given up, unless that is zero.
	beforePlan int
	whole      waybill.Timestamp
}

func startLoad(t *testing.T, db *waybill.DB) *load {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l := &load{end: func() {
		cancel()
		running.Wait()
	}}
	t.Cleanup(l.end)
	for range writers {
		running.Go(func() {
			for pace.Sleep(ctx, 50*time.Millisecond) {
				l.writeOne(ctx, db)
			}
		})
	}
	return l
}

func (l *load) writeOne(ctx context.Context, db *waybill.DB) {
	var w write
	for i := range w.keys {
		w.keys[i] = fmt.Sprintf("%c/%016x", prefixes[rand.N(len(prefixes))], rand.Uint64())
	}
	first, second := []byte(w.keys[0]), []byte(w.keys[1])
	result, err := db.Exec(ctx, waybill.NewTxn().Put(first, second).Put(second, first))
	if err != nil {
		return
	}
	w.at = result.Timestamp
	l.mu.Lock()
	defer l.mu.Unlock()
	l.writes = append(l.writes, w)
}

func (l *load) acknowledged() []write {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.writes
}

// check ends the load, and holds the rows against it. Each row's value names the other of its transaction.
func (r *run) check() {
	r.awaitWrites()
	r.end()
	rows := map[string]string{}
	for row, err := range r.db.Scan(r.ctx, waybill.Span{}) {
		require.NoError(r.t, err)
		rows[string(row.Key)] = string(row.Value)
	}
	for i, w := range r.acknowledged() {
		if givenUp := i < r.beforePlan && r.whole != 0 && w.at > r.whole; !givenUp {
			require.Equal(r.t, w.keys, [2]string{rows[w.keys[1]], rows[w.keys[0]]}, "write %d at %v, with %d before the plan", i, w.at, r.beforePlan)
		}
	}
	if r.whole == 0 || r.choice == whole {
		for key, other := range rows {
			require.Equal(r.t, key, rows[other], "a transaction shows in part")
		}
	}
}
