package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tallowmere/waybill/test/faults/node"
)

// These disks fail under a running node, which must neither exit nor need an operator.

// diskNoFlush lasts long enough for the node's buffers to fill.
func (s *strike) diskNoFlush() error {
	m, hangs := s.aim(), s.oneIn(2)
	s.logf("flushes hang: %t", hangs)
	err := m.change(func(c *node.Conditions) { c.TablesBroken, c.TablesStalled = !hangs, hangs })
	s.wait(2*time.Second, 15*time.Second)
	return errors.Join(err, m.change(func(c *node.Conditions) { c.TablesBroken, c.TablesStalled = false, false }))
}

func (s *strike) diskNoFiles() error {
	return s.sicken(false, func(c *node.Conditions) { c.NoFiles = true })
}

// diskWriteErrors is the exception: a node exits once it cannot write its log.
func (s *strike) diskWriteErrors() error {
	return s.sicken(true, func(c *node.Conditions) { c.WritesBroken = true })
}

// diskBadSector fails the reads of a running node's tables, or of files that it needs in order to start.
func (s *strike) diskBadSector() (err error) {
	suffix := [...]string{".table", ".table", ".seg", "MANIFEST"}[s.IntN(4)]
	s.logf("in %s", suffix)
	harm := func(m *member) error { return m.change(func(c *node.Conditions) { c.BadSectors = suffix }) }
	if suffix == ".table" {
		err = s.damage(func() []*member { return []*member{s.aim()} }, harm)
	} else {
		err = s.loseDisk(func(m *member, _ func(context.Context) error) error { return errors.Join(harm(m), m.Start()) })
	}
	for _, m := range s.members {
		err = errors.Join(err, m.change(func(c *node.Conditions) { c.BadSectors = "" }))
	}
	return err
}

// damage has harm repeat until each victim has found it, and waits for them all to be mended or rebuilt.
func (s *strike) damage(victims func() []*member, harm func(*member) error) error {
	if err := s.awaitHealth(s.ctx); err != nil {
		return err
	}
	lives, err := s.lives()
	if err != nil {
		return err
	}
	chosen, mended := victims(), map[*member]int{}
	for _, m := range chosen {
		mended[m] = m.timesMended()
	}
	if err := s.await(s.ctx, "damage to be found", func(ctx context.Context) error {
		status, err := s.operator.Status(ctx)
		if err != nil {
			return err
		}
		for _, m := range chosen {
			life, silent := s.life(ctx, m)
			if silent != nil || life != lives[m] || m.timesMended() > mended[m] || strings.Contains(strings.Join(status.Problems, ""), fmt.Sprintf("Node %d's disk has a fault", m.id)) {
				err = errors.Join(err, silent)
			} else {
				err = errors.Join(err, harm(m), fmt.Errorf("%v has found no damage", m))
			}
		}
		if err != nil {
			s.wait(2*time.Second, 3*time.Second)
		}
		return err
	}); err != nil {
		return err
	}
	for _, m := range chosen {
		if err := s.await(s.ctx, "the damage to end", func(ctx context.Context) error {
			if m.timesMended() > mended[m] {
				return nil
			}
			return s.reborn(m, lives[m])(ctx)
		}); err != nil {
			return err
		}
	}
	err = s.awaitHealth(s.ctx)
	for _, m := range chosen {
		if err == nil && s.reborn(m, lives[m])(s.ctx) == nil {
			err = s.awaitRebirth(m, lives[m])
		}
	}
	return err
}

// timesMended counts how often the node's damage has ended without a new life.
func (m *member) timesMended() int {
	log, _ := os.ReadFile(m.Log) // Without one, only a new life counts.
	return bytes.Count(log, []byte("the damage is over"))
}

// diskRot flips a bit in each of a running node's tables.
func (s *strike) diskRot() error {
	return s.damage(func() []*member { return []*member{s.aim()} }, func(m *member) error {
		tables, err := filepath.Glob(filepath.Join(m.store, "data", "engine", "*.table"))
		for _, path := range tables {
			if failed := s.flipIn(path); !errors.Is(failed, fs.ErrNotExist) {
				err = errors.Join(err, failed)
			}
		}
		return err
	})
}

func (s *strike) flipIn(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 {
		return err
	}
	one, at := make([]byte, 1), s.Int64N(info.Size())
	if _, err = file.ReadAt(one, at); err == nil {
		_, err = file.WriteAt([]byte{one[0] ^ 1<<s.IntN(8)}, at)
	}
	return err
}

// diskRotTwo gives two nodes a bad read at once. Their files stay whole, so it is their own doing if a range is lost.
func (s *strike) diskRotTwo() error {
	return s.damage(func() []*member {
		first := s.aim()
		return []*member{first, s.otherThan(first)}
	}, func(m *member) error {
		return m.change(func(c *node.Conditions) { c.BadRead = s.Uint64() })
	})
}
