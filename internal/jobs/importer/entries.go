package importer

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/indexing"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
)

// The entries of one partition's rows lie all over their index. If each partition staged its own, every replica would have to
// merge them. So the nodes keep them in run sets, and once all rows are in, the entries are cut into partitions of their own.
// Until the cluster has protocol.EntriesApart, each partition does stage its own.

func (t *task) learnIndexes(ctx context.Context) (err error) {
	if t.saved.EntriesApart {
		t.indexes, err = t.cfg.Protocol.IndexesOf(ctx, t.job.ID())
	}
	return err
}

// ingestEntries stages the entries of all rows. It begins only once the nodes have every one, so a span of entries that is done lacks none (N1).
func (p *progress) ingestEntries(ctx context.Context, rows *inventory) error {
	if len(p.indexes) == 0 {
		return nil
	}
	entries, derived, err := p.findEntries(ctx)
	if err == nil && len(derived.Gaps(rows.span)) > 0 {
		if err = p.doPartitions(ctx, wire.IngestPartitionRequest_DERIVE, rows, derived); err == nil {
			entries, derived, err = p.findEntries(ctx)
		}
	}
	if err == nil && len(derived.Gaps(rows.span)) > 0 {
		err = lostError{"a node went away after it had derived index entries"}
	}
	for _, x := range p.indexes {
		own := entries.within(x.Entries())
		if err == nil && len(own.samples) > 0 && !slices.ContainsFunc(p.done, own.span.Overlaps) {
			err = p.cfg.Protocol.Presplit(ctx, own.samples)
		}
		if err == nil {
			err = p.doPartitions(ctx, wire.IngestPartitionRequest_ENTRIES, own, p.done)
		}
	}
	return err
}

// noteEntries takes in what a finished partition has done for the indexes. The keeper of its entries is zero if it derived none.
func (p *progress) noteEntries(work wire.IngestPartitionRequest_Work, keeper wire.StoreID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if keeper != 0 {
		p.derivers[keeper] = true
	}
	if work != wire.IngestPartitionRequest_ROWS {
		p.indexed++
		p.report()
	}
}

// findEntries returns what the nodes have of entries, and the rows that those are from.
func (t *task) findEntries(ctx context.Context) (*inventory, span.Set, error) {
	entries := new(inventory)
	var derived []span.Span
	err := t.describeAll(ctx, t.derivers, true, func(store wire.StoreID, runSet *wire.RunSet) {
		// All entries have the order zero, and so count as those of one input.
		entries.addSource(&wire.IngestPartitionRequest_Source{Store: store, RunSet: runSet.Id, Inputs: []uint32{0}}, runSet)
		for _, input := range runSet.Inputs {
			derived = append(derived, input.Span.Span())
		}
	})
	entries.sortSamples()
	return entries, span.NewSet(derived...), err
}

// within returns the part of an inventory that lies in a span. That may have rows though it has no sample.
func (s *inventory) within(part span.Span) *inventory {
	outside := func(sample ingest.Sample) bool { return !part.Contains(sample.Key) }
	return &inventory{sources: s.sources, span: part, samples: slices.DeleteFunc(slices.Clone(s.samples), outside)}
}

// entrySorter derives the entries of a partition's rows. A nil one has no indexes.
type entrySorter struct {
	*extsort.Sorter
	indexes []*wire.Index
	entry   []byte
}

func (e *entrySorter) add(row *extsort.Row) (err error) {
	if e == nil || deletes(row.Order) {
		return nil
	}
	for _, x := range e.indexes {
		if e.entry, err = indexing.Append(e.entry[:0], x, row.Key, row.Value); err == nil && len(e.entry) > 0 {
			err = e.Add(extsort.Row{Key: e.entry})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// deriveEntries adds those of the partition's rows to the node's run set. It ingests the rows meanwhile, unless that has been done.
func (p *partition) deriveEntries(ctx context.Context, result *api.ImportResult) (err error) {
	p.entries = &entrySorter{Sorter: p.scratch.NewSorter(ctx), indexes: p.Indexes}
	defer p.entries.Close()
	if p.Work == wire.IngestPartitionRequest_DERIVE {
		err = p.distinct(result, p.entries.add)
	} else {
		err = p.ingest(ctx, result)
	}
	if err == nil {
		err = p.entries.Spill()
	}
	if err != nil {
		return err
	}
	return p.runSets.open(runSetKey{job: p.Job, ofEntries: true}).takeEntries(p.entries.Sorter, p.Span)
}

// ingestEntries counts nothing. It has an entry twice if two nodes have done the same rows.
func (p *partition) ingestEntries(ctx context.Context, _ *api.ImportResult) error {
	w := p.cfg.Protocol.NewWriter(ctx, p.Job, nil)
	w.LeaveEntries(p.Indexes)
	var last []byte
	err := p.sorter.Sorted(func(entry *extsort.Row) error {
		if bytes.Equal(entry.Key, last) {
			return nil
		}
		last = append(last[:0], entry.Key...)
		return w.Add(entry.Key, nil)
	})
	_, unsent := w.Close()
	return cmp.Or(err, unsent)
}
