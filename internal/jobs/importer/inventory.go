package importer

import (
	"bytes"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
)

// inventory is what the nodes have sorted of an import's input.
type inventory struct {
	// inputs, by index, are nil where no node has them.
	inputs  []*wire.RunSet_Input
	sources []*wire.IngestPartitionRequest_Source
	// samples are in key order.
	samples []ingest.Sample
	rows    uint64
	// span is the tightest one around the rows.
	span span.Span
}

// add takes from a run set the inputs that no earlier one had.
func (s *inventory) add(store wire.StoreID, runSet *wire.RunSet) {
	source := &wire.IngestPartitionRequest_Source{Store: store, RunSet: runSet.Id}
	for _, input := range runSet.Inputs {
		if s.inputs[input.Index] != nil {
			continue
		}
		s.inputs[input.Index], source.Inputs = input, append(source.Inputs, input.Index)
		if input.Rows == 0 {
			continue
		}
		if s.rows == 0 || bytes.Compare(input.Span.Start, s.span.Start) < 0 {
			s.span.Start = input.Span.Start
		}
		if bytes.Compare(input.Span.End, s.span.End) > 0 {
			s.span.End = input.Span.End
		}
		s.rows += input.Rows
	}
	if len(source.Inputs) == 0 {
		return
	}
	s.addSource(source, runSet)
}

func (s *inventory) addSource(source *wire.IngestPartitionRequest_Source, runSet *wire.RunSet) {
	s.sources = append(s.sources, source)
	for _, sample := range runSet.Samples {
		s.samples = append(s.samples, ingest.Sample{Key: sample.Key, Bytes: sample.Bytes})
	}
}

func (s *inventory) sortSamples() {
	slices.SortFunc(s.samples, func(a, b ingest.Sample) int { return bytes.Compare(a.Key, b.Key) })
}

func (s *inventory) complete() bool { return !slices.Contains(s.inputs, nil) }

// bytes is what the rows take up in a sorter.
func (s *inventory) bytes() (total uint64) {
	for _, sample := range s.samples {
		total += sample.Bytes
	}
	return total
}

func (s *inventory) checksums() (sums []uint32) {
	for _, input := range s.inputs {
		sums = append(sums, input.Checksum)
	}
	return sums
}

func (t *task) takeInventory(ctx context.Context) (*inventory, error) {
	s := &inventory{inputs: make([]*wire.RunSet_Input, len(t.spec.Inputs))}
	err := t.describeAll(ctx, t.sorters, false, s.add)
	s.sortSamples()
	return s, err
}

// describeAll asks the nodes that may have run sets what is in them. One that does not answer has nothing, and is struck off.
func (t *task) describeAll(ctx context.Context, holders map[wire.StoreID]bool, ofEntries bool, take func(wire.StoreID, *wire.RunSet)) error {
	stores := slices.Sorted(maps.Keys(holders))
	found := make([]*wire.RunSet, len(stores))
	var group panics.Group
	for i, store := range stores {
		group.Go(func() (err error) {
			found[i], err = t.describeOne(ctx, store, &wire.DescribeRunSetRequest{Job: t.job.ID(), RunSets: uint32(len(stores)), OfEntries: ofEntries})
			if api.HasCode(err, api.Code_NOT_FOUND) || api.HasCode(err, api.Code_UNAVAILABLE) || api.HasCode(err, api.Code_DAMAGED) {
				return ctx.Err()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for i, runSet := range found {
		if runSet == nil {
			delete(holders, stores[i])
		} else {
			take(stores[i], runSet)
		}
	}
	return nil
}

func (t *task) describeOne(ctx context.Context, store wire.StoreID, req *wire.DescribeRunSetRequest) (*wire.RunSet, error) {
	if store == t.self() {
		return t.DescribeRunSet(ctx, req)
	}
	conn, err := t.cfg.DB.Router().Conn(ctx, store)
	if err != nil {
		return nil, err
	}
	return wire.NewImportWorkerClient(conn).DescribeRunSet(ctx, req)
}

// sortMissing has the inputs that are not in the inventory sorted: streamed ones here, and blobs on any node.
func (t *task) sortMissing(ctx context.Context, have *inventory) error {
	textFolders, err := t.textFolders(ctx)
	if err != nil {
		return err
	}
	var rows atomic.Uint64
	progress := func(more uint64) { t.job.Report(api.PhaseReading, have.rows+rows.Add(more), 0, "rows") }
	var mu sync.Mutex // guards t.sorters
	var tasks []dispatch.Task
	streams := map[uint32]*wire.RunSet_Input{}
	for i, in := range t.spec.Inputs {
		if have.inputs[i] != nil {
			continue
		}
		if in.Streamed {
			streams[uint32(i)], t.sorters[t.self()] = &wire.RunSet_Input{Index: uint32(i)}, true
			continue
		}
		req := &wire.SortBlobRequest{Job: t.job.ID(), Input: uint32(i), Url: in.Name, Format: t.spec.Format, TextFolders: textFolders}
		tasks = append(tasks, dispatch.Task{Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
			store, err := sortBlob(ctx, conn, req, progress)
			mu.Lock()
			if err == nil {
				t.sorters[store] = true
			}
			mu.Unlock()
			return err
		}})
	}
	group, ctx := panics.WithContext(ctx)
	if len(streams) > 0 {
		group.Go(func() error { return t.sortUpload(ctx, streams, progress) })
	}
	if len(tasks) > 0 {
		group.Go(func() error { return t.spread(ctx, dispatch.Limits{PerNode: blobsAtOnce()}, tasks) })
	}
	return group.Wait()
}

// sortBlob returns the store that sorted the blob. If that fails, it takes back the progress that it told of.
func sortBlob(ctx context.Context, conn grpc.ClientConnInterface, req *wire.SortBlobRequest, progress func(uint64)) (store wire.StoreID, err error) {
	stream, err := wire.NewImportWorkerClient(conn).SortBlob(ctx, req)
	if err != nil {
		return 0, err
	}
	var rows uint64
	err = each(stream.Recv, func(told *wire.SortProgress) error {
		store, rows = told.Store, rows+told.Rows
		progress(told.Rows)
		return nil
	})
	if err != nil {
		progress(-rows)
	}
	return store, err
}

// spread has the nodes do some tasks. A single one is best done here, since this node is known to be up.
func (t *task) spread(ctx context.Context, limits dispatch.Limits, tasks []dispatch.Task) error {
	if len(tasks) == 1 {
		tasks[0].Near = t.self()
	}
	return dispatch.Run(ctx, t.cfg.DB.Router(), limits, interleave(tasks))
}

// lanes bounds the stretches of finished partitions that a checkpoint must list.
const lanes = 256

// interleave cuts a list into lanes, and takes from each in turn. Neighbouring ranges often share their stores,
// so partitions in key order would keep a few stores busy at a time.
func interleave[T any](list []T) (mixed []T) {
	length := (len(list) + lanes - 1) / lanes
	order := rand.Perm(lanes)
	for step := range length {
		for _, lane := range order {
			if i := lane*length + step; i < len(list) {
				mixed = append(mixed, list[i])
			}
		}
	}
	return mixed
}
