package replica

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A replica is odd once a majority has agreed against its rows. It then serves nothing, and leaves the lease to the others (R12). Unlike a damaged
// one it asks for no copy, since its rows are the evidence, and may even be the right ones.

const (
	oddNote = "odd"
	// oddTime is how long a leader goes by a follower's word that it is odd.
	oddTime = 2 * time.Second
)

// OddKeys is where a store's replicas are odd. It goes by keys, so splits and merges need not know of it.
// It is safe for concurrent use once it is loaded.
type OddKeys struct {
	// Changed is signalled after each change.
	Changed chan struct{}

	log *raftlog.Log
	// mu orders changes.
	mu  sync.Mutex
	set atomic.Pointer[span.Set]
}

// Load reads what earlier runs of the store have left in its log.
func (o *OddKeys) Load(log *raftlog.Log) (err error) {
	var set span.Set
	if note := log.Note(oddNote); len(note) > 0 {
		err = json.Unmarshal(note, &set)
	}
	o.log, o.Changed = log, make(chan struct{}, 1)
	o.set.Store(&set)
	return err
}

// All returns the keys, which the caller must not change.
func (o *OddKeys) All() span.Set {
	if set := o.set.Load(); set != nil {
		return *set
	}
	return nil
}

// Overlaps reports whether any of some keys are odd.
func (o *OddKeys) Overlaps(keys span.Span) bool { return slices.ContainsFunc(o.All(), keys.Overlaps) }

// Set says which of the compared keys are odd. That is durable with the log's next sync.
func (o *OddKeys) Set(compared span.Span, odd ...span.Span) {
	o.mu.Lock()
	defer o.mu.Unlock()
	spans := slices.Clone(odd)
	for _, s := range o.All() {
		spans = append(spans, span.Set{compared}.Gaps(s)...)
	}
	set := span.NewSet(spans...)
	if slices.EqualFunc(set, o.All(), span.Span.Equal) {
		return
	}
	note, _ := json.Marshal(set) // Bytes always encode.
	o.log.SetNote(oddNote, note, nil)
	o.set.Store(&set)
	pace.Signal(o.Changed)
}

// Clear says that none of some keys are odd.
func (o *OddKeys) Clear(keys span.Span) { o.Set(keys) }

// Synced returns a channel that is closed once the changes so far are durable.
func (o *OddKeys) Synced() <-chan struct{} {
	synced := make(chan struct{})
	o.log.Append(nil, func() { close(synced) })
	return synced
}

// Odd reports whether the replica has any of its store's OddKeys. It may be called on any goroutine.
func (r *Replica) Odd() bool {
	return r.env.OddKeys.Overlaps(r.Route().Range.Span())
}

// StandAside has an odd replica offer its lease to the others, or remind its leader to give it none. It must be repeated
// well within oddTime. A lease that nobody takes stays here unused, since the others need a holder to catch up and be vouched for.
func (r *Replica) StandAside() {
	switch h := r.Holder(); {
	case r.group == nil || !r.Odd():
	case h == nil:
		r.backAgain()
	default:
		// One that is slow to take it uses up the time, so it must not always come first.
		key, heirs := r.desc().Start, slices.Clone(h.CurrentFollowers())
		rand.Shuffle(len(heirs), func(i, j int) { heirs[i], heirs[j] = heirs[j], heirs[i] })
		r.env.Host.Go(func(ctx context.Context) { r.handOver(ctx, key, heirs) })
	}
}

func (r *Replica) noteOdd(f *follower, odd bool) {
	if f.oddUntil = 0; odd {
		f.oddUntil = r.env.Mono() + oddTime
	}
}
