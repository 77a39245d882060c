package main

import (
	"errors"
	"time"

	"github.com/tallowmere/waybill/test/faults/node"
	"github.com/tallowmere/waybill/test/load"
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
		for range 12 {
			to := s.anyMember()
			by := [...]load.Step{load.Handoff, load.Split, load.Merge}[s.IntN(3)]
			s.load.Straddle(s.ctx, s.otherThan(to).id, to.id, by, func() {
				err = errors.Join(err, to.setJump(-time.Second))
				s.wait(10*time.Millisecond, 30*time.Millisecond)
			})
			err = errors.Join(err, to.setJump(0))
			s.wait(300*time.Millisecond, 500*time.Millisecond)
		}
		return err
	})
}

// clockFailover steps all clocks back but a holder's, by more than a failover takes, and kills that holder
// just after a read. Only the ceilings then keep its successor's writes above that read.
func (s *strike) clockFailover() error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	holder := s.anyMember()
	return errors.Join(s.badClocks(func() (err error) {
		s.load.StraddleLoss(s.ctx, holder.id, func() {
			for _, m := range s.members {
				if m != holder {
					err = errors.Join(err, m.setJump(-2*chaos))
				}
			}
			s.wait(10*time.Millisecond, 30*time.Millisecond)
		}, func() {
			err = errors.Join(err, holder.Crashed())
			holder.Kill()
		})
		return err
	}), holder.Start())
}

// clockCut cuts a node off, and steps its clock back once it has no peer's left to compare with. It then
// never reaches its ceiling, and only the end of its support stops it from serving stale reads.
func (s *strike) clockCut() error {
	m := s.aim()
	defer s.network.Block(across(m))(s.oneIn(2))
	return s.badClocks(func() error {
		s.wait(1750*time.Millisecond, 1900*time.Millisecond)
		defer s.wait(2*time.Second, 4*time.Second)
		return m.setJump(-10 * time.Second)
	})
}
