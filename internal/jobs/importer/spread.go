package importer

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/dispatch"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const saveEvery = time.Second

// doPartitions has the nodes work on the keys that are not done yet. Progress is kept as keys, so it holds
// however a later attempt cuts its partitions.
func (p *progress) doPartitions(ctx context.Context, work wire.IngestPartitionRequest_Work, have *inventory, done span.Set) error {
	t := p.task
	partitions, err := t.cutPartitions(ctx, have)
	if err != nil {
		return err
	}
	rules := &api.ImportSpec{
		OnExisting: t.spec.OnExisting, OnDuplicate: t.spec.OnDuplicate, DryRun: t.spec.DryRun,
		UnchangedSince: t.spec.UnchangedSince, ReadIn: t.spec.ReadIn, Unproven: t.spec.Unproven, ReplaceSpan: t.spec.ReplaceSpan,
	}
	var tasks []dispatch.Task
	for _, partition := range partitions {
		for _, gap := range done.Gaps(partition) {
			req := &wire.IngestPartitionRequest{
				Job: t.job.ID(), Span: wire.NewSpan(gap), Sources: have.sources, Rules: rules, Author: t.job.Author(), Work: work, Indexes: t.indexes,
			}
			tasks = append(tasks, dispatch.Task{Do: func(ctx context.Context, conn grpc.ClientConnInterface) error {
				return p.ingest(ctx, conn, req)
			}})
		}
	}
	return t.spread(ctx, dispatch.Limits{PerNode: partitionsAtOnce(), SlowStart: true}, tasks)
}

// cutPartitions tiles the import's span with partitions that keep all nodes busy, and that each fit in a sorter's memory.
func (t *task) cutPartitions(ctx context.Context, have *inventory) ([]span.Span, error) {
	router := t.cfg.DB.Router()
	var ends [][]byte
	for r, err := range router.Ranges(ctx, have.span) {
		if err != nil {
			return nil, err
		}
		ends = append(ends, r.Range.End)
	}
	room, slots := uint64(t.scratch.RunBytes), uint64(max(len(router.Stores()), 1)*partitionsAtOnce())
	return cut(have.span, ends, have.samples, min(max(have.bytes()/(2*slots), room/8), room*3/4)), nil
}

// cut returns partitions of at most about size bytes. Where it can, it ends them with a range, which then takes its
// rows in fewer pieces.
func cut(rest span.Span, rangeEnds [][]byte, samples []ingest.Sample, size uint64) (partitions []span.Span) {
	var filled uint64
	for _, sample := range samples {
		var end []byte
		if filled >= size {
			end = sample.Key
		}
		for ; len(rangeEnds) > 0 && bytes.Compare(rangeEnds[0], sample.Key) <= 0; rangeEnds = rangeEnds[1:] {
			if filled >= size/2 {
				end = rangeEnds[0]
			}
		}
		if rest.Contains(end) && !bytes.Equal(end, rest.Start) {
			partitions, rest.Start, filled = append(partitions, span.Span{Start: rest.Start, End: end}), end, 0
		}
		filled += sample.Bytes
	}
	return append(partitions, rest)
}

// progress adds finished partitions to a task's checkpoint.
type progress struct {
	*task
	total uint64
	saver *job.Saver

	// mu also guards the task's derivers.
	mu   sync.Mutex
	done span.Set
	// indexed counts the partitions that were done after all those of rows.
	indexed uint64
}

// newProgress goes on from the checkpoint. A total of zero is unknown.
func (t *task) newProgress(total uint64) *progress {
	p := &progress{task: t, total: total, saver: job.NewSaver(saveEvery)}
	for _, s := range t.saved.Done {
		p.done = append(p.done, s.Span())
	}
	p.report()
	return p
}

func (p *progress) report() {
	if p.indexed > 0 {
		p.job.Report("indexing", p.indexed, 0, "partitions")
		return
	}
	phase := api.PhaseIngesting
	if p.spec.DryRun {
		phase = "checking"
	}
	p.job.Report(phase, accounted(p.saved.SoFar), p.total, "rows")
}

// accounted returns how many rows of the input a result stands for.
func accounted(r *api.ImportResult) uint64 { return staged(r) + r.GetDuplicates() }

// staged returns how many of them the ranges have taken.
func staged(r *api.ImportResult) uint64 { return r.GetRows() + r.GetSkipped() + r.GetDeleted() }

func (p *progress) ingest(ctx context.Context, conn grpc.ClientConnInterface, req *wire.IngestPartitionRequest) error {
	resp, err := wire.NewImportWorkerClient(conn).IngestPartition(ctx, req)
	if resp.GetLost() != "" {
		// The run set may be out of that node's reach alone.
		resp, err = p.IngestPartition(ctx, req)
	}
	switch {
	case err != nil:
		return err
	case resp.Lost != "":
		return lostError{resp.Lost}
	case resp.Clash != nil:
		return explain(p.spec, resp.Clash)
	}
	p.noteEntries(req.Work, resp.Store)
	if req.Work != wire.IngestPartitionRequest_DERIVE {
		p.finish(req.Span.Span(), resp.Result)
		p.saver.IfDue(func() error { return p.save(ctx, p.checkpoint()) })
	}
	return nil
}

// finish counts a partition.
func (p *progress) finish(partition span.Span, result *api.ImportResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	sum := p.saved.SoFar
	sum.Rows, sum.Skipped, sum.Duplicates = sum.Rows+result.GetRows(), sum.Skipped+result.GetSkipped(), sum.Duplicates+result.GetDuplicates()
	sum.Deleted += result.GetDeleted()
	p.done, p.saved.Done = span.NewSet(append(slices.Clone(p.done), partition)...), nil
	for _, s := range p.done {
		p.saved.Done = append(p.saved.Done, wire.NewSpan(s))
	}
	p.report()
}

func (p *progress) checkpoint() *wire.ImportCheckpoint {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.saved.CloneVT()
}
