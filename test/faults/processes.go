package main

import (
	"context"
	"errors"
	"time"
)

func killTogether(members ...*member) error {
	for _, m := range members {
		if err := m.Crashed(); err != nil {
			return err
		}
		_ = m.Pause() // so that all stop together; one that cannot be paused is about to be killed
	}
	for _, m := range members {
		m.Kill()
	}
	return nil
}

func startAll(members ...*member) (err error) {
	for _, m := range members {
		err = errors.Join(err, m.Start())
	}
	return err
}

// down kills members at once, and starts them again after a while.
func (s *strike) down(members ...*member) (err error) {
	if err := killTogether(members...); err != nil {
		return err
	}
	if !s.oneIn(3) {
		s.last()
	}
	for _, i := range s.Perm(len(members)) {
		err = errors.Join(err, members[i].Start())
		s.wait(0, 300*time.Millisecond)
	}
	return err
}

func (s *strike) kill() error { return s.down(s.aim()) }

// killTwice kills a node again while it recovers.
func (s *strike) killTwice() error {
	m := s.aim()
	if err := s.down(m); err != nil {
		return err
	}
	s.wait(0, time.Second)
	return s.down(m)
}

// killTwo takes the majority of some ranges away.
func (s *strike) killTwo() error {
	m := s.aim()
	return s.down(m, s.otherThan(m))
}

func (s *strike) killAll() error {
	s.aim()
	return s.down(s.members...)
}

// restart lets a node drain and stop.
func (s *strike) restart() error {
	m := s.aim()
	m.Stop(10 * time.Second)
	return m.Start()
}

// drain takes a node out of service, kills it while its leases leave, and brings it back.
func (s *strike) drain() error {
	m := s.aim()
	ctx, cancel := context.WithTimeout(s.ctx, s.between(0, 2*time.Second)>>s.IntN(6))
	defer cancel()
	s.logf("drained: %v", s.operator.Drain(ctx, m.id))
	if err := s.down(m); err != nil {
		return err
	}
	return s.await(s.ctx, "the end of a drain", func(ctx context.Context) error { return s.operator.Undrain(ctx, m.id) })
}

func (s *strike) pause() error {
	m := s.aim()
	err := m.Pause()
	s.last()
	return errors.Join(err, m.Resume())
}

// stutter pauses a node again and again, for about as long as its leases last.
func (s *strike) stutter() (err error) {
	m := s.aim()
	for range 4 {
		err = errors.Join(err, m.Pause())
		s.wait(time.Second, 2200*time.Millisecond)
		err = errors.Join(err, m.Resume())
		s.wait(0, 300*time.Millisecond)
	}
	return err
}

// blink pauses one node or two for tens of milliseconds, again and again. No lease runs out in that time, so
// whatever stands in for a late node works beside one that comes back at once, with its calls still under way.
func (s *strike) blink() (err error) {
	for range 4 {
		m := s.aim()
		for range 10 {
			stalled := []*member{m, s.otherThan(m)}[:1+s.IntN(3)/2]
			for _, m := range stalled {
				err = errors.Join(err, m.Pause())
				s.wait(5*time.Millisecond, 160*time.Millisecond>>s.IntN(3))
			}
			for _, i := range s.Perm(len(stalled)) {
				err = errors.Join(err, stalled[i].Resume())
				s.wait(0, 60*time.Millisecond)
			}
		}
	}
	return err
}
