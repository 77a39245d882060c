package ledger

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	// ratePerLane is what one goroutine schedules with ease.
	ratePerLane = 25_000
	// requestsPerLane bounds those in flight, unless the store's [Starter] does. Later ones queue, and their latency shows it.
	requestsPerLane = 16384
	// trialRequestsPerLane is twice what a lane has in flight if all its requests are at the latency limits.
	trialRequestsPerLane = 640
	// A lane tallies outcomes after every tallyEvery requests.
	tallyEvery = 64
	// catchUpLimit is how long after the stop overdue requests are still sent. The rest are misses.
	catchUpLimit = time.Second
	// drainLimit is how long after the stop answers are awaited.
	drainLimit = 15 * time.Second

	never = math.MaxInt64
)

// Traffic is an open loop: requests fall due at random at a fixed mean rate, however the store copes,
// and each one's latency counts from when it fell due. As in an ordinary server, each has a goroutine and a
// context of its own.
type Traffic struct {
	ledger  *Ledger
	rate    float64
	started time.Time
	perLane int
	lanes   []*lane
	running sync.WaitGroup
	cancel  context.CancelFunc

	// Times since the start.
	stoppedAt atomic.Int64
	calmSince atomic.Int64
}

// lane schedules a share of the requests, so that no lock or channel is common to them all.
type lane struct {
	*Traffic

	result Result
	// inFlight counts the requests that are not in the result yet.
	inFlight int
	spare    []outcome

	// Requests leave their outcomes here, and the lane's own goroutine tallies them, with the histograms in its cache.
	mu       sync.Mutex
	outcomes []outcome

	// recent has what was tallied since the last call of [Traffic.Recent].
	recentMu sync.Mutex
	recent   Second
}

// outcome is how a request ended.
type outcome struct {
	due, latency    time.Duration
	err             error
	kind            requestKind
	disturbed, late bool
}

// Start begins to send rate requests a second. The caller must call [Traffic.Stop].
// The rate is that of all the run's shares together.
func (l *Ledger) Start(ctx context.Context, rate float64) *Traffic {
	if _, waits := l.starterOf(l.clients[0]); waits {
		return l.start(ctx, rate, math.MaxInt)
	}
	return l.start(ctx, rate, requestsPerLane)
}

// StartTrial is Start for a search, which goes on until it has swamped the store. Late requests queue sooner. If each
// had a goroutine, the runtime would keep them all, and its collections would hold up every later run.
func (l *Ledger) StartTrial(ctx context.Context, rate float64) *Traffic {
	return l.start(ctx, rate, trialRequestsPerLane)
}

func (l *Ledger) start(ctx context.Context, rate float64, perLane int) *Traffic {
	t := &Traffic{ledger: l, perLane: perLane, rate: rate / float64(l.share.Of), started: time.Now()}
	t.stoppedAt.Store(never)
	ctx, t.cancel = context.WithCancel(ctx)
	lanes := min(int(math.Ceil(t.rate/ratePerLane)), runtime.GOMAXPROCS(0))
	for range lanes {
		ln := &lane{Traffic: t, result: newResult()}
		t.lanes = append(t.lanes, ln)
		random := rand.New(rand.NewPCG(l.seed, uint64(l.share.Index)<<32+l.runs.Add(1)))
		t.running.Go(func() { ln.schedule(ctx, random, t.rate/float64(lanes)) })
	}
	return t
}

// Disturb counts apart every request that is due or unanswered at some time from now until calm is
// called. Disturbances must not overlap.
func (t *Traffic) Disturb() (calm func()) {
	t.calmSince.Store(never)
	return func() { t.calmSince.Store(int64(time.Since(t.started))) }
}

// Recent returns how the requests fared that have ended since its last call.
func (t *Traffic) Recent() (sum Second) {
	for _, ln := range t.lanes {
		ln.recentMu.Lock()
		sum.merge(&ln.recent)
		ln.recent = Second{}
		ln.recentMu.Unlock()
	}
	return sum
}

// Stop ends the schedule, waits for the answers and returns the tallies.
func (t *Traffic) Stop() Result {
	duration := time.Since(t.started)
	t.stoppedAt.Store(int64(duration))
	defer t.cancel()
	defer time.AfterFunc(drainLimit, t.cancel).Stop()
	t.running.Wait()
	var results []Result
	for _, ln := range t.lanes {
		ln.result.Duration = duration
		results = append(results, ln.result)
	}
	return Merge(results...)
}

func (ln *lane) schedule(ctx context.Context, random *rand.Rand, rate float64) {
	// A context of its own keeps the requests of other lanes off its lock.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer ln.drainTo(0)
	var due time.Duration
	var sent int
	// After the stop, the schedule is played to its end even if ctx is over, so that no miss is lost.
	for ctx.Err() == nil || ln.stoppedAt.Load() != never {
		due += loadgen.Gap(random, rate)
		r := ln.ledger.draw(random, ln.started.Add(due))
		now := ln.await(due)
		if due > time.Duration(ln.stoppedAt.Load()) {
			return
		}
		if now-catchUpLimit > time.Duration(ln.stoppedAt.Load()) {
			ln.count(ln.outcomeOf(r, errNeverSent))
			continue
		}
		sent++
		if sent%tallyEvery == 0 || ln.inFlight == ln.perLane {
			ln.drainTo(ln.perLane - 1)
		}
		ln.inFlight++
		ln.start(ctx, r, ln.ledger.clients[random.IntN(len(ln.ledger.clients))])
	}
}

func (l *Ledger) starterOf(store Store) (Starter, bool) {
	starter, ok := store.(Starter)
	return starter, ok && !l.config.NeverWaits
}

func (ln *lane) start(ctx context.Context, r request, store Store) {
	starter, waits := ln.ledger.starterOf(store)
	if !waits {
		go ln.send(ctx, r, store)
		return
	}
	if err := starter.Go(ctx, func(ctx context.Context) { ln.send(ctx, r, store) }); err != nil {
		ln.inFlight--
		ln.count(ln.outcomeOf(r, err))
	}
}

func (ln *lane) send(ctx context.Context, r request, store Store) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := client{Ledger: ln.ledger, store: store}
	ended := ln.outcomeOf(r, c.do(ctx, r))
	ln.mu.Lock()
	defer ln.mu.Unlock()
	ln.outcomes = append(ln.outcomes, ended)
}

// drainTo tallies outcomes until no more than so many requests are in flight.
func (ln *lane) drainTo(inFlight int) {
	for {
		ln.mu.Lock()
		ln.spare, ln.outcomes = ln.outcomes, ln.spare[:0]
		ln.mu.Unlock()
		for _, o := range ln.spare {
			ln.count(o)
		}
		if ln.inFlight -= len(ln.spare); ln.inFlight <= inFlight {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// await sleeps until due, or until the traffic stops, and returns the time.
func (ln *lane) await(due time.Duration) time.Duration {
	for {
		now := time.Since(ln.started)
		if now >= due || ln.stoppedAt.Load() != never {
			return now
		}
		time.Sleep(min(due-now, 100*time.Millisecond))
	}
}

func (ln *lane) outcomeOf(r request, err error) outcome {
	due, latency := r.due.Sub(ln.started), time.Since(r.due)
	return outcome{
		due: due, latency: latency, err: err, kind: r.kind,
		disturbed: int64(due) < ln.calmSince.Load(), late: err == nil && int64(due+latency) > ln.stoppedAt.Load(),
	}
}

func (ln *lane) count(o outcome) {
	tally := ln.result.Calm
	if o.disturbed {
		tally = ln.result.Disturbed
	}
	tally.add(o.kind, o.latency, o.err)
	if o.late {
		ln.result.Late++
	}
	ln.result.Seconds.at(int(o.due/time.Second)).add(o.kind, o.latency, o.err)
	ln.recentMu.Lock()
	defer ln.recentMu.Unlock()
	ln.recent.add(o.kind, o.latency, o.err)
}
