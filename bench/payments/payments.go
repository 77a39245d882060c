// Package payments measures transactions that touch several keys, some of them contended, on Waybill and on PostgreSQL.
package payments

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/bench/system"
)

const accounts, headers, totals = 100_000, 4096, 4

// Options say what to measure.
type Options struct {
	system.Config
	// Shapes are names from Help. For Waybill, each may end in a slash and a style.
	Shapes  []string
	Callers []int
	// Duration is timed at each point, after a fifth as much to warm up.
	Duration time.Duration
	// Overload, unless zero, is how many times its best rate each shape is then offered, by callers that wait for Deadline.
	Overload float64
	Deadline time.Duration
	// Faults moves Waybill's busiest leases throughout each point, and kills one of its nodes once.
	Faults bool
}

// Help lists the shapes and styles.
const Help = `Transfers read and then write two accounts, and add an entry:
  transfer  both drawn from Zipf 1.0     uniform  no contention
  depot     one is always the same       pair     two of the same four
  hubs      one of eight, and one of a thousand
  trio      three accounts: one of eight, one of eight others, and any
  wide      as transfer, but one in a hundred has twenty accounts
  slow      as transfer, but one in a hundred thinks for 20 ms before it writes
Their styles are lock (Update with GetForUpdate, the default), many (GetManyForUpdate), get (Get),
begin (Begin and Get, retried at once), mixed (all those), add (lock, and an Add to one counter),
http (retried at once) and httplock (locks after a conflict).

Posts change a header of the caller's own, write an event, and add to counters:
  total  one counter     totals  two of four     nototal  none
Their styles are exec (a get and a one-shot, the default), id (the same under the caller's own ID)
and add (Update with Add).`

// transfer takes an amount, which may be negative, from each account but the first, and gives them to that.
type transfer struct {
	id, amount int
	accounts   []int
	// think is how long it takes between its reads and its writes.
	think time.Duration
	// counted says that it also adds one to a total.
	counted bool
}

func (t transfer) change(leg int) int {
	if leg == 0 {
		return t.amount * (len(t.accounts) - 1)
	}
	return -t.amount
}

// draw returns a transfer between some different accounts.
func draw(legs int, account func(leg int) int) (t transfer) {
	for len(t.accounts) < legs {
		if n := account(len(t.accounts)); !slices.Contains(t.accounts, n) {
			t.accounts = append(t.accounts, n)
		} else if legs == 2 {
			t.accounts = nil
		}
	}
	return t
}

// post adds one to a header and to some totals.
type post struct {
	id, header int
	totals     []int
}

// store is a system under test. Its transactions return how many attempts the caller saw.
type store interface {
	transfer(ctx context.Context, style string, caller int, t transfer) (int, error)
	post(ctx context.Context, style string, caller int, p post) (int, error)
	// audit counts the accounts, headers and totals that differ from their entries and events, and those.
	audit(context.Context) (wrong, rows int, err error)
	// disturb brings about faults until ctx ends.
	disturb(ctx context.Context) error
	close()
}

// call makes one transaction.
type call func(ctx context.Context, caller int) (attempts int, err error)

var zipfSums = sync.OnceValue(func() []float64 {
	sums, sum := make([]float64, accounts), 0.0
	for i := range sums {
		sum += 1 / float64(i+1)
		sums[i] = sum
	}
	return sums
})

func zipf(int) int {
	return (sort.SearchFloat64s(zipfSums(), rand.Float64()*zipfSums()[accounts-1])*2654435761 + 12345) % accounts
}

// among draws the account of each leg from so many, which lie evenly apart.
func among(counts ...int) func() transfer {
	return func() transfer {
		return draw(len(counts), func(leg int) int { return (rand.IntN(counts[leg])*accounts/counts[leg] + leg*accounts/16) % accounts })
	}
}

// The shapes, by how they draw a transfer, or the totals of a post.
var (
	transfers = map[string]func() transfer{
		"transfer": func() transfer { return draw(2, zipf) },
		"uniform":  among(accounts, accounts),
		"depot":    among(1, accounts),
		"hubs":     among(8, 1000),
		"trio":     among(8, 8, accounts),
		"pair":     func() transfer { return draw(2, func(int) int { return rand.IntN(4) * accounts / 4 }) },
		"wide": func() transfer {
			if rand.IntN(100) == 0 {
				return draw(20, zipf)
			}
			return draw(2, zipf)
		},
		"slow": func() transfer {
			t := draw(2, zipf)
			if rand.IntN(100) == 0 {
				t.think = 20 * time.Millisecond
			}
			return t
		},
	}
	posts = map[string]func() []int{
		"total":   func() []int { return []int{0} },
		"totals":  func() []int { return rand.Perm(totals)[:2] },
		"nototal": func() []int { return []int{} },
	}
)

// run is one system's measurement.
type run struct {
	Options
	store            store
	begun, committed atomic.Int64
}

// Run starts waybill or postgres, and prints a line for each point. It fails if the books do not balance.
func Run(ctx context.Context, name string, o Options) (err error) {
	r := &run{Options: o}
	if name == "waybill" {
		r.store, err = startWaybill(ctx, o.Config)
	} else {
		r.store, err = startPostgres(ctx, o.Config)
	}
	if err != nil {
		return err
	}
	defer r.store.close()
	for _, shape := range o.Shapes {
		if err := r.measure(ctx, fmt.Sprintf("%-8s %-14s", name, shape), r.callFor(shape)); err != nil {
			return fmt.Errorf("%s: %w", shape, err)
		}
		wrong, rows, err := r.store.audit(ctx)
		if err != nil {
			return err
		}
		if wrong != 0 || int64(rows) < r.committed.Load() || int64(rows) > r.begun.Load() {
			return fmt.Errorf("%s: %d wrong sums, and %d rows for %d commits of %d calls", shape, wrong, rows, r.committed.Load(), r.begun.Load())
		}
	}
	return nil
}

func (r *run) callFor(name string) call {
	shape, style, _ := strings.Cut(name, "/")
	return func(ctx context.Context, caller int) (attempts int, err error) {
		switch id := int(r.begun.Add(1)); {
		case transfers[shape] != nil:
			t := transfers[shape]()
			t.id, t.amount = id, (1+rand.IntN(100))*(2*rand.IntN(2)-1)
			attempts, err = r.store.transfer(ctx, style, caller, t)
		case posts[shape] != nil:
			attempts, err = r.store.post(ctx, style, caller, post{id: id, header: scatter(caller), totals: posts[shape]()})
		default:
			err = fmt.Errorf("there is no shape %q; see --help", shape)
		}
		if err == nil {
			r.committed.Add(1)
		}
		return attempts, err
	}
}

// scatter maps neighbouring numbers to distant headers.
func scatter(n int) int { return n * 1031 % headers }
