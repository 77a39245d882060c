package store

import (
	"maps"
	"time"

	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/raftlog"
	"github.com/tallowmere/waybill/internal/replica"
)

var logCut = probe.New("log_cut")

// auditTime is how long a follower may apply nothing before it makes sure that it is still a member.
const auditTime = 10 * time.Minute

// maintain wakes all replicas when support between stores changes, and starts the periodic chores.
func (s *Store) maintain() {
	s.tasks.Go(func() { s.every(time.Second, s.cutLog) })
	s.tasks.Go(s.expireOutcomes)
	s.tasks.Go(func() {
		var applied map[raftlog.GroupID]uint64
		s.every(auditTime, func() { applied = s.auditIdle(applied) })
	})
	for {
		select {
		case <-s.cfg.Liveness.Changed():
			s.wakeAll()
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Store) every(period time.Duration, chore func()) {
	ticker := time.NewTicker(period)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			chore()
		case <-s.ctx.Done():
			return
		}
	}
}

// visit runs fn on each loop, with that loop's replicas.
func (s *Store) visit(fn func(*loop, []*replica.Replica)) {
	shares := map[*loop][]*replica.Replica{}
	for _, r := range s.index.all() {
		shares[s.loopOf(r)] = append(shares[s.loopOf(r)], r)
	}
	for _, l := range s.loops {
		l.post(event{run: func() { fn(l, shares[l]) }})
	}
}

func (s *Store) wakeAll() {
	s.visit(func(l *loop, replicas []*replica.Replica) {
		for _, r := range replicas {
			l.rouse(r)
		}
		l.tick()
	})
}

// saveApplied writes all replicas' applied indexes to the engine, and returns them. It returns nil if the
// store closes first.
func (s *Store) saveApplied() map[raftlog.GroupID]uint64 {
	shares := make(chan map[raftlog.GroupID]uint64, len(s.loops))
	s.visit(func(l *loop, replicas []*replica.Replica) {
		share := map[raftlog.GroupID]uint64{}
		for _, r := range replicas {
			share[r.ID()] = r.Save(l.batch)
		}
		if err := l.batch.Commit(); err != nil {
			s.fatal(err)
			return
		}
		shares <- share
	})
	applied := map[raftlog.GroupID]uint64{}
	for range s.loops {
		select {
		case share := <-shares:
			maps.Copy(applied, share)
		case <-s.ctx.Done():
			return nil
		}
	}
	return applied
}

// cutLog lets the log forget only entries whose effects the engine has since made durable (R1).
func (s *Store) cutLog() {
	if !s.cfg.Log.NeedsCut() {
		return
	}
	applied := s.saveApplied()
	err := s.cfg.Engine.Flush()
	if err == nil {
		logCut.Hit()
		err = s.cfg.Log.Cut(applied)
	}
	if err != nil {
		s.cfg.Logger.Warn("the log could not be cut, and will be tried again", "error", err)
	}
}

func (s *Store) auditIdle(before map[raftlog.GroupID]uint64) map[raftlog.GroupID]uint64 {
	applied := s.saveApplied()
	for _, r := range s.index.all() {
		if before[r.ID()] == applied[r.ID()] {
			s.loopOf(r).post(event{replica: r, run: r.Audit})
		}
	}
	return applied
}
