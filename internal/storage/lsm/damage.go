package lsm

import (
	"errors"

	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// Damage lasts for as long as the tree has a table with a bad block. Once that block's keys have been replaced, the rest
// of the table is written again.

var probeRewroteDamaged = probe.New("damaged_table_rewritten")

// losses has the keys that each damaged table cannot give, whether or not they are still in its slices.
type losses map[*file]span.Set

// Damage returns what reads, compactions or the scrubber have met, or nil if Assess has found that it is over.
func (db *DB) Damage() *table.Damage { return db.cache.Damage() }

// LatestDamage is Damage, even if that is over.
func (db *DB) LatestDamage() *table.Damage { return db.cache.LatestDamage() }

// Lost returns the keys that Assess last found unreadable, and that have not been replaced since. It reads no file.
func (db *DB) Lost() span.Set {
	if known := db.losses.Load(); known != nil {
		return known.in(db.state.Load().tree)
	}
	return nil
}

func (l losses) in(t *tree) span.Set {
	var lost []span.Span
	for f, spans := range l {
		for _, keys := range spans {
			for i := range t.runs {
				for _, s := range t.runs[i].overlapping(keys) {
					if s.file == f {
						lost = append(lost, s.Intersect(keys))
					}
				}
			}
		}
	}
	return span.NewSet(lost...)
}

// Assess reads the damaged tables again to learn what is lost, and does away with those that have lost nothing that the
// tree still has. Calls must not overlap.
func (db *DB) Assess() (err error) {
	v := db.Pin()
	defer v.Close()
	found := losses{}
	for f := range v.state.damagedFiles() {
		findings, failure := f.Verify(Everything, func(int64) error { return db.closing.Err() })
		if failure != nil {
			return failure
		}
		if findings.First == nil {
			f.Clear()
			continue
		}
		found[f] = span.NewSet(findings.Lost...)
		unneeded := len((losses{f: found[f]}).in(db.state.Load().tree)) == 0
		if findings.Entries && !unneeded {
			continue
		}
		_, failure = db.compact(func(t *tree) (compaction, error) { return t.rewrite(f, false), nil })
		switch {
		case failure == nil:
			probeRewroteDamaged.Hit()
		case !errors.Is(failure, ErrDamaged):
			err = failure
		case unneeded: // The file fails in other places at each reading.
			found[f] = span.Set{Everything}
		}
	}
	db.losses.Store(&found)
	db.cache.Review(func() *table.Damage {
		for f := range db.state.Load().damagedFiles() {
			return f.Damage()
		}
		return nil
	})
	return err
}

func (t *tree) damagedFiles() map[*file]bool {
	files := map[*file]bool{}
	for _, r := range t.runs {
		for _, s := range r.slices {
			if s.file.Damage() != nil {
				files[s.file] = true
			}
		}
	}
	return files
}
