package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// keepSaved ends with a save, so that a node which stops forgets no news.
func (g *Gossip) keepSaved(ctx context.Context) {
	for last := false; !last; {
		last = ctx.Err() != nil
		changed := g.cfg.Table.Changed()
		saved, err := g.save()
		if err != nil {
			g.cfg.Logger.Warn("cannot save the member table", "error", err)
		}
		g.pauseSaves(ctx, saved)
		wait(ctx, saveEvery, changed)
	}
}

// pauseSaves lets changes gather, unless a member has come or moved. A recovery must know where to ask whether it is lost.
func (g *Gossip) pauseSaves(ctx context.Context, saved *wire.Gossip) {
	ctx, cancel := context.WithTimeout(ctx, savePause)
	defer cancel()
	for t := g.cfg.Table; ctx.Err() == nil; {
		changed := t.Changed()
		if !sameMembers(saved, &wire.Gossip{Members: t.Everyone(), Policy: t.Policy()}) {
			return
		}
		wait(ctx, savePause, changed)
	}
}

func (g *Gossip) save() (*wire.Gossip, error) {
	g.saving <- struct{}{}
	defer func() { <-g.saving }()
	table := g.cfg.Table.Since(0)
	err := Save(g.cfg.FS, g.cfg.Path, table)
	if err == nil {
		g.savedRevocations.Store(int64(len(table.Policy.GetRevocations())))
	}
	return table, err
}

// saveRevocations returns once those that this node knows of are durable. Their list only grows.
func (g *Gossip) saveRevocations() (err error) {
	if int64(len(g.cfg.Table.Policy().GetRevocations())) > g.savedRevocations.Load() {
		_, err = g.save()
	}
	return err
}

// SpreadRevocations returns once every live member has saved those that this node knows of. It fails unless that is most members,
// since the others could keep their lease without hearing of them. It also waits out the lease of members that may be cut off together (W4).
func (g *Gossip) SpreadRevocations(ctx context.Context) error {
	var telling errgroup.Group
	telling.SetLimit(toldAtOnce)
	telling.Go(g.saveRevocations)
	live, _ := g.addresses()
	_, members := g.cfg.Table.Attendance()
	lapse := time.Now().Add(g.cfg.Table.leaseOfTheSilent())
	for _, address := range live {
		telling.Go(func() error {
			conn, err := g.cfg.Dial(address)
			if err == nil {
				defer conn.Close()
				err = (&partner{table: g.cfg.Table, client: wire.NewMembersClient(conn)}).exchange(ctx)
			}
			if err != nil {
				return fmt.Errorf("the node at %s: %w", address, err)
			}
			return nil
		})
	}
	err := telling.Wait()
	if told := len(live) + 1; err == nil && 2*told <= members {
		err = fmt.Errorf("only %d of %d members answer: start the others or decommission them, and repeat the command", told, members)
	}
	if err == nil && g.cfg.Table.silentKeepTheirLease() {
		err = errors.New("the members that do not answer may take themselves for half of the cluster, which has changed since: start or decommission them, and repeat the command")
	}
	if err == nil && time.Now().Before(lapse) && !pace.Sleep(ctx, time.Until(lapse)) {
		err = fmt.Errorf("members that may be cut off can serve for another %v: repeat the command", time.Until(lapse).Round(time.Second))
	}
	return err
}

// silentKeepTheirLease reports whether several members are silent, and have missed the joins or removals that make them a minority.
func (t *Table) silentKeepTheirLease() bool {
	var live []wire.StoreID
	var silent []*wire.Member
	for _, m := range t.Members() {
		if t.Live(m.Store) {
			live = append(live, m.Store)
		} else if !Unborn(m) {
			silent = append(silent, m)
		}
	}
	return len(silent) > 1 && slices.ContainsFunc(silent, func(m *wire.Member) bool { return KeepsLeaseWithout(m.CountsMembers, m.HighestNode, live) })
}

// leaseOfTheSilent returns how long the silent members may go on serving. One that is alone stops sooner, for want of any news.
func (t *Table) leaseOfTheSilent() time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	silences := t.silences(nil)
	live, _ := slices.BinarySearch(silences, spreadAmong(len(t.nodes)))
	if len(silences)-live < 2 {
		return 0
	}
	return leaseAmong(len(t.nodes)) - min(silences[live], t.RunningFor()) // A stop of all the others forgets the ages.
}
