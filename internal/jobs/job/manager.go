package job

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// A claim that is about to lapse is looked at again after this long. That lets its owner renew it if it was
	// the system tables that were away.
	secondLook = time.Second
	// looksPerSecond is how often the whole cluster, whatever its size, reads the roster.
	looksPerSecond = 4
)

var (
	probeAdopted    = probe.New("job_adopted")
	probeFenced     = probe.New("job_owner_fenced")
	probeTookEffect = probe.New("job_undo_too_late")
)

// Config is what a Manager needs.
type Config struct {
	DB *kv.DB
	// Node is this node's number.
	Node   uint32
	Logger *slog.Logger
	Limits Limits
	// Note, if set, is told when a job starts, is held or ends.
	Note func(job *api.Job, what string)
}

// Manager runs one node's share of the cluster's jobs, and is its api.JobsServer and wire.JobOwnersServer.
type Manager struct {
	api.UnimplementedJobsServer
	wire.UnimplementedJobOwnersServer

	table    *table
	node     uint32
	log      *slog.Logger
	limits   Limits
	note     func(*api.Job, string)
	runners  map[string]Runner
	ctx      context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup
	renewNow chan struct{}
	waiters  atomic.Int64  // the calls in GetJob
	upSince  atomic.Uint64 // see keepUpSince

	mu       sync.Mutex
	owned    map[uint64]*Handle // by token
	claiming map[uint64]bool    // the tokens of claims that are being written
}

// New returns a manager with no runners.
func New(cfg Config) *Manager {
	if cfg.Note == nil {
		cfg.Note = func(*api.Job, string) {}
	}
	ctx, stop := context.WithCancel(context.Background())
	return &Manager{
		table: &table{db: cfg.DB, ctx: ctx}, node: cfg.Node, note: cfg.Note, log: cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler)),
		limits: cfg.Limits, runners: map[string]Runner{}, ctx: ctx, stop: stop, owned: map[uint64]*Handle{},
		claiming: map[uint64]bool{}, renewNow: make(chan struct{}, 1),
	}
}

// Register names the runner for a kind of job. Call it before Start.
func (m *Manager) Register(kind string, r Runner) { m.runners[kind] = r }

// Start begins to renew this node's claims and to adopt abandoned jobs.
func (m *Manager) Start() {
	m.tasks.Go(m.keepRenewing)
	m.tasks.Go(m.keepRetiring)
	m.tasks.Go(m.keepUpSince)
	m.repeat(func() time.Duration { return renewEvery }, m.heed)
	m.repeat(m.nextLook, m.adoptLapsed)
}

// Close stops this node's jobs where they are, for other nodes to adopt.
func (m *Manager) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.tasks.Wait()
}

// Go runs a task that no job waits for, until the manager closes.
func (m *Manager) Go(task func(context.Context)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() == nil {
		m.tasks.Go(func() {
			_ = panics.Logged(m.log, func() error { // Only the log can be told.
				task(m.ctx)
				return nil
			})
		})
	}
}

// Submit creates a job and runs it on this node. Repeating a request returns the same job.
func (m *Manager) Submit(ctx context.Context, req Request) (*api.Job, error) {
	if req.ID == 0 || m.runners[req.Kind] == nil {
		return nil, api.Errorf(api.Code_INVALID, "a job needs an ID other than zero and a known kind, not %d and %q", req.ID, req.Kind)
	}
	req.Author = cmp.Or(req.Author, auth.CallerOf(ctx).Name)
	current, err := m.table.db.Router().AwaitRun(ctx)
	if err != nil {
		return nil, err
	}
	stale := checkOrder(ctx, req.ID, current.ID)
	var isNew atomic.Bool
	job, err := m.claim(ctx, req.ID, func(tx *kv.Tx, s *state, by owner) error {
		isNew.Store(s.record == nil)
		if s.record == nil && stale != nil {
			return stale
		}
		if s.record == nil && req.Decide != nil {
			if err := req.Decide(tx); err != nil {
				return err
			}
		}
		return s.submit(req, by, current.ID)
	})
	if err == nil && isNew.Load() {
		m.note(job, "started")
	}
	return job, err
}

// Release lets a job go on if it is held, and keeps it from being held later.
func (m *Manager) Release(ctx context.Context, id uint64) (*api.Job, error) {
	return m.claim(ctx, id, existing(id, (*state).release))
}

// Cancel asks a job to stop and be undone. It changes nothing for one that has taken effect, but runs
// a parked one again.
func (m *Manager) Cancel(ctx context.Context, id uint64) (*api.Job, error) {
	return m.claim(ctx, id, existing(id, (*state).cancel))
}

// FailHeld has a job undone for a cause, provided that it is held.
func (m *Manager) FailHeld(ctx context.Context, id uint64, cause error) error {
	_, err := m.claim(ctx, id, existing(id, func(s *state, by owner) { s.failHeld(by, cause) }))
	return err
}

// Overrule makes a [Partial] the end of a job that has finished. If the cluster has lost its record, the request stands in for that.
func (m *Manager) Overrule(ctx context.Context, req Request, partial error) error {
	return m.OverruleBy(ctx, req, func(*kv.Tx) (error, error) { return partial, nil })
}

// OverruleBy is Overrule for an end that rests on other rows. judge reads those in the transaction that stores it.
func (m *Manager) OverruleBy(ctx context.Context, req Request, judge func(*kv.Tx) (partial, err error)) error {
	_, err := m.claim(ctx, req.ID, func(tx *kv.Tx, s *state, by owner) error {
		partial, err := judge(tx)
		if err != nil {
			return err
		}
		if s.record == nil {
			err = s.submit(req, by, 0)
			s.endInPart(partial)
		} else if s.claim == nil {
			s.record.Job.State, s.record.Job.Result, s.record.Job.Error = api.Job_FAILED, nil, api.AsError(partial)
		}
		return err
	})
	return err
}

func existing(id uint64, edit func(*state, owner)) func(*kv.Tx, *state, owner) error {
	return func(_ *kv.Tx, s *state, by owner) error {
		if s.record == nil {
			return errNoJob(id)
		}
		edit(s, by)
		return nil
	}
}

// claim edits a job, and runs it if the edit made this node its owner. A claim whose commit is not
// confirmed is never renewed, so it lapses.
func (m *Manager) claim(ctx context.Context, id uint64, edit func(*kv.Tx, *state, owner) error) (*api.Job, error) {
	me := owner{node: m.node, token: rand.Uint64() | 1}
	m.mu.Lock()
	m.claiming[me.token] = true
	m.mu.Unlock()
	s, err := m.table.change(ctx, id, func(tx *kv.Tx, s *state) error { return edit(tx, s, me) })
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.claiming, me.token)
	if err != nil {
		return nil, err
	}
	if s.claim.GetToken() == me.token {
		m.launch(s)
	} else if h := m.owned[s.claim.GetToken()]; h != nil {
		h.heed(s.claim)
	}
	return s.view(), nil
}

// launch runs a job that this node has just claimed. The caller holds m.mu.
func (m *Manager) launch(s *state) {
	runner := m.runners[s.claim.Kind]
	if runner == nil || m.ctx.Err() != nil {
		return
	}
	ctx, disown := context.WithCancel(m.ctx)
	h := &Handle{table: m.table, runner: runner, tracker: newTracker(), id: s.claim.Job, token: s.claim.Token, interrupt: make(chan struct{}, 1), disown: disown, renewNow: m.renewNow}
	h.inherited, h.since = s.record.Job.Created != s.now, time.Now()
	h.record.Store(s.record)
	m.owned[h.token] = h
	t := execution{h, m.log.With("job", strconv.FormatUint(h.id, 10), "kind", s.claim.Kind), m.note}
	m.tasks.Go(func() { t.leaveIfSilent(ctx, m.limits.Silence) })
	m.tasks.Go(func() {
		t.drive(ctx)
		defer m.acquit(h)
		m.mu.Lock()
		defer m.mu.Unlock()
		delete(m.owned, h.token)
	})
}

func (m *Manager) repeat(gap func() time.Duration, step func(context.Context) error) {
	m.tasks.Go(func() {
		for pace.Sleep(m.ctx, gap()) {
			ctx, cancel := context.WithTimeout(m.ctx, batchWithin)
			if err := step(ctx); err != nil {
				m.log.Debug("the job roster is out of reach", "error", err)
			}
			cancel()
		}
	})
}

// heed stops this node's jobs that have been cancelled, or adopted.
func (m *Manager) heed(ctx context.Context) error {
	m.mu.Lock()
	handles := slices.Collect(maps.Values(m.owned))
	m.mu.Unlock()
	if len(handles) == 0 {
		return nil
	}
	roster, err := m.table.roster(ctx)
	if err != nil {
		return err
	}
	for _, h := range handles {
		h.heed(claimOf(roster, h.id))
	}
	return nil
}

// nextLook spaces this node's reads of the roster. It is random so that the nodes' reads spread out.
func (m *Manager) nextLook() time.Duration {
	mean := time.Second * time.Duration(max(len(m.table.db.Router().Stores()), 1)) / looksPerSecond
	return mean/2 + rand.N(mean)
}

func (m *Manager) adoptLapsed(ctx context.Context) error {
	var roster *wire.JobRoster
	now, err := m.table.db.View(ctx, func(tx *kv.Tx) error {
		row, err := tx.Get(rosterKey())
		roster, err = systable.Decode[wire.JobRoster](row, err, formatVersion)
		return err
	})
	if err != nil {
		return err
	}
	m.mu.Lock()
	others := slices.DeleteFunc(roster.GetClaims(), func(c *wire.JobRoster_Claim) bool {
		return m.owned[c.Token] != nil || m.claiming[c.Token] || m.runners[c.Kind] == nil
	})
	m.mu.Unlock()
	owners, err := m.table.owners(ctx, others...)
	lapsing := slices.DeleteFunc(others, func(c *wire.JobRoster_Claim) bool {
		return !hasLapsed(c, owners[c.Node], m.node, hlc.Add(now, secondLook), func(age time.Duration) hlc.Timestamp { return hlc.Add(m.steady(age), secondLook) })
	})
	if err != nil || len(lapsing) == 0 || !pace.Sleep(ctx, secondLook) {
		return err
	}
	var adoptions errgroup.Group
	for _, c := range lapsing {
		adoptions.Go(func() error {
			_, err := m.claim(ctx, c.Job, m.adopt)
			return err
		})
	}
	return adoptions.Wait()
}

func (m *Manager) steady(age time.Duration) hlc.Timestamp { return m.table.db.Router().Steady(age) }

func (m *Manager) adopt(tx *kv.Tx, s *state, by owner) error {
	if s.claim == nil {
		return nil
	}
	from, err := decodeOwner(tx.Get(ownerKey(s.claim.Node)))
	if err != nil {
		return err
	}
	s.adopt(by, from, m.steady)
	if s.claim.Token == by.token {
		probeAdopted.Hit()
	}
	return nil
}
