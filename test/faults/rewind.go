package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/load"
)

const (
	rewindName = "disks-back"
	// rewindRounds is added to the numbers of its rounds.
	rewindRounds = 1000
	// rewindStage is how long the load runs before the copy, after it, and after each further backup.
	rewindStage = 3 * time.Second
)

// A rewind puts all disks back to an earlier moment, and takes further backups.
//
// Acknowledged writes are then gone, so no one record could span it. It takes two rounds of its own, each
// checked in full. The disks are copied during the first and put back after its check. The second runs on
// other keys, while the first one's backups are continued and compared with the cluster.
type rewind struct {
	*suite
	first *load.Load
	// sum is the first round's rows as of a time just before the copy.
	at  waybill.Timestamp
	sum waybill.Fingerprint
}

// rewindAfter numbers its rounds so that they keep the usual settings, with history enough for the comparisons.
func (s *suite) rewindAfter(ctx context.Context, round int) error {
	s.totals.addFault(rewindName)
	r := &rewind{suite: s}
	if err := s.runRound(ctx, rewindRounds+round, r.copyDisks); err != nil {
		return err
	}
	s.log.Printf("  %s: putting all disks back", rewindName)
	s.nemesis.putBack.Store(true)
	defer s.nemesis.putBack.Store(false)
	members := s.nemesis.members
	err := killTogether(members...)
	for _, m := range members {
		err = errors.Join(err, m.putDiskBack())
	}
	if err := errors.Join(err, startAll(members...)); err != nil {
		return err
	}
	if err := s.nemesis.awaitHealth(ctx); err != nil {
		return err
	}
	delete(s.earlier, r.first.Prefix)
	return s.runRound(ctx, 2*rewindRounds+round, r.continueBackups)
}

func (r *rewind) copyDisks(ctx context.Context, l *load.Load) error {
	c := r.nemesis.cluster
	r.first = l
	// The copy must know a chain, which later links will then take beyond it.
	if _, err := r.backUp(ctx); err != nil {
		return err
	}
	pace.Sleep(ctx, rewindStage)
	if err := c.await(ctx, "the rows before the copy", func(ctx context.Context) (err error) {
		if r.at, err = c.operator.Now(ctx); err == nil {
			r.sum, err = c.operator.AsOf(r.at).Fingerprint(ctx, waybill.Prefix(l.Prefix))
		}
		return err
	}); err != nil {
		return err
	}
	r.log.Printf("  %s: copying all disks", rewindName)
	err := killTogether(c.members...)
	for _, m := range c.members {
		err = errors.Join(err, m.copyDisk())
	}
	if err := errors.Join(err, startAll(c.members...)); err != nil {
		return err
	}
	if err := c.awaitHealth(ctx); err != nil {
		return err
	}
	pace.Sleep(ctx, rewindStage)
	return nil
}

func (r *rewind) backUp(ctx context.Context) (link waybill.Link, err error) {
	c := r.nemesis.cluster
	err = c.await(ctx, "a backup", func(ctx context.Context) (err error) {
		link, err = c.operator.Backup(ctx, r.first.BackupURL, waybill.BackupOptions{Span: new(r.first.BackedUp())})
		return err
	})
	return link, err
}

func (r *rewind) continueBackups(ctx context.Context, l *load.Load) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	db, keys := r.nemesis.operator, r.first.BackedUp()
	switch sum, err := db.AsOf(r.at).Unproven().Fingerprint(ctx, waybill.Prefix(r.first.Prefix)); {
	case err != nil:
		return err
	case sum != r.sum:
		return fmt.Errorf("P1, P3: the rows as of %v, before the copy, went from %v to %v", r.at, r.sum, sum)
	}
	for range 2 {
		written, err := db.Put(ctx, fmt.Appendf(nil, "%s\x00rewound/%d", keys.From, rand.Uint64()), nil)
		if err != nil {
			return err
		}
		link, err := r.backUp(ctx)
		if err != nil {
			return err
		}
		if err := l.WithoutCancels(func() error { return errors.Join(r.compare(ctx, link.End), r.compare(ctx, written)) }); err != nil {
			return fmt.Errorf("after link %d of chain %d: %w", link.Link, link.Chain, err)
		}
		pace.Sleep(ctx, rewindStage)
	}
	r.nemesis.putBack.Store(false)
	_, err := db.ReleaseBackup(ctx, r.first.BackupURL)
	return err
}

// compare requires that the backups give just the rows that the cluster had at a time, read directly and restored.
func (r *rewind) compare(ctx context.Context, at waybill.Timestamp) error {
	db, keys := r.nemesis.operator, r.first.BackedUp()
	want, err := db.AsOf(at).Fingerprint(ctx, keys)
	if err != nil {
		return err
	}
	archive, err := waybill.OpenArchive(ctx, r.first.BackupURL)
	if err != nil {
		return err
	}
	read, err := archive.Fingerprint(ctx, at, &keys)
	if err != nil {
		return err
	}
	if read != want {
		return fmt.Errorf("P7: as of %v the cluster has %v, and its backup has %v", at, want, read)
	}
	into := fmt.Sprintf("faults/%d/rewound/%v/", r.seed, at)
	if _, err := db.Restore(ctx, r.first.BackupURL, waybill.RestoreOptions{AsOf: at, Span: &keys, IntoPrefix: []byte(into)}); err != nil {
		return err
	}
	had, err := rowsOf(db.AsOf(at).Scan(ctx, keys), "")
	restored, failure := rowsOf(db.Scan(ctx, waybill.Prefix(into)), into)
	if err = errors.Join(err, failure); err == nil && !maps.Equal(had, restored) {
		err = fmt.Errorf("P7: the %d rows restored under %s are not the %d that the cluster had as of %v", len(restored), into, len(had), at)
	}
	return err
}

func rowsOf(scan iter.Seq2[waybill.Row, error], prefix string) (map[string]string, error) {
	rows := map[string]string{}
	for row, err := range scan {
		if err != nil {
			return nil, err
		}
		rows[string(row.Key[len(prefix):])] = string(row.Value)
	}
	return rows, nil
}
