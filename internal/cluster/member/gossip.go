package member

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// partners is how many peers a node calls. About as many call it.
	partners = 2
	// exchangeInterval is the time between two exchanges with a partner when nothing is urgent. Exchanges are
	// most of what an idle node of a large cluster does, so it grows by intervalPerNode, up to longestInterval.
	exchangeInterval                 = 500 * time.Millisecond
	intervalPerNode, longestInterval = 16 * time.Millisecond, time.Second
	// minExchangeGap is the least time between them, in which a burst of changes gathers.
	minExchangeGap = 20 * time.Millisecond
	// tenure is how long a partner is kept, so that no accident of choice lasts.
	tenure          = time.Minute
	exchangeTimeout = 2 * time.Second
	savePause       = 250 * time.Millisecond
	// saveEvery is how much a crash can make a node forget of how far the others had come (F4).
	saveEvery  = 5 * time.Second
	toldAtOnce = 32
)

// Config is what gossip needs.
type Config struct {
	Table *Table
	// Seeds, if set, returns addresses to try while members are missing, in case all known ones have moved.
	Seeds func(context.Context) []string
	Dial  func(address string) (*grpc.ClientConn, error)
	// FS and Path say where the table is saved.
	FS     vfs.FS
	Path   string
	Logger *slog.Logger
	// Exchanged, if set, is called whenever the table has got all the news of a peer.
	Exchanged func()
	// TablesNow returns the time at the holder of the cluster's own tables, once they serve. Without it the node draws no run.
	TablesNow func(context.Context) (hlc.Timestamp, error)
}

// Gossip keeps a table in step with other nodes'. It serves wire.Members.
type Gossip struct {
	wire.UnimplementedMembersServer
	cfg Config

	// saving has a token while the table is being written.
	saving           chan struct{}
	savedRevocations atomic.Int64

	mu     sync.Mutex
	called map[string]bool
	// followed is the successor that was last called for being that, and followedAt when.
	followed   string
	followedAt time.Time
	// answered is when each node's last call was.
	answered map[uint32]time.Time
	// warnings spaces out the reports of nodes that refuse to gossip.
	warnings rate.Sometimes
}

// NewGossip returns gossip that answers at once, and calls others once it runs.
func NewGossip(cfg Config) *Gossip {
	if cfg.Exchanged == nil {
		cfg.Exchanged = func() {}
	}
	return &Gossip{
		cfg: cfg, saving: make(chan struct{}, 1), called: map[string]bool{}, answered: map[uint32]time.Time{},
		warnings: rate.Sometimes{Interval: 10 * time.Second},
	}
}

// Run gossips and saves the table until ctx ends.
func (g *Gossip) Run(ctx context.Context) {
	var wg sync.WaitGroup
	for range partners {
		wg.Go(func() { g.keepPartner(ctx) })
	}
	wg.Go(func() { g.seek(ctx) })
	wg.Go(func() { g.keepSaved(ctx) })
	wg.Go(func() { g.watch(ctx) })
	wg.Go(func() { g.findRun(ctx) })
	for ctx.Err() == nil {
		wait(ctx, g.cfg.Table.beat(), nil)
	}
	wg.Wait()
}

// Exchange answers another node's gossip.
func (g *Gossip) Exchange(_ context.Context, news *wire.Gossip) (*wire.Gossip, error) {
	t := g.cfg.Table
	if err := t.checkCluster(news); err != nil {
		return nil, err
	}
	allowForDelay(news, g.delayOf(news))
	t.hear(news)
	g.cfg.Exchanged()
	// A node whose disk has failed must still be heard, and keepSaved reports that.
	_ = g.saveRevocations()
	if news.Session != t.session {
		return t.tell(0), nil
	}
	return t.tell(news.Sequence), nil
}

func (t *Table) checkCluster(news *wire.Gossip) error {
	if news.Cluster != t.cluster {
		return api.Errorf(api.Code_REFUSED, "this node belongs to cluster %016x, not %016x", t.cluster, news.Cluster)
	}
	return nil
}

// delayOf returns how long a call may have been on its way. A partner makes the next within an interval of the last one's answer.
func (g *Gossip) delayOf(news *wire.Gossip) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	node := wire.NodeOf(news.From)
	last, met := g.answered[node]
	g.answered[node] = time.Now()
	if !met || news.Session != g.cfg.Table.session {
		return 0
	}
	return time.Since(last) - longestInterval
}

// allowForDelay ages news that has outlasted its call, as in the buffers of a node that was paused or cut off. It would otherwise renew the lease.
func allowForDelay(news *wire.Gossip, delay time.Duration) {
	if delay <= exchangeTimeout {
		return
	}
	for _, m := range news.Members {
		m.AgeMs = uint32(min(time.Duration(m.AgeMs)*time.Millisecond+delay, never).Milliseconds())
	}
}

// keepPartner talks to one member after another, live ones for choice.
func (g *Gossip) keepPartner(ctx context.Context) {
	for ctx.Err() == nil {
		changed := g.cfg.Table.Changed()
		live, silent := g.addresses()
		if successor := g.neglected(true); successor != "" {
			live = []string{successor}
		}
		if !g.call(ctx, live, tenure+rand.N(tenure)) && !g.call(ctx, silent, 0) {
			wait(ctx, exchangeInterval, changed)
		}
		wait(ctx, minExchangeGap, nil)
	}
}

// seek tries silent members and seeds, which joins the halves of a cluster after a partition.
func (g *Gossip) seek(ctx context.Context) {
	for ctx.Err() == nil {
		if live, silent := g.addresses(); len(silent) > 0 || len(live) == 0 {
			if g.cfg.Seeds != nil {
				silent = append(silent, g.cfg.Seeds(ctx)...)
			}
			g.call(ctx, silent, 0)
		}
		wait(ctx, g.cfg.Table.Interval(), nil)
	}
}

// neglected returns the address of the next live member in order, if this node should be calling that and is not. News is pushed
// only by callers, and by chance alone a seventh of the nodes would have none. One that does not answer is tried once in a tenure.
func (g *Gossip) neglected(take bool) string {
	live, _ := g.addresses()
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(live) <= partners || g.called[live[0]] || g.followed == live[0] && time.Since(g.followedAt) < tenure {
		return ""
	}
	if take {
		g.followed, g.followedAt = live[0], time.Now()
	}
	return live[0]
}

// addresses lists the other members in a ring, from the one after this.
func (g *Gossip) addresses() (live, silent []string) {
	t := g.cfg.Table
	members := t.Members()
	own := max(slices.IndexFunc(members, func(m *wire.Member) bool { return m.Store == t.self }), 0)
	for _, m := range slices.Concat(members[own:], members[:own]) {
		switch {
		case m.Store == t.self:
		case t.Live(m.Store):
			live = append(live, m.Address)
		default:
			silent = append(silent, m.Address)
		}
	}
	return live, silent
}

// call talks for the given time to one of the addresses that is not being called already. It
// reports whether that one answered.
func (g *Gossip) call(ctx context.Context, addresses []string, period time.Duration) (answered bool) {
	address, ok := g.claim(addresses)
	if !ok {
		return false
	}
	defer g.release(address)
	conn, err := g.cfg.Dial(address)
	if err != nil {
		g.cfg.Logger.Debug("cannot gossip", "address", address, "error", err)
		return false
	}
	defer conn.Close()
	p := partner{table: g.cfg.Table, client: wire.NewMembersClient(conn)}
	for began := time.Now(); ; answered = true {
		changed := g.cfg.Table.Changed()
		if err := p.exchange(ctx); api.HasCode(err, api.Code_REFUSED) {
			g.warnings.Do(func() { g.cfg.Logger.Warn("cannot work with another node", "address", address, "error", err) })
			return answered
		} else if err != nil {
			g.cfg.Logger.Debug("cannot gossip", "address", address, "error", err)
			return answered
		}
		g.cfg.Exchanged()
		if time.Since(began) >= period || g.neglected(false) != "" {
			return true
		}
		wait(ctx, minExchangeGap, nil)
		wait(ctx, g.cfg.Table.Interval()-minExchangeGap, changed)
	}
}

func (g *Gossip) claim(addresses []string) (string, bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, i := range rand.Perm(len(addresses)) {
		if address := addresses[i]; !g.called[address] {
			g.called[address] = true
			return address, true
		}
	}
	return "", false
}

func (g *Gossip) release(address string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.called, address)
}

// partner remembers how much of each other's table two nodes have.
type partner struct {
	table           *Table
	client          wire.MembersClient
	session         uint64
	given, received uint64
}

func (p *partner) exchange(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	news := p.table.tell(p.given)
	given := news.Sequence
	news.Session, news.Sequence = p.session, p.received
	sent := time.Now()
	reply, err := p.client.Exchange(ctx, news)
	if err != nil {
		return err
	}
	if p.session != 0 && reply.Session != p.session {
		given = 0 // The partner restarted, and may have forgotten.
	}
	p.session, p.given, p.received = reply.Session, given, reply.Sequence
	allowForDelay(reply, time.Since(sent))
	p.table.hear(reply)
	return nil
}

// wait returns after d, or sooner when ctx ends or early is closed.
func wait(ctx context.Context, d time.Duration, early <-chan struct{}) {
	select {
	case <-time.After(d):
	case <-early:
	case <-ctx.Done():
	}
}
