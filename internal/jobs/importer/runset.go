package importer

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/importer/extsort"
)

const (
	// All run sets of a job together have about so many runs, and samples of so many bytes.
	runsInAll        = 1024
	sampleBytesInAll = 8 << 20
	sweepEvery       = time.Second
)

// runSet is the inputs of one job that this node has sorted.
type runSet struct {
	id   uint64
	rows *extsort.RunSet

	mu     sync.Mutex
	inputs map[uint32]*wire.RunSet_Input
}

// take adds a sorter's inputs. Another call may have sorted the same, and the first stands.
func (p *runSet) take(sorter *extsort.Sorter, inputs map[uint32]*wire.RunSet_Input) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	for index := range inputs {
		if p.inputs[index] != nil {
			return nil
		}
	}
	if err := p.rows.Take(sorter); err != nil {
		return err
	}
	maps.Copy(p.inputs, inputs)
	return nil
}

// runSets is a node's run sets, by job.
type runSets struct {
	scratch *extsort.Scratch
	mu      sync.Mutex
	byJob   map[uint64]*runSet
}

func (ps *runSets) open(job uint64) *runSet {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byJob[job] == nil {
		ps.byJob[job] = &runSet{id: rand.Uint64(), rows: ps.scratch.NewRunSet(), inputs: map[uint32]*wire.RunSet_Input{}}
	}
	return ps.byJob[job]
}

func (ps *runSets) find(job uint64) *runSet {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byJob[job]
}

func (ps *runSets) jobs() []uint64 {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.byJob))
}

func (ps *runSets) drop(job uint64) {
	ps.mu.Lock()
	p := ps.byJob[job]
	delete(ps.byJob, job)
	ps.mu.Unlock()
	if p != nil {
		p.rows.Close()
	}
}

// dropIfDamaged makes the job read a run set's inputs again if err says that the run set has lost rows.
func (ps *runSets) dropIfDamaged(job uint64, err error) error {
	if api.HasCode(err, api.Code_DAMAGED) {
		ps.drop(job)
	}
	return err
}

// SweepRunSets removes the run sets of jobs that no longer run, until ctx ends.
func (s *Service) SweepRunSets(ctx context.Context) {
	for pace.Sleep(ctx, sweepEvery) {
		jobs := s.runSets.jobs()
		if len(jobs) == 0 {
			continue
		}
		running, err := s.cfg.Jobs.Running(ctx)
		for _, job := range jobs {
			if err == nil && !slices.Contains(running, job) {
				s.runSets.drop(job)
			}
		}
	}
}

func errNoRunSet(job uint64) error {
	return api.Errorf(api.Code_NOT_FOUND, "the node has none of the sorted rows of job %d", job)
}

// DescribeRunSet implements wire.ImportWorkerServer.
func (s *Service) DescribeRunSet(ctx context.Context, req *wire.DescribeRunSetRequest) (*wire.RunSet, error) {
	p, peers := s.runSets.find(req.Job), max(int(req.RunSets), 1)
	if p == nil {
		return nil, errNoRunSet(req.Job)
	}
	if err := p.rows.Reduce(ctx, max(runsInAll/peers, s.scratch.Workers)); err != nil {
		return nil, s.runSets.dropIfDamaged(req.Job, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return &wire.RunSet{Id: p.id, Inputs: slices.Collect(maps.Values(p.inputs)), Samples: thin(p.rows.Samples(), sampleBytesInAll/peers)}, nil
}

// thin joins neighbouring samples until they take up about room bytes.
func thin(samples []extsort.Sample, room int) (few []*wire.RunSet_Sample) {
	const perSample = 16
	size := 0
	for _, s := range samples {
		size += perSample + len(s.Key)
	}
	stride := size/room + 1
	// Like frames, the groups must not end at the same quantiles in every run set.
	for i, offset := 0, rand.IntN(stride); i < len(samples); i++ {
		if i == 0 || i%stride == offset {
			few = append(few, &wire.RunSet_Sample{Key: samples[i].Key})
		}
		few[len(few)-1].Bytes += samples[i].Bytes
	}
	return few
}

// SendSorted is the wire.FetchSource of the node's run sets.
func (s *Service) SendSorted(fetch *wire.Fetch, send func(frame []byte) error) error {
	req := fetch.Sorted
	p := s.runSets.find(req.Job)
	if p == nil || p.id != req.RunSet {
		return errNoRunSet(req.Job)
	}
	return s.runSets.dropIfDamaged(req.Job, p.rows.Frames(req.Span.Span(), send))
}
