package lsm

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
)

// The manifest lists all slices, and is replaced whole. So unlike a log it has no torn end to tell from damage.
const (
	manifestName = "MANIFEST"
	tableSuffix  = ".table"
	// Only a tree with separate runs takes the later version, which the last release refuses.
	manifestVersion, separateVersion = 1, 2
	// separateMark is set in the timestamp of a separate run's slice, whose other bits number those runs. Its owner's ID, or zero,
	// follows the listing.
	separateMark = 1 << 63
)

// listing describes a slice. In the manifest it is the start of an entry's value, whose rest is the slice's end. The
// entry's key is the slice's start, and its timestamp counts the runs below.
type listing struct {
	Number uint64
	Bytes  int64
	Info   table.Info
}

// Owns reports whether a tree's directory has a file of that name for the tree's sake.
func Owns(name string) bool { return name == manifestName || strings.HasSuffix(name, tableSuffix) }

func (db *DB) path(name string) string { return db.opts.FS.PathJoin(db.opts.Dir, name) }

func (db *DB) tablePath(number uint64) string {
	return db.path(fmt.Sprintf("%06d%s", number, tableSuffix))
}

func (db *DB) newFile(number uint64, info table.Info) *file {
	f := &file{number: number}
	f.Init(db.opts.FS, db.tablePath(number), info, db.cache)
	return f
}

// remove deletes a table. What it cannot, the next Open does.
func (db *DB) remove(f *file) {
	f.Close()
	if f.dropped == 0 { // It never was the tree's.
		db.opts.Disk.Obsolete(uint64(f.FileBytes))
	}
	db.opts.Disk.Remove(uint64(f.FileBytes), func() { _ = db.opts.FS.Remove(db.tablePath(f.number)) })
}

// save makes the present tree durable. Its tables' contents are so already.
func (db *DB) save() error {
	db.saving <- struct{}{}
	defer func() { <-db.saving }()
	t := db.state.Load().tree
	if t.generation == db.saved.Load() {
		return nil
	}
	if err := db.writeManifest(t); err != nil {
		return err
	}
	db.saved.Store(t.generation)
	db.wakeSweep.send()
	return nil
}

func (db *DB) writeManifest(t *tree) error {
	const usualBytes = 192
	count := 0
	for _, r := range t.used {
		count += len(r.slices)
	}
	content, fixed := make([]byte, 0, count*usualBytes), []byte(nil)
	version := byte(manifestVersion)
	for i, r := range slices.Concat(t.runs, t.leaving) {
		place, owner := uint64(t.level(lowest)-i), []byte(nil)
		if i > t.level(lowest) {
			version, place, owner = separateVersion, separateMark|uint64(i-t.level(lowest)-1), make([]byte, 8)
			if r.owner != nil && !r.owner.released.Load() {
				binary.LittleEndian.PutUint64(owner, r.owner.ID)
			}
		}
		for _, s := range r.slices {
			fixed = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(fixed[:0], s.file.number), uint64(s.bytes))
			fixed = s.file.Append(fixed)
			content = entry.Append(content, s.Start, place, fixed, owner, s.End)
		}
	}
	// The tables' names must be durable before the manifest's can be.
	if err := statefile.SyncDir(db.opts.FS, db.opts.Dir); err != nil {
		return err
	}
	return statefile.Write(db.opts.FS, db.path(manifestName), version, content)
}

// recover reads the manifest, or writes the first, and removes the tables that it does not list.
func (db *DB) recover() (*tree, error) {
	if err := statefile.MakeDir(db.opts.FS, db.opts.Dir, 0o755); err != nil {
		return nil, err
	}
	found, err := db.listTables()
	if err != nil {
		return nil, err
	}
	content, _, err := statefile.ReadBetween(db.opts.FS, db.path(manifestName), manifestVersion, separateVersion)
	if errors.Is(err, fs.ErrNotExist) {
		if len(found) > 0 {
			return nil, fmt.Errorf("%w: %s is missing", ErrDamaged, db.path(manifestName))
		}
		err = db.writeManifest(&tree{})
	}
	if err != nil {
		return nil, err
	}
	t, files, err := db.parseManifest(content)
	if err != nil {
		return nil, err
	}
	// The last process may have ended before this manifest was durable, and the one before it needs other tables.
	if err := statefile.SyncDir(db.opts.FS, db.opts.Dir); err != nil {
		return nil, err
	}
	for _, number := range found {
		db.lastFile.Store(max(db.lastFile.Load(), number))
		if files[number] == nil {
			if err := db.opts.FS.Remove(db.tablePath(number)); err != nil {
				return nil, err
			}
		}
	}
	db.saved.Store(t.generation)
	return t, nil
}

func (db *DB) listTables() (numbers []uint64, err error) {
	names, err := db.opts.FS.List(db.opts.Dir)
	for _, name := range names {
		if digits, ok := strings.CutSuffix(name, tableSuffix); ok {
			if number, err := strconv.ParseUint(digits, 10, 64); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
	return numbers, err
}

func (db *DB) parseManifest(content []byte) (*tree, map[uint64]*file, error) {
	e, files := edit{tree: tree{generation: 1}, db: db}, map[uint64]*file{}
	for range levels {
		e.addRun()
	}
	for line := range entry.All(content) {
		var l listing
		n, err := binary.Decode(line.Value(), binary.LittleEndian, &l)
		if err != nil {
			return nil, nil, err
		}
		if files[l.Number] == nil {
			files[l.Number] = db.newFile(l.Number, l.Info)
			if err := db.checkSize(files[l.Number]); err != nil {
				return nil, nil, err
			}
		}
		r, end := e.listedRun(line.Timestamp(), line.Value()[n:])
		s := slice{span.Span{Start: bytes.Clone(line.Key()), End: bytes.Clone(end)}, files[l.Number], l.Bytes}
		r.slices, r.ends = append(r.slices, s), append(r.ends, fenceOf(s.End))
		e.account(r, []slice{s}, 1)
	}
	t, _ := e.finish()
	return t, files, nil
}

// listedRun returns the run at a place of the manifest, and the slice's end from what follows its listing.
func (e *edit) listedRun(place uint64, rest []byte) (_ *run, end []byte) {
	if place&separateMark == 0 {
		for uint64(e.level(lowest)) < place {
			e.addRun()
		}
		return &e.runs[e.level(lowest)-int(place)], rest
	}
	if uint64(e.separate) <= place&^separateMark {
		owner := e.addSeparate(&Owner{ID: binary.LittleEndian.Uint64(rest)}).owner
		owner.shown.Store(owner.ID == 0)
		owner.released.Store(owner.ID == 0)
	}
	return &e.runs[len(e.runs)-1], rest[8:]
}

func (db *DB) checkSize(f *file) error {
	stat, err := db.opts.FS.Stat(db.tablePath(f.number))
	if errors.Is(err, fs.ErrNotExist) || statefile.Unreadable(err) || err == nil && stat.Size() != f.FileBytes {
		return fmt.Errorf("%w: %s is missing, unreadable or cut short", ErrDamaged, db.tablePath(f.number))
	}
	return err
}
