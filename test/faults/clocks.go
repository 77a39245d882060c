package main

import (
	"errors"
	"time"

	"github.com/tallowmere/waybill/test/faults/node"
)

const (
	// maxSkew keeps any two clocks within the documented 250 ms.
	maxSkew = 120 * time.Millisecond
	// chaos is how far every clock may be off at once.
	chaos = 2 * time.Second
)

func (m *member) setSkew(d time.Duration) error {
	return m.change(func(c *node.Conditions) { c.Skew = d })
}

func (m *member) setJump(d time.Duration) error {
	return m.change(func(c *node.Conditions) { c.Jump = d })
}

// clockSkew moves every clock within the bound, and leaves it there.
func (s *strike) clockSkew() (err error) {
	for _, m := range s.members {
		skew := [...]time.Duration{-maxSkew, maxSkew, s.between(-maxSkew, maxSkew), 0}[s.IntN(4)]
		s.logf("%v by %v", m, skew)
		err = errors.Join(err, m.setSkew(skew))
	}
	return err
}

// badClocks runs harm, and sets all clocks right again. The record excuses what needs good clocks
// until timestamps taken from bad ones have passed.
func (s *strike) badClocks(harm func() error) error {
	over := s.load.Recorder().BadClocks()
	err := harm()
	for _, m := range s.members {
		err = errors.Join(err, m.setJump(0))
	}
	time.AfterFunc(2*chaos, over)
	return err
}

func (s *strike) jump(m *member) error {
	by := [...]time.Duration{300 * time.Millisecond, time.Second, 10 * time.Second, time.Hour}[s.IntN(4)]
	if s.oneIn(2) {
		by = -by
	}
	s.logf("%v by %v", m, by)
	return m.setJump(by)
}

func (s *strike) clockJump() error {
	return s.badClocks(func() error {
		defer s.last()
		return s.jump(s.aim())
	})
}

// clockJumpKill restarts a node on a bad clock.
func (s *strike) clockJumpKill() error {
	return s.badClocks(func() error {
		defer s.last()
		m := s.aim()
		err := s.jump(m)
		s.wait(0, time.Second)
		return errors.Join(err, s.down(m))
	})
}

// clockChaos moves all clocks about, past the bound. That may stop the cluster, but not make it wrong.
func (s *strike) clockChaos() error {
	return s.badClocks(func() (err error) {
		for range 12 {
			err = errors.Join(err, s.anyMember().setJump(s.between(-chaos, chaos)>>s.IntN(4)))
			s.wait(0, 600*time.Millisecond)
		}
		return err
	})
}

// clockHandoff steps a node's clock back, and hands it a lease before anyone notices. With good clocks a
// new holder's time is past the old one's reads anyway, so only this shows whether it was told of them.
func (s *strike) clockHandoff() error {
	return s.badClocks(func() (err error) {
		for range 8 {
			to := s.anyMember()
			s.load.Straddle(s.ctx, s.otherThan(to).id, to.id, s.oneIn(2), func() {
				err = errors.Join(err, to.setJump(-time.Second))
				s.wait(10*time.Millisecond, 30*time.Millisecond)
			})
			err = errors.Join(err, to.setJump(0))
			s.wait(300*time.Millisecond, 500*time.Millisecond)
		}
		return err
	})
}
