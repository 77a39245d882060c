package source

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

const (
	parquetStart = pages.Mark
	// ownGroupBytes is what the row groups of a file with room of its own may take together.
	ownGroupBytes = 512 << 20
)

// startsAsParquet needs the mark and the first byte of a page's header, or of the footer in a file with no rows.
func startsAsParquet(start []byte) bool { return bytes.HasPrefix(start, []byte(parquetStart+"\x15")) }

func namedParquet(name string) bool { return path.Ext(fileName(name)) == ".parquet" }

// IsParquet reports whether a file is read as Parquet. Its first bytes may be unknown, and a no is then a guess.
func (f *Format) IsParquet(name string, start []byte) bool {
	return f.syntax == "parquet" || f.syntax == "" && (startsAsParquet(start) || namedParquet(name))
}

func readParquet(in Input, m mapping) error {
	if in.Seek == nil {
		return api.Errorf(api.Code_INVALID, "%s is Parquet, which is read from its end and so cannot come through a pipe; save it as a file", in.Name)
	}
	if in.room.own {
		in.room = NewRoom(ownGroupBytes, 0, 0)
	}
	err := in.Seek(func(file io.ReaderAt, size int64) error {
		f := &parquetFile{in: in, mapping: m, source: &watchedFile{ReaderAt: file}}
		if err := f.guard(func() error { return f.open(size) }); err != nil {
			return err
		}
		return f.readGroups()
	})
	if err != nil && !errors.As(err, new(*api.Error)) {
		return in.readError(err)
	}
	return err
}

// watchedFile keeps a failure to read, which the library may pass on as mere text.
type watchedFile struct {
	io.ReaderAt
	failure atomic.Pointer[error]
}

func (w *watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := w.ReaderAt.ReadAt(p, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		w.failure.CompareAndSwap(nil, &err)
	}
	return n, err
}

// parquetFile is an open file, and the columns of it that an import needs.
type parquetFile struct {
	in Input
	mapping
	source *watchedFile
	file   *pages.File
	// stored has the file's columns that hold values, by their numbers.
	stored []*column
	// columns are the needed ones among the top ones. fieldOf has, for each of the mapping's names, its place among those, or -1.
	columns []*column
	fieldOf []int
	// leaves are the needed ones of stored.
	leaves []pages.Column
}

// damage is a failure to get at a file's values, as when it contradicts itself.
type damage struct{ error }

// guard gives read's failures their causes. A damaged file may cause a panic.
func (f *parquetFile) guard(read func() error) (err error) {
	defer func() {
		if caught := recover(); caught != nil {
			err = damage{fmt.Errorf("%v", caught)}
		}
		if cause, damaged := errors.AsType[damage](err); damaged {
			err = api.Errorf(api.Code_INVALID, "%s is cut off, damaged, encrypted or no Parquet file: %.200v", f.in.Name, cause.Error())
			if limit, over := errors.AsType[pages.Limit](cause.error); over {
				err = api.Errorf(api.Code_INVALID, "%s %v", f.in.Name, limit)
			}
			if unread := f.source.failure.Load(); unread != nil {
				err = f.in.readError(*unread)
			}
		}
	}()
	return read()
}

func (f *parquetFile) open(size int64) (err error) {
	if f.file, err = pages.Open(f.source, size, wantedNotes...); err != nil {
		return damage{err}
	}
	root, err := readSchema(f.file.Schema)
	if err == nil {
		f.stored = root.leaves(nil)
		heedNotes(root, f.file, f.in.Name)
		addFolders(root, f.in, f.file)
		err = f.pickColumns(root.children)
	}
	if err != nil {
		return api.Errorf(api.Code_INVALID, "%s: %v", f.in.Name, err)
	}
	return nil
}

// pickColumns finds the mapping's fields by the rules for JSON's members, and refuses a file that lacks one even if it has no rows.
func (f *parquetFile) pickColumns(all []*column) error {
	if f.templated() {
		f.columns = all
	}
	byName := members{}
	for i, c := range all {
		byName[memberName{&c.name}] = fmt.Append(nil, i)
	}
	there := make([]field, len(f.names))
	for i, name := range f.names {
		found, err := member(byName, name)
		if err != nil {
			return err
		}
		f.fieldOf = append(f.fieldOf, -1)
		if found == nil || !f.templated() && (i == cursorField || i == doneField) {
			continue
		}
		c := all[slices.IndexFunc(all, func(c *column) bool { return bytes.Equal(byName[memberName{&c.name}], found) })]
		if c.nested() && (f.templated() || name != "value") {
			return fmt.Errorf("the column %q must hold strings or numbers", name)
		}
		if !slices.Contains(f.columns, c) {
			f.columns = append(f.columns, c)
		}
		f.fieldOf[i], there[i].present = slices.Index(f.columns, c), true
	}
	if f.deleteIf != nil && !there[len(there)-1].present {
		return fmt.Errorf("there is no column %q, which --delete-if needs", f.deleteIf.column)
	}
	for _, c := range f.columns {
		if err := c.supported(); err != nil {
			return err
		}
		for _, leaf := range c.leaves(nil) {
			if leaf.computed == nil {
				f.leaves = append(f.leaves, leaf.storage())
			}
		}
	}
	return f.checkKey(there)
}
