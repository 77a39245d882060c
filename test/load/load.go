// Package load drives a cluster through the public client, and records it all for package history.
//
// A Load keeps to the keys under its prefix. It uses no file, socket or global state of its own, so it
// also runs on a simulated clock and network.
package load

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/history"
)

// Config describes a Load. DBs and Prefix are required.
type Config struct {
	// DBs are shared out among the clients. With several, one may know of a lease move and another not.
	DBs  []*waybill.DB
	Seed uint64
	// Prefix must have had no keys under it. Restores go there too.
	Prefix  string
	Clients int
	// Pause is the mean gap between one client's calls. JobPause is that between imports, between
	// backups and between restores, and ReshapePause that between splits, merges and lease moves.
	Pause, JobPause, ReshapePause time.Duration
	// Timeout bounds a call, and ten times as much bounds a job. Some calls get far less, so that
	// their outcome stays unknown.
	Timeout time.Duration
	// Nodes is how many nodes there are. Leases, and so replicas, move to any of them.
	Nodes int
	// BackupURL must be new. Without one there are no backups and no restores.
	BackupURL string
	// OpenArchive, if set, is used to read the backups directly.
	OpenArchive func(ctx context.Context, url string) (*waybill.Archive, error)
	// Watcher, if set, only reads, and so stays with a deposed holder for as long as that answers. It
	// brings clients that give up at once, and thus keep calling when all others wait for a lost range.
	Watcher *waybill.DB
	// Open, if set, makes handles that last for a few calls.
	Open func(context.Context) (*waybill.DB, error)
	// History is the cluster's setting, if that is so short that the run's own past may not be covered.
	History time.Duration
	// FalseLoss, if set, reports whether a feed's error is the refusal that disks which were lost in turn are known to cause.
	FalseLoss func(error) bool
	// Before is called just before each Moment, from any goroutine. It should return at once.
	Before func(Moment)
	// Moves is how many more lease moves to ask for each second.
	Moves int
	// Continuous puts the backups on a schedule, and adds links so fast that it must join them. It needs OpenArchive.
	Continuous bool
	// Keep, unless zero, is for how long that schedule keeps the past.
	Keep time.Duration
	// Wide, if set, adds more kinds of call.
	Wide *Wide
}

// Moment is a step at which a fault is most likely to do harm.
type Moment struct {
	Step Step
	// Key lies in a range that takes part, and Node is where a lease is to go.
	Key  string
	Node int
}

// Step names a kind of Moment.
type Step string

// The kinds of Moment.
const (
	Handoff  Step = "handoff"
	Split    Step = "split"
	Merge    Step = "merge"
	Prepare  Step = "prepare"
	Decision Step = "import-decision"
	Manifest Step = "backup"
	Restore  Step = "restore"
	HotKey   Step = "hot-key"
)

// Steps returns every kind of Moment.
func Steps() []Step {
	return []Step{Handoff, Split, Merge, Prepare, Decision, Manifest, Restore, HotKey}
}

// Load is one recorded workload. Call Prepare, Run and Settle, once each.
type Load struct {
	Config
	keys     keys
	recorder *history.Recorder
	// appends moves the window of lists on, and newest is the highest commit timestamp seen.
	appends, newest atomic.Uint64
	// patience replaces Timeout during a Calm.
	patience atomic.Int64
	// shelved counts the imports of files.
	shelved atomic.Uint64
	// joined is set once a joined link has been seen.
	joined atomic.Bool
	// resolved is how far the change feed has come, and cursor where it goes on. One goroutine at a time uses them.
	resolved uint64
	cursor   waybill.Cursor
	// cancels is shared by the clients that cancel jobs.
	cancels sync.RWMutex

	mu sync.Mutex
	// doubts are the writes whose outcome is unknown, and times some timestamps worth reading at.
	doubts []doubt
	times  []uint64
	links  []waybill.Link
	// expired is the latest time before which an expiry was asked for.
	expired uint64
}

// New returns a Load that has done nothing yet.
func New(config Config) *Load {
	config.Clients = cmp.Or(config.Clients, 8)
	config.Pause = cmp.Or(config.Pause, 5*time.Millisecond)
	config.JobPause = cmp.Or(config.JobPause, time.Second)
	config.ReshapePause = cmp.Or(config.ReshapePause, 100*time.Millisecond)
	config.Timeout = cmp.Or(config.Timeout, 5*time.Second)
	config.Nodes = cmp.Or(config.Nodes, 3)
	if config.Before == nil {
		config.Before = func(Moment) {}
	}
	l := &Load{Config: config, keys: keys(config.Prefix), recorder: history.NewRecorder()}
	l.recorder.Record().History, l.recorder.Record().Keep = config.History, config.Keep
	return l
}

// Recorder returns the recorder. Its record is complete once Settle has returned.
func (l *Load) Recorder() *history.Recorder { return l.recorder }

// Prepare spreads the keys over several ranges.
func (l *Load) Prepare(ctx context.Context) error {
	if l.Continuous {
		if err := l.setSchedule(ctx); err != nil {
			return err
		}
	}
	return l.DBs[0].Split(ctx, l.keys.bounds()...)
}

// Run sends calls until ctx ends, and then waits for those under way.
func (l *Load) Run(ctx context.Context) {
	var wg sync.WaitGroup
	next := 0
	repeat := func(pause time.Duration, step func(*client, context.Context)) {
		c := l.client(next)
		next++
		wg.Go(func() {
			for sleep(ctx, c.upTo(2*pause)) {
				step(c, context.WithoutCancel(ctx))
			}
		})
	}
	for range l.Clients {
		repeat(l.Pause, (*client).step)
	}
	repeat(l.ReshapePause, (*client).moveLease)
	repeat(4*l.ReshapePause, (*client).splitOrMerge)
	repeat(l.Timeout/20, (*client).settleOne)
	repeat(l.JobPause, (*client).importRows)
	repeat(3*l.JobPause, (*client).importRows)
	if l.BackupURL != "" {
		repeat(l.JobPause, (*client).backUp)
		repeat(4*l.JobPause, (*client).backUp)
		repeat(2*l.JobPause, (*client).useBackup)
		repeat(8*l.JobPause, (*client).tidyBackup)
	}
	if l.Watcher != nil {
		for range 4 {
			repeat(l.Pause, (*client).watch)
			repeat(2*l.Pause, (*client).poke)
		}
	}
	if l.Wide != nil {
		l.repeatWide(repeat)
	}
	repeat(8*l.Pause, (*client).contend)
	repeat(l.Pause, (*client).follow)
	repeat(16*l.Pause, (*client).dependOn)
	repeat(16*l.Pause, (*client).addAtOnce)
	repeat(16*l.Pause, (*client).postTogether)
	repeat(l.JobPause/2, (*client).readPeriod)
	repeat(l.JobPause/2, (*client).readInParts)
	repeat(l.JobPause, (*client).followInCrowd)
	if l.Continuous {
		repeat(l.JobPause/20, (*client).backUp)
		repeat(l.JobPause, (*client).useJoined)
	}
	repeat(8*l.Pause, (*client).raceScans)
	if l.Open != nil {
		repeat(l.JobPause/2, (*client).arrive)
	}
	repeat(2*l.JobPause, (*client).changeInBulk)
	repeat(2*l.JobPause, (*client).undoInBulk)
	repeat(2*l.JobPause, (*client).abortUnheld)
	repeat(2*l.JobPause, (*client).revertUnderWrites)
	repeat(32*l.Pause, (*client).chaseWrite)
	if l.Moves > 0 {
		wg.Go(func() { l.client(next).moveLeases(ctx) })
	}
	wg.Wait()
}

// client is one goroutine's share of a Load.
type client struct {
	*Load
	*rand.Rand
	db *waybill.DB
}

func (l *Load) client(n int) *client {
	return &client{l, rand.New(rand.NewPCG(l.Seed, uint64(n))), l.DBs[n%len(l.DBs)]}
}

// together runs n callers at once, each on any handle, and waits for them.
func (c *client) together(n int, call func(*client)) {
	var callers sync.WaitGroup
	for range n {
		caller := c.another()
		callers.Go(func() { call(caller) })
	}
	callers.Wait()
}

// another returns a client for one more goroutine.
func (c *client) another() *client {
	return &client{c.Load, rand.New(rand.NewPCG(c.Uint64(), 0)), c.DBs[c.IntN(len(c.DBs))]}
}

func (c *client) oneIn(n int) bool { return c.IntN(n) == 0 }

func (c *client) upTo(d time.Duration) time.Duration { return time.Duration(1 + c.Int64N(int64(d))) }

// call bounds one call, and times it until it is cancelled. One in forty is cut short, at any point on its way.
func (c *client) call(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := max(c.Timeout, time.Duration(c.patience.Load()))
	if c.oneIn(40) {
		timeout = c.upTo(c.Timeout >> c.IntN(14))
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	over := c.recorder.Wait(callerName())
	return ctx, func() {
		cancel()
		over()
	}
}

func (c *client) job(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, 10*c.Timeout)
}

func sleep(ctx context.Context, d time.Duration) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// replyOf takes the client at its word: a call that fails has applied nothing, save with two errors.
func replyOf(at waybill.Timestamp, err error) history.Reply {
	if err == nil {
		return history.Reply{Outcome: history.OK, Timestamp: uint64(at)}
	}
	reply := history.Reply{Outcome: history.Failed, Code: "no_code", Message: err.Error()}
	if errors.Is(err, waybill.ErrOutcomeUnknown) || errors.Is(err, waybill.ErrTooOld) {
		reply.Outcome = history.Unknown
	}
	if e, ok := errors.AsType[*waybill.Error](err); ok {
		reply.Code = e.Code.Name()
	}
	return reply
}

// end records an Op's answer.
func (c *client) end(op *history.Op, at waybill.Timestamp, err error) {
	c.recorder.End(op, replyOf(at, err))
	if op.Timestamp == 0 {
		return
	}
	if op.Timestamp > c.newest.Load() {
		c.newest.Store(op.Timestamp)
	}
	if op.Kind != history.Txn || c.oneIn(20) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.times = append(c.times, op.Timestamp)
	}
}

// someTime returns the timestamp of some commit or job, or the one just below it, or zero if none is known.
func (c *client) someTime() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.times) == 0 {
		return 0
	}
	return c.times[c.IntN(len(c.times))] - c.Uint64N(2)
}
