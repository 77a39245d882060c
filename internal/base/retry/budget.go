package retry

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// A retry costs retryPrice. A first attempt that succeeds earns one, and a retry that does earns two retries,
// so the callers that an outage has piled up drain ever faster once it is over.
const (
	retryPrice  = 10
	retryRefund = 2 * retryPrice
)

// Budget bounds the retries of all who call one peer, so that its failure does not multiply their load on it.
// Successes fill it. While it is empty, callers queue and a trickle of them goes on: an empty budget costs
// time, and fails no call.
//
// It is safe for concurrent use. A nil Budget allows every retry.
type Budget struct {
	balance atomic.Int64
	full    int64
	trickle time.Duration
	earned  chan struct{}
	front   *pace.Queue
	// due is when the trickle lets the caller at the front go on, and is that caller's. One who gives up leaves it to the next.
	due time.Time
}

// NewBudget returns a full budget of burst retries, which allows perSecond of them while it is empty.
func NewBudget(burst, perSecond int) *Budget {
	b := &Budget{
		full: int64(burst) * retryPrice, trickle: time.Second / time.Duration(perSecond),
		front: pace.NewQueue(1), earned: make(chan struct{}, 1),
	}
	b.balance.Store(b.full)
	return b
}

// Succeeded is told of each attempt that succeeds. While the budget is full, it only reads.
func (b *Budget) Succeeded(retried bool) {
	if b == nil || b.balance.Load() >= b.full {
		return
	}
	earned := int64(1)
	if retried {
		earned = retryRefund
	}
	if b.balance.Add(earned) >= retryPrice {
		pace.Signal(b.earned)
	}
}

// TrySpend takes a retry if the budget has one now.
func (b *Budget) TrySpend() bool { return b == nil || b.take() }

// Spend waits until the caller may make one retry, and returns false if ctx ends first.
func (b *Budget) Spend(ctx context.Context) bool {
	if b.TrySpend() {
		return ctx.Err() == nil
	}
	if !b.front.Enter(ctx, nil) {
		return false
	}
	if b.due.IsZero() {
		b.due = time.Now().Add(b.trickle)
	}
	spent := b.await(ctx)
	if spent {
		b.due = time.Time{}
	}
	b.front.Leave(!spent)
	return spent
}

// await is for the caller at the front.
func (b *Budget) await(ctx context.Context) bool {
	for trickle := time.After(time.Until(b.due)); !b.take(); {
		select {
		case <-b.earned:
		case <-trickle:
			return true
		case <-ctx.Done():
			return false
		}
	}
	return true
}

func (b *Budget) take() bool {
	for balance := b.balance.Load(); balance >= retryPrice; balance = b.balance.Load() {
		if b.balance.CompareAndSwap(balance, balance-retryPrice) {
			return true
		}
	}
	return false
}
