package store

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

var logCut = probe.New("log_cut")

const (
	// auditTime is how long a follower may apply nothing before it makes sure that it is still a member.
	auditTime = 10 * time.Minute
	// auditsPerSecond paces those that do. Replicas with no leader have a stricter limit.
	auditsPerSecond = 32
)

// maintain wakes all replicas when support between stores changes, and starts the periodic chores.
func (s *Store) maintain() {
	s.tasks.Go(func() { pace.Every(s.ctx, time.Second, s.cutLog) })
	s.tasks.Go(s.expireOutcomes)
	s.tasks.Go(s.tendClaims)
	s.tasks.Go(s.keepOddAside)
	s.tasks.Go(func() { pace.Every(s.ctx, outrankTime, s.outrankLostRoutes) })
	s.tasks.Go(func() { s.env.Seals.Run(s.ctx) })
	s.tasks.Go(func() {
		var applied map[raftlog.GroupID]uint64
		pace.Every(s.ctx, auditTime, func() { applied = s.auditIdle(applied) })
	})
	for {
		select {
		case <-s.cfg.Liveness.Changed():
			s.env.Seals.Stir()
			s.WakeAll()
		case <-s.ctx.Done():
			return
		}
	}
}

// Lost returns how much time the store's loops have lost since it opened, on average: to a lack of CPU, a
// stalled engine or more work than they can do.
func (s *Store) Lost() time.Duration {
	return time.Duration(s.lost.Load()) / time.Duration(len(s.loops))
}

// saveApplied writes all replicas' applied indexes to the engine, and returns them. It returns nil if the
// store closes first.
func (s *Store) saveApplied() map[raftlog.GroupID]uint64 {
	shares := make(chan map[raftlog.GroupID]uint64, len(s.loops))
	for _, l := range s.loops {
		l.post(event{run: func() {
			if share, err := l.save(); err != nil {
				s.fatal(err)
			} else {
				shares <- share
			}
		}})
	}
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

// flushApplied is saveApplied that also makes them durable, so that a start can do without damaged parts of the log.
func (s *Store) flushApplied() map[raftlog.GroupID]uint64 {
	applied := s.saveApplied()
	_ = s.cfg.Engine.Flush() // The engine reports its own trouble.
	return applied
}

// saveAppliedBriefly is for a stop, which must not wait for a stuck loop. It lets the next start do without a damaged log.
func (s *Store) saveAppliedBriefly() {
	saved, done := context.WithTimeout(s.ctx, time.Second)
	s.tasks.Go(func() {
		defer done()
		s.saveApplied()
	})
	<-saved.Done()
}

// cutLog lets the log forget only entries whose effects the engine has since made durable (R1).
func (s *Store) cutLog() {
	s.cfg.Log.CheckpointIfDue()
	s.cfg.Log.Retain(append(s.retention.wants(s.env.Mono()), s.wantsOfAbsent()...))
	if !s.cfg.Log.NeedsCut() {
		if s.cfg.Log.SideFilesSettled() {
			s.flushApplied()
		}
		return
	}
	release := s.holdLog()
	if release == nil {
		return
	}
	defer release()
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
	applied := s.flushApplied()
	idle := slices.DeleteFunc(s.index.all(), func(r *replica.Replica) bool { return before[r.ID()] != applied[r.ID()] })
	for some := range slices.Chunk(idle, auditsPerSecond) {
		for _, r := range some {
			if r.Route().Holder != 0 {
				s.loopOf(r).post(event{replica: r, run: r.Audit})
			}
		}
		select {
		case <-time.After(time.Second):
		case <-s.ctx.Done():
			return nil
		}
	}
	return applied
}
