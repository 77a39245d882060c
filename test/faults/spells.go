package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/faults/proxy"
)

// spell is harm that the cluster has to live with, by moving leases or replicas. It lasts until ctx ends, and is then healed.
type spell func(c *cluster, ctx context.Context, m *member) error

// lasting makes a fault of a spell, which outlasts the time that it takes to find a slow node.
func lasting(harm spell) func(*strike) error {
	return func(s *strike) error {
		m := s.aim()
		ctx, cancel := context.WithTimeout(s.ctx, s.between(7*time.Second, 18*time.Second))
		defer cancel()
		return harm(s.cluster, ctx, m)
	}
}

func (c *cluster) slowLink(ctx context.Context, m *member) error {
	defer c.network.Slow(func(f proxy.Flow) bool { return f.From == m.party || f.To == m.party }, 50*time.Millisecond)()
	<-ctx.Done()
	return nil
}

// slowCPU is what a tight quota does.
func (*cluster) slowCPU(ctx context.Context, m *member) error {
	return m.keepPausing(ctx, 190*time.Millisecond, 10*time.Millisecond)
}

func (*cluster) flap(ctx context.Context, m *member) error {
	return m.keepPausing(ctx, 3*time.Second, 5*time.Second)
}

func (*cluster) slowWrites(ctx context.Context, m *member) error {
	return m.suffer(ctx, func(c *node.Conditions) { c.SyncDelay = 150 * time.Millisecond }, func(c *node.Conditions) { c.SyncDelay = 0 })
}

// smallDisk leaves a node 2 MiB of room.
func (*cluster) smallDisk(ctx context.Context, m *member) error {
	return m.suffer(ctx, func(c *node.Conditions) { c.Small = true }, func(c *node.Conditions) { c.Small = false })
}

// zoneOf returns a member and any others of its zone.
func (c *cluster) zoneOf(m *member) []*member {
	return slices.DeleteFunc(slices.Clone(c.members), func(other *member) bool { return other != m && (m.zone == "" || other.zone != m.zone) })
}

func (c *cluster) loseZone(ctx context.Context, m *member) error {
	zone := c.zoneOf(m)
	if err := killTogether(zone...); err != nil {
		return err
	}
	<-ctx.Done()
	return startAll(zone...)
}

func (m *member) keepPausing(ctx context.Context, paused, running time.Duration) (err error) {
	for ctx.Err() == nil && err == nil {
		err = m.Pause()
		pace.Sleep(ctx, paused)
		err = errors.Join(err, m.Resume())
		pace.Sleep(ctx, running)
	}
	return err
}

func (m *member) suffer(ctx context.Context, begin, end func(*node.Conditions)) error {
	err := m.change(begin)
	<-ctx.Done()
	return errors.Join(err, m.change(end))
}
