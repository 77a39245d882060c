package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	// onsetSeconds is how long a client takes to tell overload from a burst, and to be rid of its backlog.
	onsetSeconds = 4
	// One call in refusalSample is timed.
	refusalSample = 64
)

// overload prints how each second of traffic went, at each of --rates or else at the highest rate and at
// three times that. Goodput is the answers that came within the latency limits, counted from when they fell due.
func (b *bench) overload(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	s := &refusalTimer{Waybill: w}
	l, err := b.load(ctx, s, ledger.Config{Mix: mix("simple"), Ranges: peerRanges, NeverWaits: true})
	if err != nil {
		return err
	}
	m := &meter{name: "waybill", system: w, ledger: l}
	if len(b.rates) == 0 {
		peak := m.highest(ctx, trialTime).offered
		b.rates = []float64{peak, 3 * peak}
	}
	for _, rate := range b.rates {
		p := m.run(ctx, rate, b.duration+onsetSeconds*time.Second)
		if m.err != nil {
			return m.err
		}
		reportGoodput(p, s.take())
	}
	return audit(ctx, l)
}

func reportGoodput(p point, refusals loadgen.Latencies) {
	var timely, refused []string
	var settled, txns, late int64
	seconds := p.Seconds[:min(len(p.Seconds), int(p.Duration/time.Second))]
	for i, second := range seconds {
		goodTxns := second.Txns.Within(ledger.TxnLimit)
		good := second.Reads.Within(ledger.ReadLimit) + goodTxns
		timely, refused = append(timely, fmt.Sprint(good/1000)), append(refused, fmt.Sprint(second.Misses/1000))
		if i >= onsetSeconds {
			settled, txns, late = settled+good, txns+goodTxns, late+second.Requests-good
		}
	}
	name, span := fmt.Sprintf("%.0f/s", p.offered), float64(len(seconds)-onsetSeconds)
	fmt.Printf("%s: thousands a second timely %v, refused %v\n", name, timely, refused)
	report(name, "goodput-after-onset", float64(settled)/span, "requests/s")
	report(name, "of-which-transactions", float64(txns)/span, "requests/s")
	report(name, "late-after-onset", float64(late)/span, "requests/s")
	report(name, "refusal-p50", 1000*ms(refusals.Percentile(50)), "µs")
	report(name, "refusal-p99", 1000*ms(refusals.Percentile(99)), "µs")
	report(name, "largest-node", float64(p.Resident>>20), "MiB")
}

// refusalTimer times a sample of the gets that fail for overload.
type refusalTimer struct {
	*system.Waybill
	mu   sync.Mutex
	took loadgen.Latencies
}

func (t *refusalTimer) Store() ledger.Store { return refusalStore{t.Waybill.Store(), t} }

func (t *refusalTimer) take() (took loadgen.Latencies) {
	t.mu.Lock()
	defer t.mu.Unlock()
	took, t.took = t.took, nil
	return took
}

type refusalStore struct {
	ledger.Store
	timer *refusalTimer
}

func (s refusalStore) Get(ctx context.Context, key []byte) (ledger.Row, error) {
	if rand.IntN(refusalSample) != 0 {
		return s.Store.Get(ctx, key)
	}
	began := time.Now()
	row, err := s.Store.Get(ctx, key)
	if took := time.Since(began); errors.Is(err, waybill.ErrOverloaded) {
		s.timer.mu.Lock()
		defer s.timer.mu.Unlock()
		s.timer.took = append(s.timer.took, took)
	}
	return row, err
}
