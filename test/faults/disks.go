package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/faults/node"
)

// sicken gives a node's disk a condition for a while. With mayStop the node may exit, and is started again.
func (s *strike) sicken(mayStop bool, alter func(*node.Conditions)) error {
	m := s.aim()
	err := m.change(alter)
	s.last()
	err = errors.Join(err, m.change(func(c *node.Conditions) { *c = node.Conditions{Skew: c.Skew} }))
	if !mayStop {
		return err
	}
	pace.Sleep(s.ctx, time.Second)
	if stopped := m.Crashed(); stopped != nil {
		s.logf("%v stopped", m)
		err = errors.Join(err, m.revive())
	}
	return err
}

func (s *strike) diskSlow() error {
	delay := s.between(0, 800*time.Millisecond) >> s.IntN(5)
	return s.sicken(false, func(c *node.Conditions) { c.SyncDelay = delay })
}

func (s *strike) diskStall() error {
	return s.sicken(false, func(c *node.Conditions) { c.Stalled = true })
}

func (s *strike) diskFull() error {
	full := s.oneIn(2)
	s.logf("to the last byte: %t", full)
	return s.sicken(false, func(c *node.Conditions) { c.NearlyFull, c.Full = true, full })
}

func (s *strike) diskErrors() error {
	return s.sicken(true, func(c *node.Conditions) { c.Broken = true })
}

// loseDisk has harm take a node's data from it. As docs/tasks/deploy.md asks, that happens to one disk at
// a time, with a healthy status before and after. The node must come back as a new life.
func (s *strike) loseDisk(harm func(m *member, reborn func(context.Context) error) error) error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	lives, err := s.lives()
	if err != nil {
		return err
	}
	m := s.aim()
	m.Kill()
	if err := harm(m, s.reborn(m, lives[m])); err != nil {
		return err
	}
	return s.awaitRebirth(m, lives[m])
}

// lives returns how often each member has started over.
func (s *strike) lives() (map[*member]int, error) {
	lives := map[*member]int{}
	for _, m := range s.members {
		if err := s.await(s.ctx, "the node list", func(ctx context.Context) (err error) {
			lives[m], err = s.life(ctx, m)
			return err
		}); err != nil {
			return nil, err
		}
	}
	return lives, nil
}

// reborn returns a check that a member has left a life behind.
func (s *strike) reborn(m *member, former int) func(context.Context) error {
	return func(ctx context.Context) error {
		life, err := s.life(ctx, m)
		if err == nil && life == former {
			err = fmt.Errorf("P9: %v is still in life %d", m, life)
		}
		return err
	}
}

// awaitRebirth waits for a member's next life and a healthy status, and removes what it set aside.
func (s *strike) awaitRebirth(m *member, former int) error {
	if err := s.await(s.ctx, "a new life", s.reborn(m, former)); err != nil {
		return err
	}
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	aside, err := filepath.Glob(filepath.Join(m.store, "aside-*"))
	for _, dir := range aside {
		err = errors.Join(err, os.RemoveAll(dir))
	}
	return err
}

func (s *strike) diskEmpty() error {
	return s.loseDisk(func(m *member, _ func(context.Context) error) error {
		return errors.Join(os.RemoveAll(m.store), m.Start())
	})
}

// diskOld puts back a copy of the store from a few seconds before.
func (s *strike) diskOld() error {
	return s.loseDisk(func(m *member, _ func(context.Context) error) error {
		if err := errors.Join(m.copyDisk(), m.Start()); err != nil {
			return err
		}
		if err := s.awaitHealth(s.ctx); err != nil {
			return err
		}
		s.wait(time.Second, 4*time.Second)
		m.Kill()
		return errors.Join(m.putDiskBack(), m.Start())
	})
}

// diskCorrupt damages one of a store's files. The node may start over, or stop, or never need those
// bytes. Unless it starts over, its disk is replaced, so that the damage cannot meet a later loss.
func (s *strike) diskCorrupt() error {
	return s.loseDisk(func(m *member, reborn func(context.Context) error) error {
		if err := errors.Join(s.corrupt(m), m.Start()); err != nil {
			return err
		}
		s.wait(4*time.Second, 8*time.Second)
		ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
		defer cancel()
		if reborn(ctx) == nil && m.Crashed() == nil {
			s.logf("%v started over by itself", m)
			return nil
		}
		s.logf("replacing the disk; %v had stopped: %t", m, m.Crashed() != nil)
		m.Kill()
		return errors.Join(os.RemoveAll(m.store), m.revive())
	})
}

func (s *strike) corrupt(m *member) error {
	kind := [...]string{".seg", ".seg", ".table", ".table", "MANIFEST", ""}[s.IntN(6)]
	var all, ofKind []string
	if err := filepath.WalkDir(filepath.Join(m.store, "data"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == "scratch" {
			return fs.SkipDir
		}
		if err != nil || entry.IsDir() {
			return err
		}
		if info, err := entry.Info(); err != nil || info.Size() == 0 {
			return err
		}
		if all = append(all, path); strings.Contains(entry.Name(), kind) {
			ofKind = append(ofKind, path)
		}
		return nil
	}); err != nil {
		return err
	}
	if len(ofKind) > 0 {
		all = ofKind
	}
	path := all[s.IntN(len(all))]
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// A log segment may end in zeros that mean nothing.
	at := s.IntN(max(1, len(strings.TrimRight(string(data), "\x00"))))
	switch s.IntN(4) {
	case 0:
		s.logf("removing %s", path)
		return os.Remove(path)
	case 1:
		s.logf("cutting %s from %d bytes to %d", path, len(data), at)
		return os.Truncate(path, int64(at))
	default:
		s.logf("flipping a bit at %d of %d in %s", at, len(data), path)
		data[at] ^= 1 << s.IntN(8)
		return os.WriteFile(path, data, 0o600)
	}
}
