package kv

import (
	"context"
	"hash/maphash"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	leastLoserGap = time.Millisecond
	mostLoserGap  = 100 * time.Millisecond
	// mostLoserWait is well within the time for which a client lets a node be silent.
	mostLoserWait = 2 * time.Second
)

// losers has the callers that keep their own transactions, and take no locks, learn of their conflicts on a key one at
// a time. Their reads cannot queue, since nothing tells those from reads outside a transaction. If all ran again at once,
// each commit would cost a run of every caller (P10).
type losers struct {
	mu sync.Mutex
	// next has, by a hash of the key, when another may be told.
	next [256]time.Time
}

func (l *losers) of(key []byte) *time.Time {
	return &l.next[maphash.Bytes(hotSeed, key)%uint64(len(l.next))]
}

// excuse notes that the callers who lose on some keys go on to lock them, and so take turns anyway.
func (l *losers) excuse(locked [][]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range few(locked) {
		*l.of(key) = time.Time{}
	}
}

// await returns when it is the turn of a caller whose run took some time. The first does not wait.
func (l *losers) await(ctx context.Context, key []byte, run time.Duration) {
	most := mostLoserWait
	if deadline, ok := ctx.Deadline(); ok {
		most = min(most, time.Until(deadline)*9/10)
	}
	l.mu.Lock()
	next := l.of(key)
	wait := min(max(time.Until(*next), 0), mostLoserWait)
	*next = time.Now().Add(wait + min(max(run, leastLoserGap), mostLoserGap))
	l.mu.Unlock()
	pace.Sleep(ctx, min(wait, most))
}
