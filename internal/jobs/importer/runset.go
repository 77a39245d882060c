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

// takeEntries adds the entries of the rows in a span. Others may have the same.
func (p *runSet) takeEntries(sorter *extsort.Sorter, rows *wire.Span) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := p.rows.Take(sorter); err != nil {
		return err
	}
	index := uint32(len(p.inputs))
	p.inputs[index] = &wire.RunSet_Input{Index: index, Span: rows}
	return nil
}

// runSetKey names one of a job's two run sets on a node: that of its rows, or that of their index entries.
type runSetKey struct {
	job       uint64
	ofEntries bool
}

// runSets is a node's run sets.
type runSets struct {
	scratch *extsort.Scratch
	mu      sync.Mutex
	byKey   map[runSetKey]*runSet
}

func (ps *runSets) open(key runSetKey) *runSet {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byKey[key] == nil {
		ps.byKey[key] = &runSet{id: rand.Uint64(), rows: ps.scratch.NewRunSet(), inputs: map[uint32]*wire.RunSet_Input{}}
	}
	return ps.byKey[key]
}

func (ps *runSets) find(key runSetKey) *runSet {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byKey[key]
}

func (ps *runSets) keys() []runSetKey {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.byKey))
}

func (ps *runSets) drop(key runSetKey) {
	ps.mu.Lock()
	p := ps.byKey[key]
	delete(ps.byKey, key)
	ps.mu.Unlock()
	if p != nil {
		p.rows.Close()
	}
}

// dropIfDamaged makes the job read a run set's inputs again if err says that the run set has lost rows.
func (ps *runSets) dropIfDamaged(key runSetKey, err error) error {
	if api.HasCode(err, api.Code_DAMAGED) {
		ps.drop(key)
	}
	return err
}

// SweepRunSets removes the run sets of jobs that no longer run, until ctx ends.
func (s *Service) SweepRunSets(ctx context.Context) {
	for pace.Sleep(ctx, sweepEvery) {
		keys := s.runSets.keys()
		if len(keys) == 0 {
			continue
		}
		running, err := s.cfg.Jobs.Running(ctx)
		for _, key := range keys {
			if err == nil && !slices.Contains(running, key.job) {
				s.runSets.drop(key)
			}
		}
	}
}

func errNoRunSet(job uint64) error {
	return api.Errorf(api.Code_NOT_FOUND, "the node has none of the sorted rows of job %d", job)
}

// DescribeRunSet implements wire.ImportWorkerServer.
func (s *Service) DescribeRunSet(ctx context.Context, req *wire.DescribeRunSetRequest) (*wire.RunSet, error) {
	key := runSetKey{req.Job, req.OfEntries}
	p, peers := s.runSets.find(key), max(int(req.RunSets), 1)
	if p == nil {
		return nil, errNoRunSet(req.Job)
	}
	if err := p.rows.Reduce(ctx, max(runsInAll/peers, s.scratch.Workers)); err != nil {
		return nil, s.runSets.dropIfDamaged(key, err)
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
	key := runSetKey{req.Job, req.OfEntries}
	p := s.runSets.find(key)
	if p == nil || p.id != req.RunSet {
		return errNoRunSet(req.Job)
	}
	return s.runSets.dropIfDamaged(key, p.rows.Frames(req.Span.Span(), send))
}
