package eventlog

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	table = "event"
	// Kept is how long the table has an event.
	Kept = 90 * 24 * time.Hour

	storeWithin, storeAgain = 10 * time.Second, 2 * time.Second
	// A node that stops gives its last events this long.
	lastChance  = 200 * time.Millisecond
	lookAtRuns  = 10 * time.Second
	sweptAtOnce = 1000
)

// keyOf makes a repeat of a write change nothing.
func keyOf(at hlc.Timestamp, node uint32) []byte {
	return keys.System(table, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, at), node))
}

// Run stores the events under a node's number until ctx ends.
func (l *Log) Run(ctx context.Context, db *kv.DB, node uint32) {
	for ctx.Err() == nil {
		var due <-chan time.Time
		if l.endPeriods(false) {
			due = time.After(lookAtRuns)
		}
		if l.store(ctx, db, node, storeWithin) != nil {
			pace.Sleep(ctx, storeAgain)
			continue
		}
		select {
		case <-l.wake:
		case <-due:
		case <-ctx.Done():
		}
	}
	l.endPeriods(true)
	_ = l.store(context.WithoutCancel(ctx), db, node, lastChance) // The node's log has them.
}

func (l *Log) store(ctx context.Context, db *kv.DB, node uint32, within time.Duration) error {
	l.mu.Lock()
	batch := slices.Clone(l.queue)
	l.mu.Unlock()
	if len(batch) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	if _, err := db.Update(ctx, func(tx *kv.Tx) error {
		for _, e := range batch {
			e = e.CloneVT() // It may be being saved.
			e.Node = node
			if err := systable.Put(tx, keyOf(e.Timestamp, node), e); err != nil {
				return err
			}
		}
		return nil
	}); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.queue = slices.DeleteFunc(l.queue, func(e *api.ClusterEvent) bool { return slices.Contains(batch, e) })
	pace.Signal(l.unsaved)
	if dropped := l.dropped; dropped > 0 {
		l.dropped = 0
		l.add(Node, "", fmt.Sprintf("%d events could not be stored in time, and are only in this node's log", dropped))
	}
	if len(l.queue) == 0 && l.emptied != nil {
		close(l.emptied)
		l.emptied = nil
	}
	return nil
}

// Stored is an event, and the timestamp of the commit that stored it. That may be much later than its own.
type Stored struct {
	*api.ClusterEvent
	At hlc.Timestamp
}

// Read yields the events after a time, oldest first. It ends after an error.
func Read(ctx context.Context, db *kv.DB, since hlc.Timestamp) iter.Seq2[Stored, error] {
	return scan(ctx, db, span.Span{Start: firstAfter(since), End: keys.Table(table).End}, kv.ScanOptions{})
}

// Newest returns up to limit events in (since, until], newest first.
func Newest(ctx context.Context, db *kv.DB, since, until hlc.Timestamp, limit int) (events []*api.ClusterEvent, _ error) {
	for e, err := range scan(ctx, db, span.Span{Start: firstAfter(since), End: firstAfter(until)}, kv.ScanOptions{Reverse: true, Limit: limit}) {
		if err != nil {
			return events, err
		}
		events = append(events, e.ClusterEvent)
	}
	return events, nil
}

func firstAfter(t hlc.Timestamp) []byte { return keyOf(min(t, hlc.Max)+1, 0) }

func scan(ctx context.Context, db *kv.DB, within span.Span, options kv.ScanOptions) iter.Seq2[Stored, error] {
	return func(yield func(Stored, error) bool) {
		for row, err := range db.Scan(ctx, within, options) {
			e := Stored{&api.ClusterEvent{}, row.GetTimestamp()}
			if err == nil {
				err = e.UnmarshalVT(row.Value)
			}
			if !yield(e, err) || err != nil {
				return
			}
		}
	}
}

// Sweep deletes the events that are older than Kept.
func Sweep(ctx context.Context, db *kv.DB) (err error) {
	steady := db.Router().Steady(Kept) // T4
	if steady <= hlc.Timestamp(Kept) {
		return nil
	}
	old := span.Span{Start: keys.Table(table).Start, End: keyOf(hlc.Add(steady, -Kept), 0)}
	for swept := sweptAtOnce; swept == sweptAtOnce && err == nil; {
		_, err = db.Update(ctx, func(tx *kv.Tx) error {
			swept = 0
			for row, err := range tx.Scan(old, kv.ScanOptions{Limit: sweptAtOnce}) {
				if err == nil {
					err = tx.Delete(row.Key)
				}
				swept++
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}
