package slips

import (
	"context"
	"fmt"
	"iter"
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

func (l *load) begin(t *testing.T, db *waybill.DB) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	l.end = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(l.end)
	for range writers {
		running.Go(func() {
			for pace.Sleep(ctx, 50*time.Millisecond) {
				l.write(ctx, db, [2]string{newKey(), newKey()})
			}
		})
	}
}

func newKey() string { return fmt.Sprintf("%c/%016x", prefixes[rand.N(len(prefixes))], rand.Uint64()) }

func (l *load) write(ctx context.Context, db *waybill.DB, keys [2]string) {
	w := write{keys: keys}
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

// check ends the load, and holds the cluster's rows against it.
func (r *run) check() {
	r.awaitWrites()
	r.end()
	r.checkRows(r.db.Scan(r.ctx, waybill.Span{}))
}

// checkRows relies on each row's value, which names the other of its transaction.
func (r *run) checkRows(scan iter.Seq2[waybill.Row, error]) {
	rows := map[string]string{}
	for row, err := range scan {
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
