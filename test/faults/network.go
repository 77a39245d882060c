package main

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/test/faults/proxy"
)

func betweenNodes(f proxy.Flow) bool { return f.Caller < proxy.Client }

// across matches the flows between some nodes and the others. Clients still reach both sides, so a
// node that is cut off must refuse them rather than answer from old data.
func across(side ...*member) func(proxy.Flow) bool {
	inside := func(p proxy.Party) bool {
		return slices.ContainsFunc(side, func(m *member) bool { return m.party == p })
	}
	return func(f proxy.Flow) bool { return betweenNodes(f) && inside(f.From) != inside(f.To) }
}

func (s *strike) block(matches func(proxy.Flow) bool) error {
	heal := s.network.Block(matches)
	s.last()
	heal(s.oneIn(2))
	return nil
}

func (s *strike) isolate() error { return s.block(across(s.aim())) }

func (s *strike) minority() error {
	side := []*member{s.aim()}
	for len(side) < (len(s.members)-1)/2 {
		side = append(side, s.otherThan(side[0]))
	}
	s.logf("cut off %v", side)
	return s.block(across(side...))
}

// oneWay makes a node deaf, or mute, or unable to connect, or unable to be connected to.
func (s *strike) oneWay() error {
	m, way := s.aim(), s.IntN(4)
	s.logf("%s", [...]string{"deaf", "mute", "cannot call", "cannot be called"}[way])
	cut := across(m)
	return s.block(func(f proxy.Flow) bool {
		return cut(f) && [...]bool{f.To == m.party, f.From == m.party, f.Caller == m.party, f.Caller != m.party}[way]
	})
}

// partial cuts a node off from only some of the others.
func (s *strike) partial() error {
	m := s.aim()
	others := []*member{s.otherThan(m), s.otherThan(m)}
	s.logf("cut off from %v", others)
	one, other := across(m), across(others...)
	return s.block(func(f proxy.Flow) bool { return one(f) && other(f) })
}

// cutAndKill restarts a node that supports one that is cut off, which must not shorten that one's leases.
func (s *strike) cutAndKill() error {
	m := s.aim()
	heal := s.network.Block(across(m))
	defer heal(s.oneIn(2))
	err := s.down(s.otherThan(m))
	s.last()
	return err
}

// lostReplies lets requests through, and drops the answers with their connections.
func (s *strike) lostReplies() error {
	for range 5 {
		m, toClients := s.anyMember(), !s.oneIn(3)
		heal := s.network.Block(func(f proxy.Flow) bool {
			return f.From == m.party && f.Caller != m.party && (f.Caller == proxy.Client) == toClients
		})
		s.logf("from %v; to clients: %t", m, toClients)
		s.wait(0, 300*time.Millisecond)
		heal(true)
		s.wait(0, 500*time.Millisecond)
	}
	return nil
}

func (s *strike) slowNetwork() error {
	m, delay := s.anyMember(), s.between(time.Millisecond, 60*time.Millisecond)
	s.logf("%v sends %v late", m, delay)
	defer s.network.Slow(func(f proxy.Flow) bool { return f.From == m.party }, delay)()
	s.last()
	return nil
}
