package store

import (
	"time"

	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/raftlog"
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

func (s *Store) wakeAll() {
	replicas := s.index.all()
	for _, l := range s.loops {
		l.post(event{run: func() {
			for _, r := range replicas {
				if s.loopOf(r) == l {
					l.awake.add(r)
				}
			}
			l.tick()
		}})
	}
}

func (s *Store) appliedIndexes() map[raftlog.GroupID]uint64 {
	applied := map[raftlog.GroupID]uint64{}
	for _, r := range s.index.all() {
		applied[r.ID()] = r.AppliedIndex()
	}
	return applied
}

// cutLog lets the log forget only entries whose effects the engine has since made durable (R1).
func (s *Store) cutLog() {
	if !s.cfg.Log.NeedsCut() {
		return
	}
	applied := s.appliedIndexes()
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
	for _, r := range s.index.all() {
		if before[r.ID()] == r.AppliedIndex() {
			s.loopOf(r).post(event{replica: r, run: r.Audit})
		}
	}
	return s.appliedIndexes()
}
