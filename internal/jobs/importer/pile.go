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
	// All piles of a job together have about so many runs, and samples of so many bytes.
	runsInAll        = 1024
	sampleBytesInAll = 8 << 20
	sweepEvery       = time.Second
)

// pile is the inputs of one job that this node has sorted.
type pile struct {
	id   uint64
	rows *extsort.Pile

	mu     sync.Mutex
	inputs map[uint32]*wire.Pile_Input
}

// take adds a sorter's inputs. Another call may have sorted the same, and the first stands.
func (p *pile) take(sorter *extsort.Sorter, inputs map[uint32]*wire.Pile_Input) error {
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

// piles is a node's piles, by job.
type piles struct {
	scratch *extsort.Scratch
	mu      sync.Mutex
	byJob   map[uint64]*pile
}

func (ps *piles) open(job uint64) *pile {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byJob[job] == nil {
		ps.byJob[job] = &pile{id: rand.Uint64(), rows: ps.scratch.NewPile(), inputs: map[uint32]*wire.Pile_Input{}}
	}
	return ps.byJob[job]
}

func (ps *piles) find(job uint64) *pile {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.byJob[job]
}

func (ps *piles) jobs() []uint64 {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return slices.Collect(maps.Keys(ps.byJob))
}

func (ps *piles) drop(job uint64) {
	ps.mu.Lock()
	p := ps.byJob[job]
	delete(ps.byJob, job)
	ps.mu.Unlock()
	if p != nil {
		p.rows.Close()
	}
}

// dropIfDamaged makes the job read a pile's inputs again if err says that the pile has lost rows.
func (ps *piles) dropIfDamaged(job uint64, err error) error {
	if api.HasCode(err, api.Code_DAMAGED) {
		ps.drop(job)
	}
	return err
}

// SweepPiles removes the piles of jobs that no longer run, until ctx ends.
func (s *Service) SweepPiles(ctx context.Context) {
	for pace.Sleep(ctx, sweepEvery) {
		jobs := s.piles.jobs()
		if len(jobs) == 0 {
			continue
		}
		running, err := s.cfg.Jobs.Running(ctx)
		for _, job := range jobs {
			if err == nil && !slices.Contains(running, job) {
				s.piles.drop(job)
			}
		}
	}
}

func errNoPile(job uint64) error {
	return api.Errorf(api.Code_NOT_FOUND, "the node has none of the sorted rows of job %d", job)
}

// SurveyPile implements wire.ImportWorkerServer.
func (s *Service) SurveyPile(ctx context.Context, req *wire.SurveyPileRequest) (*wire.Pile, error) {
	p, peers := s.piles.find(req.Job), max(int(req.Piles), 1)
	if p == nil {
		return nil, errNoPile(req.Job)
	}
	if err := p.rows.Reduce(ctx, max(runsInAll/peers, s.scratch.Workers)); err != nil {
		return nil, s.piles.dropIfDamaged(req.Job, err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return &wire.Pile{Id: p.id, Inputs: slices.Collect(maps.Values(p.inputs)), Samples: thin(p.rows.Samples(), sampleBytesInAll/peers)}, nil
}

// thin joins neighbouring samples until they take up about room bytes.
func thin(samples []extsort.Sample, room int) (few []*wire.Pile_Sample) {
	const perSample = 16
	size := 0
	for _, s := range samples {
		size += perSample + len(s.Key)
	}
	stride := size/room + 1
	// Like frames, the groups must not end at the same quantiles in every pile.
	for i, offset := 0, rand.IntN(stride); i < len(samples); i++ {
		if i == 0 || i%stride == offset {
			few = append(few, &wire.Pile_Sample{Key: samples[i].Key})
		}
		few[len(few)-1].Bytes += samples[i].Bytes
	}
	return few
}

// SendSorted is the wire.FetchSource of the node's piles.
func (s *Service) SendSorted(fetch *wire.Fetch, send func(frame []byte) error) error {
	req := fetch.Sorted
	p := s.piles.find(req.Job)
	if p == nil || p.id != req.Pile {
		return errNoPile(req.Job)
	}
	return s.piles.dropIfDamaged(req.Job, p.rows.Frames(req.Span.Span(), send))
}
