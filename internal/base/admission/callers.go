package admission

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tallowmere/waybill/api"
)

const (
	// A new call waits for its name's turn for longestWait at most, beside up to mostWaiting others.
	longestWait = 2 * time.Second
	mostWaiting = 2048
	// A caller without credit hears of a refusal only after refusalDelay, if its patience is patientFrom or more. A refusal costs as much
	// as a get, and the caller would use its place for the next at once. Beyond mostDelayed a second for a name, it is told at once.
	refusalDelay, patientFrom = longestWait, 2 * longestWait
	mostDelayed               = 16 << 10
	// Begun work is free for a name that takes longestDebt to make up for what it has done, so that it cannot shut the name out for long.
	longestDebt = 10 * time.Second
	// A name that has been quiet may use rateBurst's worth of its rate at once.
	rateBurst = 100 * time.Millisecond
	// The senders of a name with a limit have credit for creditTime's worth of it, so the rest of its calls wait in them.
	creditTime = 200 * time.Millisecond
	// A name without a rule is forgotten once it has been quiet for forgetAfter. Beyond mostNames, new ones count as one.
	forgetAfter = 10 * time.Minute
	mostNames   = 4096
)

var (
	errOverRate  = api.Errorf(api.Code_OVERLOADED, "this caller's name is over its rate on this node; send less, or raise it with 'waybill caller set'")
	errNoHedge   = api.Errorf(api.Code_REFUSED, "this caller's name is limited, so its reads are not hedged; wait for the first copy")
	errOverShare = api.Errorf(api.Code_OVERLOADED, "the node is loaded, and this caller's name is over its share; send less, or add nodes")
)

// Callers paces a node's callers by name, across all their connections and interfaces. A name's new work waits while the name
// is over its rate or, on a loaded node, its share (see shares.go). Work that has begun only counts.
// It is safe for concurrent use. Without a rule it is not to be asked: see Ruled.
type Callers struct {
	ruled  atomic.Bool
	loaded func() bool
	idle   func() float64

	mu     sync.Mutex
	names  map[string]*caller
	shares division
}

// Use is what a name has done on a node while there were rules.
type Use struct {
	Rows, Refused uint64
	Waited        time.Duration
}

type caller struct {
	Use
	// rule is nil for a name that has none.
	rule        *api.CallerRule
	rate, share bucket
	waiting     int
	// delayed counts the refusals that are told late.
	delayed bucket
	seen    time.Time
	// now is what it has done in this period, and last in the one before.
	now, last activity
}

type activity struct{ calls, rows, senders int }

// Sender is one connection that takes credit. The zero value is ready.
type Sender struct{ counted uint64 }

// Work is a call, as its name is charged for it.
type Work struct {
	// Rows is how many keys it names. It counts as one at least.
	Rows int
	// Begun work never waits.
	Begun bool
	// Patience, unless zero, is how long its caller waits for the answer.
	Patience time.Duration
	// Hedge marks the second copy of a read that is late elsewhere.
	Hedge bool
	// From is nil for a caller that takes no credit.
	From *Sender
}

// Ruled reports whether any name has a rule.
func (c *Callers) Ruled() bool { return c.ruled.Load() }

// SetRules replaces the rules. A name whose rate changes starts afresh.
func (c *Callers) SetRules(rules []*api.CallerRule) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(rules) == 0 {
		c.ruled.Store(false)
		c.names, c.shares = nil, division{}
		return
	}
	if c.names == nil {
		c.names = map[string]*caller{}
	}
	for _, n := range c.names {
		n.rule = nil
	}
	for _, rule := range rules {
		if c.names[rule.Name] == nil {
			c.names[rule.Name] = &caller{}
		}
		c.names[rule.Name].rule = rule
	}
	for _, n := range c.names {
		if limit := float64(n.rule.GetRate()); limit != n.rate.limit() {
			n.rate = bucket{}
			n.rate.set(time.Now(), limit, rateBurst)
		}
	}
	c.ruled.Store(true)
}

// named needs c.mu.
func (c *Callers) named(name string, now time.Time) *caller {
	c.shares.step(now, c.names, c.loaded, c.idle)
	n := c.names[name]
	if n == nil && len(c.names) >= mostNames {
		name, n = "", c.names[""]
	}
	if n == nil {
		if n = new(caller); c.names != nil { // The last rule may have gone since Ruled was asked.
			c.names[name] = n
		}
	}
	n.seen = now
	return n
}

func (c *Callers) count(n *caller, from *Sender) {
	if from != nil && from.counted != c.shares.periods {
		from.counted = c.shares.periods
		n.now.senders++
	}
}

func (n *caller) charge(now time.Time, calls, rows int) {
	for _, b := range [...]bucket{n.rate, n.share} {
		if b.wait(now) <= longestDebt {
			b.take(now, rows)
		}
	}
	n.now.calls, n.now.rows, n.Rows = n.now.calls+calls, n.now.rows+rows, n.Rows+uint64(rows)
}

// TryGets is Turn for many gets of one row, if none of them need wait. Otherwise it charges nothing.
func (c *Callers) TryGets(name string, gets int, from *Sender) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	n := c.named(name, now)
	if !n.rate.has(now, gets) || !n.share.has(now, gets) {
		return false
	}
	c.count(n, from)
	n.charge(now, gets, gets)
	return true
}

// Turn charges a name for a call, and returns how long that must wait before it starts. A call that is refused costs the name nothing,
// and is to wait as long before it is told.
func (c *Callers) Turn(name string, w Work) (wait time.Duration, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, rows := time.Now(), max(w.Rows, 1)
	n := c.named(name, now)
	// The first copy may be late because its name is held back there.
	if w.Hedge && (n.rate.limit() > 0 || n.isLow() || !n.share.has(now, 1)) {
		return 0, errNoHedge
	}
	c.count(n, w.From)
	if !w.Begun {
		forRate, forShare, most := n.rate.wait(now), n.share.wait(now), longestWait
		if w.Patience != 0 {
			most = min(most, w.Patience/2) // The rest is for the work.
		}
		if wait = max(forRate, forShare); wait > 0 && (wait > most || n.waiting >= mostWaiting) {
			n.Refused++
			if forRate >= forShare {
				return n.delayOfRefusal(now, w), errOverRate
			}
			return n.delayOfRefusal(now, w), errOverShare
		}
	}
	n.charge(now, 1, rows)
	if wait > 0 {
		n.waiting, n.Waited = n.waiting+1, n.Waited+wait
		time.AfterFunc(wait, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			n.waiting--
		})
	}
	return wait, nil
}

func (n *caller) delayOfRefusal(now time.Time, w Work) time.Duration {
	if w.From != nil || w.Patience != 0 && w.Patience < patientFrom {
		return 0
	}
	n.delayed.set(now, mostDelayed, time.Second)
	if !n.delayed.has(now, 1) {
		return 0
	}
	n.delayed.take(now, 1)
	return refusalDelay
}

// Scanned charges a name's rate for the rows that a scan has given, and returns how long it takes to make up for them.
// They are no part of its share, since long scans give way by themselves.
func (c *Callers) Scanned(name string, rows int) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	n := c.named(name, now)
	n.rate.take(now, rows)
	n.Rows += uint64(rows)
	return n.rate.wait(now)
}

// Rate returns that of a name's rule, or zero.
func (c *Callers) Rate(name string) uint32 {
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := c.names[name]; n != nil {
		return n.rule.GetRate()
	}
	return 0
}

// Credit returns the most that one of a name's senders is to be granted in a lane.
func (c *Callers) Credit(name string) Credit {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.shares.step(time.Now(), c.names, c.loaded, c.idle)
	n := c.names[name]
	if n == nil {
		return MaxCredit
	}
	limit := n.rate.limit()
	if share := n.share.limit(); limit == 0 || share > 0 && share < limit {
		limit = share
	}
	if limit == 0 {
		return MaxCredit
	}
	rowsPerCall := float64(n.now.rows+n.last.rows+1) / float64(n.now.calls+n.last.calls+1)
	calls := min(limit/rowsPerCall*creditTime.Seconds(), mostWaiting/2) / float64(max(n.now.senders, n.last.senders, 1))
	return max(Credit(calls*float64(OneCall)), 1)
}

// Uses returns that of each name.
func (c *Callers) Uses() map[string]Use {
	c.mu.Lock()
	defer c.mu.Unlock()
	uses := make(map[string]Use, len(c.names))
	for name, n := range c.names {
		uses[name] = n.Use
	}
	return uses
}

// bucket is a limit on rows a second. A call of any size may start once the rows before it are made up for. The zero value has no limit.
type bucket struct{ limiter *rate.Limiter }

func (b bucket) limit() float64 {
	if b.limiter == nil {
		return 0
	}
	return float64(b.limiter.Limit())
}

// set takes zero for no limit.
func (b *bucket) set(now time.Time, limit float64, burstTime time.Duration) {
	switch burst := int(limit*burstTime.Seconds()) + 1; {
	case limit == 0:
		b.limiter = nil
	case b.limiter == nil:
		b.limiter = rate.NewLimiter(rate.Limit(limit), burst)
	default:
		b.limiter.SetLimitAt(now, rate.Limit(limit))
		b.limiter.SetBurstAt(now, burst)
	}
}

func (b bucket) has(now time.Time, rows int) bool {
	return b.limiter == nil || b.limiter.TokensAt(now) >= float64(rows)
}

func (b bucket) wait(now time.Time) time.Duration {
	if b.limiter == nil {
		return 0
	}
	return time.Duration(max(1-b.limiter.TokensAt(now), 0) / b.limit() * float64(time.Second))
}

func (b bucket) take(now time.Time, rows int) {
	if b.limiter == nil {
		return
	}
	if burst := b.limiter.Burst(); rows > burst { // A limiter reserves no more than its burst.
		b.limiter.SetBurstAt(now, rows)
		defer b.limiter.SetBurstAt(now, burst)
	}
	b.limiter.ReserveN(now, rows)
}
