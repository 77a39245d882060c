package member

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/run"
)

var (
	probeDrawn = probe.New("member_drew_a_run")
	probeWoke  = probe.New("member_checked_its_run_after_standing_still")
)

const (
	findEvery = 50 * time.Millisecond
	// turnTime is how long a node leaves the draw to each live one with a lower number. Were all to try, each would call all others.
	turnTime      = 500 * time.Millisecond
	greetedAtOnce = 128
	// silentGreeting is the time that a member gets to answer if gossip has no news of it.
	silentGreeting = 200 * time.Millisecond
	fewPeers       = 3
	// stillTime is about the least that the other nodes need to restart, elect the tables' holder and draw a run.
	stillTime  = 2 * time.Second
	watchEvery = 500 * time.Millisecond
)

// Greet answers a node that asks for the run, or brings one.
func (g *Gossip) Greet(_ context.Context, news *wire.Gossip) (*wire.Gossip, error) {
	t := g.cfg.Table
	if err := t.checkCluster(news); err != nil {
		return nil, err
	}
	t.HearRun(news)
	return t.greeting(), nil
}

func (t *Table) greeting() *wire.Gossip {
	return t.withRun(&wire.Gossip{Cluster: t.cluster, From: t.self, GivenUp: t.GivenUp()})
}

// findRun returns once the node has a run: a peer's or, if no peer has one, a new one (M2).
func (g *Gossip) findRun(ctx context.Context) {
	t := g.cfg.Table
	var greeted, served time.Time
	for ; g.cfg.TablesNow != nil && ctx.Err() == nil && t.run.known.Load() == nil; pace.Sleep(ctx, findEvery) {
		if leased, _ := t.Standing(); !leased {
			continue
		}
		live, _, older := t.bearers()
		if older && time.Since(greeted) > turnTime {
			g.greet(ctx, few(live), nil) // The partners in gossip may all be too old to carry a run.
			greeted = time.Now()
		}
		ahead := len(slices.DeleteFunc(live, func(m *wire.Member) bool { return wire.NodeOf(m.Store) > wire.NodeOf(t.self) }))
		if !served.IsZero() && time.Since(served) < time.Duration(ahead)*turnTime {
			continue
		}
		switch _, err := g.tablesNow(ctx); {
		case err != nil:
			served = time.Time{}
		case served.IsZero() && ahead > 0:
			served = time.Now()
		default:
			g.draw(ctx)
			pace.Sleep(ctx, rand.N(findEvery))
		}
	}
}

func (g *Gossip) tablesNow(ctx context.Context) (hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	return g.cfg.TablesNow(ctx)
}

// draw makes a run, unless some member has one or is drawing. A node says that it draws before it asks, so of two that
// reach each other, at least one gives way. Two that do not may both draw, and the later run then stands.
func (g *Gossip) draw(ctx context.Context) {
	t := g.cfg.Table
	t.run.drawing.Store(true)
	defer t.run.drawing.Store(false)
	live, silent, older := t.bearers()
	if t.run.known.Load() != nil || g.greet(ctx, live, silent) {
		return
	}
	now, err := g.tablesNow(ctx)
	if err != nil {
		return
	}
	drawn := &wire.Run{Id: newRunID(), Began: now, Drawn: now}
	if older {
		// The cluster has gone on without an ID, so what it has given meanwhile belongs to this run.
		drawn.Began = hlc.Add(now, -t.RunningFor())
	}
	if !t.beginRun(drawn) {
		return
	}
	probeDrawn.Hit()
	g.cfg.Logger.Info("no running node knows of a run of the cluster, so a new one begins", "run", run.ID(drawn.Id))
	g.greet(ctx, live, nil)
}

// beginRun reports false if a peer's run has come meanwhile.
func (t *Table) beginRun(drawn *wire.Run) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.run.known.Load() != nil {
		return false
	}
	t.Jumps.NoteStop(drawn.Began)
	t.adoptRun(drawn)
	return true
}

// bearers returns the other members that may have a run, and whether some live one's program is too old for that.
func (t *Table) bearers() (live, silent []*wire.Member, older bool) {
	for _, m := range t.Members() {
		switch {
		case m.Store == t.self:
		case !t.Live(m.Store):
			silent = append(silent, m)
		case m.Version != 0 && m.Protocol < protocol.V7:
			older = true
		default:
			live = append(live, m)
		}
	}
	return live, silent, older
}

func few(members []*wire.Member) []*wire.Member {
	members = slices.Clone(members)
	rand.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:min(len(members), fewPeers)]
}

// greet compares runs with those members that answer, and reports whether one of them is drawing.
func (g *Gossip) greet(ctx context.Context, live, silent []*wire.Member) bool {
	var drawing atomic.Bool
	var calls errgroup.Group
	calls.SetLimit(greetedAtOnce)
	for i, m := range slices.Concat(live, silent) {
		timeout := exchangeTimeout
		if i >= len(live) {
			timeout = silentGreeting
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			conn, err := g.cfg.Dial(m.Address)
			if err != nil {
				return err
			}
			defer conn.Close()
			t := g.cfg.Table
			reply, err := wire.NewMembersClient(conn).Greet(ctx, t.greeting())
			t.HearRun(reply)
			if reply.GetDrawing() && reply.From != t.self && !t.Disowns(reply) {
				drawing.Store(true)
			}
			return err
		})
	}
	_ = calls.Wait() // A member that does not answer may be down.
	return drawing.Load()
}

// watch keeps the lease counted, and notices that the process has stood still. The others may have begun a new run
// meanwhile, so it asks some of them before the node uses its own again.
func (g *Gossip) watch(ctx context.Context) {
	t := g.cfg.Table
	for ; ctx.Err() == nil; pace.Sleep(ctx, watchEvery) {
		if t.mono() >= t.run.awakeUntil.Load() {
			probeWoke.Hit()
			live, silent, _ := t.bearers()
			asking, cancel := context.WithTimeout(ctx, watchEvery)
			g.greet(asking, few(slices.Concat(live, silent)), nil)
			cancel()
		}
		t.run.awakeUntil.Store(t.mono() + int64(stillTime))
		t.renew()
	}
}
