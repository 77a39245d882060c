// Package outage finds the periods in which no node of a cluster was running.
//
// To disks that were all put back, the history that they lost is such a period, so the cluster cannot have given a time in it (F5).
// Each store knows when it ran, and is asked. That word must outlast the stores, so a node that restarts also records what it finds.
package outage

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

const (
	// silentTries is how often silent stores are asked, before the others' word decides.
	silentTries = 10
	// kept bounds the periods in memory, and those in the record.
	kept = 256
	// failureLasts is how long a failure is the answer, before the stores are asked again.
	failureLasts = time.Second
)

var backoff = retry.Policy{First: 20 * time.Millisecond, Max: 500 * time.Millisecond}

// Book is what one node knows of the cluster's outages.
type Book struct {
	members *member.Table
	own     *liveness.Table
	wanted  chan hlc.Timestamp

	mu    sync.Mutex
	found []finding
}

// finding is the answer for all times of a period.
type finding struct {
	period *wire.Uptime
	down   bool
	err    error
	at     time.Time
}

func holds(period *wire.Uptime, at hlc.Timestamp) bool {
	return period.From <= at && at <= period.Until
}

// NewBook returns a book that asks other nodes once it runs.
func NewBook(members *member.Table, own *liveness.Table) *Book {
	return &Book{members: members, own: own, wanted: make(chan hlc.Timestamp, 1)}
}

// Run answers what InOutage has been asked, and records the outages that this store has been through.
func (b *Book) Run(ctx context.Context, db *kv.DB) {
	var recording sync.WaitGroup
	defer recording.Wait()
	recording.Go(func() { b.recordOwn(ctx, db) })
	for {
		select {
		case at := <-b.wanted:
			_, _ = b.Ask(ctx, db, at) // It keeps the answer.
		case <-ctx.Done():
			return
		}
	}
}

// InOutage is Ask for a caller that may not block, and comes again until the nodes have been asked.
func (b *Book) InOutage(at hlc.Timestamp) (down, asked bool, _ error) {
	f, asked := b.recall(at)
	if !asked {
		select {
		case b.wanted <- at:
		default:
		}
	}
	return f.down, asked, f.err
}

// Ask reports whether no node was running at a time. It fails with UNAVAILABLE if too few answer to tell.
func (b *Book) Ask(ctx context.Context, db *kv.DB, at hlc.Timestamp) (down bool, _ error) {
	f, known := b.recall(at)
	if !known {
		f = b.inquire(ctx, db, at)
		f.at = time.Now()
		b.mu.Lock()
		defer b.mu.Unlock()
		b.found = append(b.found[max(0, len(b.found)-kept):], f)
	}
	return f.down, f.err
}

func (b *Book) recall(at hlc.Timestamp) (_ finding, known bool) {
	if state, _ := b.own.StateAt(at); state == wire.Uptime_UP {
		return finding{}, true
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, f := range b.found {
		if holds(f.period, at) && (f.err == nil || time.Since(f.at) < failureLasts) {
			return f, true
		}
	}
	return finding{}, false
}

// inquire asks the stores until their answers or the record settle it, or the silent ones have had their tries.
func (b *Book) inquire(ctx context.Context, db *kv.DB, at hlc.Timestamp) finding {
	for try := 1; ; try++ {
		r := b.callRoll(ctx, db.Router(), b.members.Stores(), at, try)
		f, settled := r.judge(at)
		if r.up || settled && f.down {
			return f
		}
		period, err := lookUp(ctx, db, at)
		if period != nil {
			return finding{period: period, down: true}
		}
		if settled || try >= silentTries || !backoff.Wait(ctx, try) {
			if !f.down {
				f.err = cmp.Or(f.err, err)
			}
			f.err = cmp.Or(f.err, ctx.Err())
			return f
		}
	}
}
