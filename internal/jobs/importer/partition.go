package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
)

// runSetsAtOnce is how many run sets a partition reads at the same time.
const runSetsAtOnce = 8

// partition is one node's work on one span of an import.
type partition struct {
	*Service
	*wire.IngestPartitionRequest
	// inputs is how many the import has.
	inputs uint64

	mu     sync.Mutex // held while rows are added
	sorter *extsort.Sorter
	// entries takes those of the rows, if the import has indexes.
	entries *entrySorter
}

// clashError is a row that fails the import. Only the job knows the names of the files.
type clashError struct {
	*wire.IngestPartitionResponse_Clash
}

func (e clashError) Error() string { return fmt.Sprintf("key %q clashes", e.Key) }

// lostError says that a run set is out of reach, so that its inputs may have to be read again.
type lostError struct{ cause string }

func (e lostError) Error() string { return e.cause }

// IngestPartition implements wire.ImportWorkerServer.
func (s *Service) IngestPartition(ctx context.Context, req *wire.IngestPartitionRequest) (*wire.IngestPartitionResponse, error) {
	// Partitions that start together fetch and sort on as many cores. Two are enough for the throttle's rate.
	places := int64(1)
	if s.cfg.Protocol.Throttle.Busy() {
		places = int64(partitionsAtOnce() / 2)
	}
	if err := s.partitions.Acquire(ctx, places); err != nil {
		return nil, err
	}
	defer s.partitions.Release(places)
	p := s.newPartition(ctx, req)
	defer p.sorter.Close()
	work, keeper := p.ingest, wire.StoreID(0)
	switch {
	case req.Rules.GetDryRun():
		work = p.preview
	case req.Work == wire.IngestPartitionRequest_ENTRIES:
		work = p.ingestEntries
	case len(req.Indexes) > 0:
		work, keeper = p.deriveEntries, s.self()
	}
	result, err := new(api.ImportResult), p.gather(ctx)
	if err == nil {
		err = work(ctx, result)
	}
	if lost, ok := errors.AsType[lostError](err); ok && ctx.Err() == nil {
		return &wire.IngestPartitionResponse{Lost: lost.cause}, nil
	}
	if clash, ok := errors.AsType[clashError](err); ok {
		return &wire.IngestPartitionResponse{Clash: clash.IngestPartitionResponse_Clash}, nil
	}
	return &wire.IngestPartitionResponse{Result: result, Store: keeper}, err
}

func (s *Service) newPartition(ctx context.Context, req *wire.IngestPartitionRequest) *partition {
	p := &partition{Service: s, IngestPartitionRequest: req, sorter: s.scratch.NewSorter(ctx)}
	for _, source := range req.Sources {
		p.inputs += uint64(len(source.Inputs))
	}
	return p
}

func (p *partition) gather(ctx context.Context) error {
	group, ctx := panics.WithContext(ctx)
	group.SetLimit(runSetsAtOnce)
	// Partitions that start together must not all begin with the same node.
	for _, i := range rand.Perm(len(p.Sources)) {
		group.Go(func() error { return p.gatherFrom(ctx, p.Sources[i]) })
	}
	return group.Wait()
}

func (p *partition) gatherFrom(ctx context.Context, source *wire.IngestPartitionRequest_Source) error {
	// An input that was sorted twice is in two run sets.
	wanted := make([]bool, p.inputs)
	for _, input := range source.Inputs {
		wanted[input] = true
	}
	var sortErr error
	req := &wire.ReadRunSetRequest{Job: p.Job, RunSet: source.RunSet, Span: p.Span, OfEntries: p.Work == wire.IngestPartitionRequest_ENTRIES}
	err := p.cfg.Fetch(ctx, source.Store, &wire.Fetch{Sorted: req}, func(frame []byte) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		sortErr = p.sorter.AddFrame(frame, func(order uint64) bool { return wanted[inputOf(order)] })
		return sortErr
	})
	if err != nil && sortErr == nil {
		return lostError{fmt.Sprintf("node %d: %v", wire.NodeOf(source.Store), err)}
	}
	return sortErr
}

// each passes on a stream's messages until it ends.
func each[T any](receive func() (T, error), take func(T) error) error {
	for {
		message, err := receive()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = take(message)
		}
		if err != nil {
			return err
		}
	}
}

func (p *partition) ingest(ctx context.Context, result *api.ImportResult) error {
	w := p.cfg.Protocol.NewWriter(ctx, p.Job, nil)
	w.Author = []byte(p.Author)
	if len(p.Indexes) > 0 {
		w.LeaveEntries(p.Indexes)
	}
	err := p.distinct(result, func(row *extsort.Row) error {
		if err := p.entries.add(row); err != nil {
			return err
		}
		if deletes(row.Order) {
			result.Deleted++
			return w.Delete(row.Key)
		}
		if p.Rules.OnExisting != api.ImportSpec_EXISTING_FAIL {
			return w.Add(row.Key, row.Value)
		}
		return w.AddFrom(p.origin(row), row.Key, row.Value)
	})
	counts, closeErr := w.Close()
	result.Rows, result.Skipped, err = counts.Written-result.Deleted, counts.Skipped, cmp.Or(err, closeErr)
	if exists, ok := errors.AsType[*ingest.ExistsError](err); ok {
		return clashError{&wire.IngestPartitionResponse_Clash{Key: exists.Key, Origin: exists.Origin}}
	}
	return err
}

func (p *partition) origin(row *extsort.Row) uint64 { return originOf(row.Order, p.inputs) }

// distinct calls take in key order with the one row of each key that counts, and counts the others.
func (p *partition) distinct(result *api.ImportResult, take func(*extsort.Row) error) error {
	var kept extsort.Row
	err := p.sorter.Sorted(func(row *extsort.Row) error {
		if bytes.Equal(row.Key, kept.Key) {
			result.Duplicates++
			// A key's deletions sort after its values, wherever they stood.
			first, last := &kept, row
			if precedes(row.Order, kept.Order) {
				first, last = row, &kept
			}
			switch rule := p.Rules.OnDuplicate; {
			case rule == api.ImportSpec_DUPLICATE_FAIL:
				return clashError{&wire.IngestPartitionResponse_Clash{Key: kept.Key, Origin: p.origin(last), Repeats: p.origin(first)}}
			case rule == api.ImportSpec_DUPLICATE_FIRST && row != first, rule == api.ImportSpec_DUPLICATE_LAST && row != last:
				return nil
			}
		} else if kept.Key != nil {
			if err := take(&kept); err != nil {
				return err
			}
		}
		kept = extsort.Row{Key: append(kept.Key[:0], row.Key...), Value: append(kept.Value[:0], row.Value...), Order: row.Order}
		return nil
	})
	if err == nil && kept.Key != nil {
		err = take(&kept)
	}
	return err
}
