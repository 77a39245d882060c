//go:build linux

package overload

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

var (
	handles  = flag.Int("handles", 200, "client handles")
	txnShare = flag.Float64("txns", 0.5, "the share of calls that are transactions")
	deadline = flag.Duration("deadline", 30*time.Second, "of each call")
)

const (
	accounts = 100_000
	ranges   = 24
	// An answer is prompt if it comes this soon after its call fell due. It leaves room for a crowded machine.
	prompt = time.Second
)

func account(n int) []byte { return fmt.Appendf(nil, "account/%06d", n) }

// bank is traffic from many handles: reads of accounts, and transfers between them, half of which cross ranges.
type bank struct {
	*cluster
	handles []*waybill.DB

	rate  atomic.Int64 // calls a second
	began time.Time
	mu    sync.Mutex
	// seconds has the calls by when they fell due.
	seconds []second
}

type second struct{ reads, txns tally }

type tally struct {
	due, failed int
	took        loadgen.Latencies
}

func (t tally) within(limit time.Duration) (n int) {
	for _, took := range t.took {
		if took <= limit {
			n++
		}
	}
	return n
}

// describe counts as timely the answers within the limit that the ledger workload sets.
func (t tally) describe(limit time.Duration) string {
	median := t.took.Percentile(50).Round(100 * time.Microsecond)
	return fmt.Sprintf("%6d due %6d timely %6d prompt %6d failed, median %7v", t.due, t.within(limit), t.within(prompt), t.failed, median)
}

func openBank(c *cluster) *bank {
	b, db := &bank{cluster: c}, c.open()
	var splits [][]byte
	for i := 1; i < ranges; i++ {
		splits = append(splits, account(i*accounts/ranges))
	}
	require.NoError(c.t, db.Split(c.t.Context(), splits...))
	for i, key := range splits {
		require.NoError(c.t, db.TransferLease(c.t.Context(), key, c.Nodes[i%len(c.Nodes)].ID))
	}
	for first := 0; first < accounts; first += 1000 {
		_, err := db.Update(c.t.Context(), func(tx *waybill.Tx) (err error) {
			for n := range 1000 {
				err = errors.Join(err, tx.Put(account(first+n), []byte("0")))
			}
			return err
		})
		require.NoError(c.t, err)
	}
	for range *handles {
		b.handles = append(b.handles, c.open())
	}
	return b
}

func (b *bank) call(db *waybill.DB, txn bool) error {
	ctx, cancel := context.WithTimeout(b.t.Context(), *deadline)
	defer cancel()
	from, to := rand.IntN(accounts-1), rand.IntN(accounts)
	if !txn {
		_, err := db.Get(ctx, account(from))
		return err
	}
	if to == from || rand.IntN(2) == 0 {
		to = from + 1
	}
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		if err := add(tx, min(from, to), -1); err != nil {
			return err
		}
		return add(tx, max(from, to), 1)
	})
	return err
}

func add(tx *waybill.Tx, n, amount int) error {
	value, err := tx.GetForUpdate(account(n))
	if err != nil {
		return err
	}
	balance, err := strconv.Atoi(string(value))
	return errors.Join(err, tx.Put(account(n), strconv.AppendInt(nil, int64(balance+amount), 10)))
}

// capacity returns the calls a second that 200 callers get, who each wait for their answer.
func (b *bank) capacity() int {
	const warmUp, measured = time.Second, 3 * time.Second
	var callers sync.WaitGroup
	var served atomic.Int64
	began := time.Now()
	for i := range 200 {
		callers.Go(func() {
			for time.Since(began) < warmUp+measured {
				assert.NoError(b.t, b.call(b.handles[i%len(b.handles)], rand.Float64() < *txnShare))
				if time.Since(began) > warmUp {
					served.Add(1)
				}
			}
		})
	}
	callers.Wait()
	return int(float64(served.Load()) / (time.Since(began) - warmUp).Seconds())
}

// send makes calls at b.rate, whether or not earlier ones have been answered, for as long as script runs.
// It then checks that no money was made or lost.
func (b *bank) send(script func()) {
	var calls sync.WaitGroup
	var ended atomic.Bool
	b.began = time.Now()
	calls.Go(func() {
		for due := b.began; !ended.Load(); due = due.Add(time.Second / time.Duration(b.rate.Load())) {
			time.Sleep(time.Until(due))
			calls.Go(func() {
				txn := rand.Float64() < *txnShare
				b.record(due, txn, b.call(b.handles[rand.IntN(len(b.handles))], txn))
			})
		}
	})
	func() {
		defer calls.Wait()
		defer ended.Store(true)
		script()
	}()
	for i, s := range b.seconds {
		b.t.Logf("%2d s  reads %v   transactions %v", i, s.reads.describe(ledger.ReadLimit), s.txns.describe(ledger.TxnLimit))
	}
	sum, count := 0, 0
	for row, err := range b.handles[0].Scan(b.t.Context(), waybill.Prefix([]byte("account/"))) {
		require.NoError(b.t, err)
		balance, err := strconv.Atoi(string(row.Value))
		require.NoError(b.t, err)
		sum, count = sum+balance, count+1
	}
	require.Equal(b.t, [2]int{0, accounts}, [2]int{sum, count})
}

func (b *bank) record(due time.Time, txn bool, err error) {
	took, i := time.Since(due), int(due.Sub(b.began)/time.Second)
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.seconds) <= i {
		b.seconds = append(b.seconds, second{})
	}
	t := &b.seconds[i].reads
	if txn {
		t = &b.seconds[i].txns
	}
	t.due++
	if err == nil {
		t.took = append(t.took, took)
	} else {
		t.failed++
	}
}

// hold keeps a rate up for some seconds, and returns the number of the first.
func (b *bank) hold(rate, seconds int) (first int) {
	b.rate.Store(int64(rate))
	first = int(time.Since(b.began).Round(time.Second) / time.Second)
	time.Sleep(time.Until(b.began.Add(time.Duration(first+seconds) * time.Second)))
	return first
}

// rates are answers a second.
type rates struct{ reads, txns, timelyReads, timelyTxns, failed int }

func (r rates) String() string {
	return fmt.Sprintf("%d reads and %d transactions prompt, %d and %d timely, %d failed", r.reads, r.txns, r.timelyReads, r.timelyTxns, r.failed)
}

// ratesOf returns what came of the calls that fell due in some seconds.
func (b *bank) ratesOf(first, n int) (r rates) {
	for _, s := range b.seconds[first : first+n] {
		r.reads, r.txns, r.failed = r.reads+s.reads.within(prompt), r.txns+s.txns.within(prompt), r.failed+s.reads.failed+s.txns.failed
		r.timelyReads, r.timelyTxns = r.timelyReads+s.reads.within(ledger.ReadLimit), r.timelyTxns+s.txns.within(ledger.TxnLimit)
	}
	return rates{r.reads / n, r.txns / n, r.timelyReads / n, r.timelyTxns / n, r.failed / n}
}
