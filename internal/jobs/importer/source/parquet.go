package source

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/cores"
)

const (
	parquetStart = "PAR1"
	// ownGroupBytes is what the row groups of a file with room of its own may take together.
	ownGroupBytes = 512 << 20
	// readAheadBytes is shared by the columns of a row group. Each reads at least minReadBytes at once.
	readAheadBytes, minReadBytes = 8 << 20, 64 << 10
	// aliveRows is how often a reader looks at whether it is still wanted.
	aliveRows = 1024
)

// startsAsParquet needs the mark and the first byte of a page's header, or of the footer in a file with no rows.
func startsAsParquet(start []byte) bool { return bytes.HasPrefix(start, []byte(parquetStart+"\x15")) }

func namedParquet(name string) bool { return path.Ext(fileName(name)) == ".parquet" }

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
	file   *parquet.File
	root   *column
	// columns are the needed ones among the top ones. fieldOf has, for each of the mapping's names, its place among those, or -1.
	columns []*column
	fieldOf []int
	// leaves are the needed columns that hold values.
	leaves    []int
	readBytes int
}

// damage is a failure of the library, or a file that contradicts itself.
type damage struct{ error }

// guard gives read's failures their causes. The library may panic on a damaged file.
func (f *parquetFile) guard(read func() error) (err error) {
	defer func() {
		if caught := recover(); caught != nil {
			err = damage{fmt.Errorf("%v", caught)}
		}
		if cause, damaged := errors.AsType[damage](err); damaged {
			err = api.Errorf(api.Code_INVALID, "%s is cut off, damaged, encrypted or no Parquet file: %.200v", f.in.Name, cause.Error())
			if unread := f.source.failure.Load(); unread != nil {
				err = f.in.readError(*unread)
			}
		}
	}()
	return read()
}

func (f *parquetFile) open(size int64) (err error) {
	options := []parquet.FileOption{parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true)}
	if f.file, err = parquet.OpenFile(f.source, size, options...); err != nil {
		return damage{err}
	}
	if f.root, err = readSchema(f.file.Metadata().Schema); err == nil {
		err = f.pickColumns(f.root.children)
	}
	if err != nil {
		return api.Errorf(api.Code_INVALID, "%s: %v", f.in.Name, err)
	}
	// The size of a read is fixed when a file is opened, and depends on how many columns are needed.
	f.readBytes = max(int(min(size, readAheadBytes))/max(len(f.leaves), 1), minReadBytes)
	if f.file, err = parquet.OpenFile(f.source, size, append(options, parquet.ReadBufferSize(f.readBytes))...); err != nil {
		return damage{err}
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
		for leaf := c.firstLeaf; leaf < c.endLeaf; leaf++ {
			f.leaves = append(f.leaves, leaf)
		}
	}
	return f.checkKey(there)
}

// readGroups reads several row groups at once, and returns the error that is earliest in the file.
func (f *parquetFile) readGroups() error {
	groups := f.file.RowGroups()
	failures := make([]error, len(groups)+1)
	var readers sync.WaitGroup
	var failed atomic.Bool
	slots := make(chan struct{}, min(cores.Available(), maxParsers))
	before := uint64(0)
	for i, group := range groups {
		slots <- struct{}{}
		if failed.Load() {
			break
		}
		first := before + 1
		before += uint64(group.NumRows())
		readers.Go(func() {
			failures[i] = f.guard(func() error { return f.readGroup(i, first) })
			failed.CompareAndSwap(false, failures[i] != nil)
			<-slots
		})
	}
	readers.Wait()
	if before != uint64(f.file.NumRows()) {
		failures[len(groups)] = f.guard(func() error { return damage{errors.New("its row groups do not add up to its rows")} })
	}
	return cmp.Or(failures...)
}

// readGroup emits a row group's rows, the first of which has a given number.
func (f *parquetFile) readGroup(number int, first uint64) error {
	group := f.file.RowGroups()[number]
	if group.NumRows() == 0 {
		return nil
	}
	release, err := f.makeRoom(number)
	if err != nil {
		return err
	}
	defer release()
	r := &recordReader{leaves: make([]leafReader, len(group.ColumnChunks()))}
	for _, leaf := range f.leaves {
		r.leaves[leaf].pages = f.pagesOf(number, leaf)
		defer r.leaves[leaf].close()
	}
	maker := newRowMaker(f.in, f.mapping)
	cells := make([]field, len(f.columns))
	for row := range uint64(group.NumRows()) {
		if row%aliveRows == 0 && f.in.ctx.Err() != nil {
			return api.AsError(f.in.ctx.Err())
		}
		if err := f.readRecord(r, cells); r.damage != nil {
			return damage{r.damage}
		} else if err != nil {
			return f.in.errorAt(first+row, err)
		}
		for i, place := range f.fieldOf {
			if place >= 0 {
				maker.fields[i] = cells[place]
			}
		}
		if err := maker.addRecord(first+row, r.json); err != nil {
			return err
		}
	}
	for _, leaf := range f.leaves {
		if _, err := r.leaves[leaf].peek(); !errors.Is(err, io.EOF) {
			return damage{cmp.Or(err, errors.New("a column has more values than its row group has rows"))}
		}
	}
	return maker.Flush()
}

// readRecord fills in the cells that the mapping names. With a template it leaves the record's object in r.json.
func (f *parquetFile) readRecord(r *recordReader, cells []field) error {
	r.json = append(r.json[:0], '{')
	for i, c := range f.columns {
		named := slices.Contains(f.fieldOf, i)
		if named && !c.nested() {
			if err := r.readCell(c, &cells[i]); err != nil {
				return err
			}
			if !f.templated() {
				r.next(c.firstLeaf)
				continue
			}
		}
		r.json = append(r.json, c.label...)
		start := len(r.json)
		if err := r.appendColumn(c); err != nil {
			return err
		}
		if named && c.nested() {
			text := string(r.json[start:])
			cells[i] = field{text: text, present: text != "null", null: text == "null"}
		}
		r.json = append(r.json, ',')
	}
	r.closeWith('}')
	return nil
}
