package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// sealTime is how long a node must have been dead for a crash beside it to need no operator.
const sealTime = 10 * time.Second

// crashBesideStopped stops a node, and crashes another during that maintenance.
func (c *cluster) crashBesideStopped(ctx context.Context, m *member) error {
	m.Stop(patience)
	return errors.Join(c.crashBeside(ctx, m), m.Start())
}

func (c *cluster) crashBesideDead(ctx context.Context, m *member) error {
	return c.killAndCrashBeside(ctx, m)
}

func (c *cluster) crashBesideZone(ctx context.Context, m *member) error {
	return c.killAndCrashBeside(ctx, c.zoneOf(m)...)
}

func (c *cluster) killAndCrashBeside(ctx context.Context, absent ...*member) error {
	if err := killTogether(absent...); err != nil {
		return err
	}
	pace.Sleep(ctx, sealTime)
	return errors.Join(c.crashBeside(ctx, absent...), startAll(absent...))
}

// crashBeside crashes and starts a node of another zone than the absent ones, and leaves those away until ctx ends.
func (c *cluster) crashBeside(ctx context.Context, absent ...*member) error {
	m := c.members[slices.IndexFunc(c.members, func(m *member) bool { return !slices.Contains(c.zoneOf(absent[0]), m) })]
	m.Kill()
	err := m.Start()
	<-ctx.Done()
	return err
}

// secondCrash makes a fault of one of these spells, which lasts long enough for the ranges to go on after the crash.
func secondCrash(harm spell) func(*strike) error {
	return func(s *strike) error {
		m := s.aim()
		ctx, cancel := context.WithTimeout(s.ctx, sealTime+s.between(time.Second, 8*time.Second))
		defer cancel()
		return harm(s.cluster, ctx, m)
	}
}
