package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// markerKey lies outside every round's keys. It is written so that the fault is sure to put a write at stake.
const markerKey = "faults/marker"

// diskOldUnseen puts back an old disk that only one node can recognise, and keeps that node off for a while.
// All the others were down when the two of them acknowledged the writes that the disk lacks.
func (s *strike) diskOldUnseen() error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	pace.Sleep(s.ctx, calm)
	lives, err := s.lives()
	if err != nil {
		return err
	}
	var pair []*member
	if err := s.await(s.ctx, "the marker's replicas", func(ctx context.Context) (err error) {
		pair, err = s.twoReplicas(ctx)
		return err
	}); err != nil {
		return err
	}
	old, knows := pair[0], pair[1]
	absent := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return slices.Contains(pair, m) })
	s.logf("%v gets an old disk, and only %v can tell", old, knows)
	if err := errors.Join(killTogether(absent...), s.copyInUse(old)); err != nil {
		return err
	}
	// This fails if the marker's range has just moved. The load's writes are at stake all the same.
	value := fmt.Append(nil, s.Uint64())
	brief, cancel := context.WithTimeout(s.ctx, 10*time.Second)
	defer cancel()
	_, unwritten := s.operator.Put(brief, []byte(markerKey), value)
	s.logf("the marker was acknowledged: %t", unwritten == nil)
	s.wait(time.Second, 3*time.Second)
	if err := errors.Join(killTogether(pair...), old.putDiskBack(), startAll(append(absent, old)...)); err != nil {
		return err
	}
	marker := func(ctx context.Context) error {
		got, err := s.operator.Get(ctx, []byte(markerKey))
		if unwritten == nil && (err == nil || errors.Is(err, waybill.ErrNotFound)) && string(got) != string(value) {
			return fmt.Errorf("P1, P9: %s was acknowledged as %s, and now reads as %q", markerKey, value, got)
		}
		return nil
	}
	away, cancel := context.WithTimeout(s.ctx, s.between(4*time.Second, 8*time.Second))
	defer cancel()
	if err := marker(away); err != nil {
		return err
	}
	<-away.Done()
	if err := knows.Start(); err != nil {
		return err
	}
	if err := s.awaitRebirth(old, lives[old]); err != nil {
		return err
	}
	return marker(s.ctx)
}

// copyInUse copies a member's disk so that it goes on acknowledging writes beside an absent node: while it is paused, or
// between a clean stop and a start.
func (s *strike) copyInUse(m *member) error {
	if s.oneIn(2) {
		m.Stop(patience)
		return errors.Join(m.copyDisk(), m.Start())
	}
	return m.copyRunning()
}

func (m *member) copyRunning() error {
	err := m.Pause()
	time.Sleep(100 * time.Millisecond) // for its calls to the disk to return
	return errors.Join(err, m.copyDisk(), m.Resume())
}

// diskOldRecent soon puts back a copy of a running node's store, or of half of it. That may lack too little for any peer to
// tell, or nothing that its log cannot make good, so the node need not take a new life.
func (s *strike) diskOldRecent() error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	part, m := [...]string{"", "", "data/engine", "data/log"}[s.IntN(4)], s.aim()
	if err := m.copyRunning(); err != nil {
		return err
	}
	time.Sleep(s.between(0, 4*time.Second>>s.IntN(8)))
	s.logf("only this part goes back: %q", part)
	m.Kill()
	now, old := filepath.Join(m.store, part), filepath.Join(m.store+".old", part)
	if err := errors.Join(os.RemoveAll(now), os.Rename(old, now), os.RemoveAll(m.store+".old"), m.Start()); err != nil {
		return err
	}
	return s.awaitHealth(s.ctx)
}

// diskLostInOutage brings a node back from a power cut with no disk. Its ranges must wait until the operator gives that up.
func (s *strike) diskLostInOutage() error {
	return s.loseDisk(func(m *member, reborn func(context.Context) error) error {
		voted := slices.ContainsFunc(s.ranges(), func(r waybill.Range) bool { return slices.Contains(r.Replicas, m.id) })
		others := slices.DeleteFunc(slices.Clone(s.members), func(other *member) bool { return other == m })
		if err := errors.Join(killTogether(others...), os.RemoveAll(m.store), startAll(s.members...)); err != nil {
			return err
		}
		return s.await(s.ctx, "the status to ask for an operator", func(ctx context.Context) error {
			status, err := s.operator.Status(ctx)
			if err == nil && strings.Contains(strings.Join(status.Problems, "\n"), fmt.Sprintf("'waybill node abandon %d'", m.id)) {
				s.logf("abandoning %v", m)
				return s.operator.Abandon(ctx, m.id)
			}
			if voted {
				return fmt.Errorf("U6: %v had replicas, and no operator is asked for: %q", m, status.Problems)
			}
			return reborn(ctx)
		})
	})
}

// twoReplicas writes the marker, and picks two members that hold it.
func (s *strike) twoReplicas(ctx context.Context) ([]*member, error) {
	_, err := s.operator.Put(ctx, []byte(markerKey), []byte("old"))
	for r, failure := range s.operator.Ranges(ctx, waybill.Prefix(markerKey)) {
		if err = errors.Join(err, failure); err == nil && len(r.Replicas) >= 2 {
			order := s.Perm(len(r.Replicas))
			return []*member{s.byID(r.Replicas[order[0]]), s.byID(r.Replicas[order[1]])}, nil
		}
	}
	return nil, errors.Join(err, errors.New("two replicas were not listed"))
}
