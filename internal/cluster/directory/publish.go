package directory

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	publishAtOnce = 128
	publishReads  = 32 // in parallel
	// clusterReads is how many of those all nodes together may ask of the one range.
	clusterReads = 1024
	// readsInTurn bounds a batch by the time that its reads take.
	readsInTurn    = 16
	publishTimeout = 10 * time.Second
	// A node rests restShare times as long as its last write took.
	restShare   = 8
	longestRest = 2 * time.Second
	// After this many failures in a row, one is logged.
	quietFailures = 20
)

// publication is a descriptor on its way to the directory.
type publication struct {
	desc *wire.Descriptor
	done chan struct{}
	// older holds the publications of the same range that this one replaced.
	older *publication
}

// Publish returns once the directory has the descriptors, or newer ones.
func (d *Directory) Publish(ctx context.Context, descs ...*wire.Descriptor) error {
	for _, p := range d.enqueue(descs...) {
		select {
		case <-p.done:
		case <-ctx.Done():
			return api.Errorf(api.Code_UNAVAILABLE, "range %d is not in the directory yet: %v", p.desc.Id, ctx.Err())
		case <-d.tasks.Context().Done():
			return api.Errorf(api.Code_UNAVAILABLE, "the node is shutting down")
		}
	}
	return nil
}

// enqueue keeps only the newest descriptor of each range, which bounds the queue.
func (d *Directory) enqueue(descs ...*wire.Descriptor) (queued []*publication) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, desc := range descs {
		p := d.unpublished[desc.Id]
		if p == nil || p.desc.Generation < desc.Generation {
			p = &publication{desc: desc, done: make(chan struct{}), older: p}
			d.unpublished[desc.Id] = p
		}
		queued = append(queued, p)
	}
	pace.Signal(d.wake)
	return queued
}

func (d *Directory) publishAll(ctx context.Context) {
	for failures := 0; ctx.Err() == nil; {
		if changed := d.store.TakeChanged(); len(changed) > 0 {
			d.enqueue(changed...)
		}
		parallel := min(max(clusterReads/max(len(d.node.Members.Stores()), 1), 1), publishReads)
		most := min(parallel*readsInTurn, publishAtOnce)
		batch := d.nextBatch(most)
		if len(batch) == 0 {
			select {
			case <-d.wake:
			case <-d.store.Changed():
			case <-ctx.Done():
			}
			continue
		}
		began := time.Now()
		err := d.write(ctx, batch, parallel)
		if err == nil {
			d.finish(batch)
		}
		// Every node writes to the one range. The slower it is, the more each lets gather.
		if len(batch) < most || err != nil {
			pace.Sleep(ctx, min(restShare*time.Since(began), longestRest))
		}
		if err != nil {
			if failures++; failures == quietFailures {
				d.logger.Warn("cannot publish to the range directory; still trying", "error", err)
			}
			route.Backoff(ctx, failures)
			continue
		}
		failures = 0
	}
}

func (d *Directory) nextBatch(most int) (batch []*wire.Descriptor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, p := range d.unpublished {
		if batch = append(batch, p.desc); len(batch) == most {
			break
		}
	}
	return batch
}

func (d *Directory) finish(batch []*wire.Descriptor) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, desc := range batch {
		if p := d.unpublished[desc.Id]; p.desc == desc {
			delete(d.unpublished, desc.Id)
			for ; p != nil; p = p.older {
				close(p.done)
			}
		}
	}
}

// write publishes a batch in one transaction, which fails if another node has changed the same rows.
func (d *Directory) write(ctx context.Context, batch []*wire.Descriptor, parallel int) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	now, err := d.router.Do(ctx, &wire.Request{Key: keys.Directory.Start, End: keys.Directory.End, Observe: &wire.Observe{}})
	if err != nil {
		return err
	}
	stored := make([][]*wire.Descriptor, len(batch))
	var reads errgroup.Group
	reads.SetLimit(parallel)
	for i, desc := range batch {
		reads.Go(func() (err error) {
			stored[i], err = d.scan(ctx, rowsAfter(desc.Start), &wire.Scan{Timestamp: now.Timestamp, Limit: 2}, desc.End)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	txn := plan(batch, stored)
	if len(txn.Writes) == 0 {
		return nil
	}
	txn.ReadTimestamp = now.Timestamp
	_, err = d.transact(ctx, txn)
	return err
}

// plan returns the transaction that stores each descriptor, unless a newer one overlaps it, and
// removes the older ones that it overlaps. stored[i] is the rows that end after batch[i] starts, up to
// the first that reaches its end.
func plan(batch []*wire.Descriptor, stored [][]*wire.Descriptor) *wire.Txn {
	txn := &wire.Txn{}
	writes := map[string]*wire.Write{}
	for i, desc := range batch {
		outdates := func(other *wire.Descriptor) bool {
			return other != desc && other.Generation >= desc.Generation && other.Span().Overlaps(desc.Span())
		}
		if slices.ContainsFunc(stored[i], outdates) || slices.ContainsFunc(batch, outdates) {
			continue
		}
		read := rowsAfter(desc.Start)
		for _, old := range stored[i] {
			key := rowKey(old.End)
			if old.Span().Overlaps(desc.Span()) && writes[string(key)] == nil {
				writes[string(key)] = &wire.Write{Key: key, Kind: wire.Write_DELETE}
			}
			if bytes.Compare(old.End, desc.End) >= 0 {
				read.End = span.Next(key)
			}
		}
		txn.Reads = append(txn.Reads, wire.NewSpan(read))
		key := rowKey(desc.End)
		writes[string(key)] = &wire.Write{Key: key, Value: encodeRow(desc)}
	}
	for _, key := range slices.Sorted(maps.Keys(writes)) {
		txn.Writes = append(txn.Writes, writes[key])
	}
	return txn
}
