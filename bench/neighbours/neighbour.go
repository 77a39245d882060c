package neighbours

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// Flood is the kind of neighbour that sends gets and puts at a rate, however few are answered.
const Flood = "flood"

// Kinds are all the kinds of neighbours.
var Kinds = []string{"counts", "scans", "feeds", Flood}

const (
	longReaders, feeds = 64, 500
	// A long read has this share of the shipments, so that some end within a run.
	longReadShare = 8
	// A long read or a feed that fails starts again after retryAfter.
	retryAfter = time.Second
	// A flood has up to floodCalls unanswered, as DB.Go does, and drops further ones. floodPuts of them write.
	floodCalls, floodPuts = 16 << 10, 0.07
	// FloodKeys is how many keys it writes.
	FloodKeys = 100_000
)

// Neighbour is a heavy caller beside a ledger.
type Neighbour struct {
	Target
	Kind string
	// Shipments are keyed by ShipmentPrefix and nine digits.
	ShipmentPrefix string
	Shipments      int
	// Rate is a flood's calls a second.
	Rate float64
}

// Tally is what a neighbour has done so far.
type Tally struct {
	// Served counts rows or versions, or a flood's calls.
	Served, Failed int64
	// Dropped counts a flood's calls that fell due while it had too many unanswered.
	Dropped int64
}

type running struct {
	Neighbour
	client                  Client
	served, failed, dropped atomic.Int64
}

// FloodKey returns one of the keys that a flood writes.
func FloodKey(n int) []byte { return fmt.Appendf(nil, "flood/%06d", n) }

// prefixed takes a prefix that does not end with the highest byte.
func prefixed(prefix string) span {
	return span{prefix, prefix[:len(prefix)-1] + string(rune(prefix[len(prefix)-1]+1))}
}

// run calls until ctx ends. It returns a function that tells its tally.
func (n Neighbour) run(ctx context.Context) (func() Tally, error) {
	client, err := n.Open(ctx)
	if err != nil {
		return nil, err
	}
	r := &running{Neighbour: n, client: client}
	anyPart := func(int) span { return r.part(rand.IntN(longReadShare), longReadShare) }
	switch n.Kind {
	case "counts":
		r.repeat(ctx, longReaders, client.count, anyPart)
	case "scans":
		r.repeat(ctx, longReaders, client.scan, anyPart)
	case "feeds":
		r.repeat(ctx, feeds, client.follow, func(i int) span { return r.part(i, feeds) })
	case Flood:
		lanes := runtime.GOMAXPROCS(0)
		for range lanes {
			go r.flood(ctx, n.Rate/float64(lanes), floodCalls/lanes)
		}
	default:
		return nil, fmt.Errorf("the neighbour must be one of %q, not %q", Kinds, n.Kind)
	}
	return func() Tally { return Tally{r.served.Load(), r.failed.Load(), r.dropped.Load()} }, nil
}

func (r *running) shipment(n int) string { return fmt.Sprintf("%s%09d/", r.ShipmentPrefix, n) }

func (r *running) part(i, of int) span {
	return span{r.shipment(i * r.Shipments / of), r.shipment((i + 1) * r.Shipments / of)}
}

func (r *running) repeat(ctx context.Context, callers int, read func(context.Context, span, func(int)) error, spanOf func(caller int) span) {
	var once sync.Once
	for i := range callers {
		go func() {
			for ctx.Err() == nil {
				if err := read(ctx, spanOf(i), func(rows int) { r.served.Add(int64(rows)) }); err != nil && ctx.Err() == nil {
					once.Do(func() { log.Printf("one of the %s failed: %v", r.Kind, err) })
					r.failed.Add(1)
					pace.Sleep(ctx, retryAfter)
				}
			}
		}()
	}
}

func (r *running) flood(ctx context.Context, rate float64, most int) {
	var unanswered atomic.Int64
	for began, due := time.Now(), int64(0); pace.Sleep(ctx, time.Millisecond); {
		more := int64(time.Since(began).Seconds()*rate) - due
		sent := min(more, int64(most)-unanswered.Load())
		due += more
		r.dropped.Add(more - sent)
		unanswered.Add(sent)
		for range sent {
			go func() {
				defer unanswered.Add(-1)
				if r.call(ctx) == nil {
					r.served.Add(1)
				} else {
					r.failed.Add(1)
				}
			}()
		}
	}
}

func (r *running) call(ctx context.Context) error {
	if rand.Float64() < floodPuts {
		key := FloodKey(rand.IntN(FloodKeys))
		return r.client.put(ctx, key, key)
	}
	_, err := r.client.Get(ctx, []byte(r.shipment(rand.IntN(r.Shipments))+"h"))
	return err
}
