package source

import (
	"cmp"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

const (
	// One column's pages may have so many of the room's largest pieces.
	pagePieces = 4
	// A column's pages with their stored form may take so many times the room for parsing, or leastLoadingBytes on any node.
	loadingShares, leastLoadingBytes = 2, 128 << 20
	// A buffer is large for its node if fewer than so many fit the room for parsing.
	largePieceShare = 4
	// recordBytes is the room for a row group's present record, and for its batch of rows.
	recordBytes = 4 * api.MaxValueBytes
	// aliveRows is how often a reader looks at whether it is still wanted.
	aliveRows = 1024
)

// earliest keeps the failure of the row group that comes first in the file.
type earliest struct {
	mu     sync.Mutex
	err    error
	before int64
}

func (e *earliest) add(before int64, err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if err != nil && (e.err == nil || before < e.before) {
		e.err, e.before = err, before
	}
}

func (e *earliest) get() error {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.err
}

// readGroups reads several row groups at once.
func (f *parquetFile) readGroups() error {
	var readers sync.WaitGroup
	var failure earliest
	slots := make(chan struct{}, min(cores.Available(), maxParsers))
	err := f.guard(func() error {
		var rows int64
		for group, err := range f.file.Groups(len(f.stored)) {
			if err != nil {
				return damage{err}
			}
			slots <- struct{}{}
			if failure.get() != nil {
				break
			}
			g := &groupReader{parquetFile: f, group: group, before: rows}
			rows += group.Rows
			readers.Go(func() {
				failure.add(g.before, f.guard(g.read))
				<-slots
			})
		}
		return nil
	})
	readers.Wait()
	return cmp.Or(failure.get(), err)
}

// groupReader emits a row group's rows.
type groupReader struct {
	*parquetFile
	group *pages.Group
	// before counts the file's rows before the group, and made those of the group that maker has.
	before, made int64
	maker        *rowMaker
}

func (g *groupReader) read() error {
	if g.group.Rows == 0 {
		return nil
	}
	g.maker = newRowMaker(g.in, g.mapping)
	err := g.readInRoom(false)
	if cause, damaged := errors.AsType[damage](err); damaged && errors.Is(cause.error, pages.ErrUnderstated) {
		// The first room is given back by now, so nobody waits for room while holding some.
		return g.readInRoom(true)
	}
	return err
}

// readInRoom waits for the memory that the group needs. measure is as for [pages.Group.Plan].
func (g *groupReader) readInRoom(measure bool) error {
	room := g.in.room
	plan, err := g.group.Plan(g.leaves, pages.Limits{
		Kept: room.parseBytes, Column: pagePieces * room.windowBytes, Values: 2 * maxRecordBytes,
		Loading: max(loadingShares*room.parseBytes, leastLoadingBytes),
	}, measure)
	if err != nil {
		return damage{err}
	}
	release, err := room.toParse(g.in.ctx, plan.Bytes+recordBytes)
	if err != nil {
		return err
	}
	defer release()
	if !room.own && plan.Piece > room.parseBytes/largePieceShare {
		// A piece that fits no hole in the heap maps more memory, which `ulimit -d` counts for good. Without garbage, the holes join.
		runtime.GC()
	}
	r := &recordReader{}
	for i, reader := range plan.Readers() {
		r.readFrom(g.leaves[i].Number, reader.Next)
	}
	for _, c := range g.columns {
		if c.computed != nil {
			r.readFrom(c.firstLeaf, c.computedFrom(g.before))
		}
	}
	return g.readRows(r)
}

func (g *groupReader) readRows(r *recordReader) error {
	cells := make([]field, len(g.columns))
	for row := range g.group.Rows {
		if row%aliveRows == 0 && g.in.ctx.Err() != nil {
			return api.AsError(g.in.ctx.Err())
		}
		line := uint64(g.before + row + 1)
		switch err := g.readRecord(r, cells); {
		case errors.Is(r.damage, pages.ErrLongValues):
			return g.in.errorAt(line, errLongRecord)
		case r.damage != nil:
			return damage{r.damage}
		case err != nil:
			return g.in.errorAt(line, err)
		case row < g.made:
			continue
		}
		for i, place := range g.fieldOf {
			if place >= 0 {
				g.maker.fields[i] = cells[place]
			}
		}
		if err := g.maker.addRecord(line, r.json); err != nil {
			return err
		}
		g.made++
	}
	for _, leaf := range g.leaves {
		if err := r.leaves[leaf.Number].peek(); !errors.Is(err, io.EOF) {
			return damage{cmp.Or(err, errors.New("a column has more values than its row group has rows"))}
		}
	}
	return g.maker.Flush()
}

// readRecord fills in the cells that the mapping names. With a template it leaves the record's object in r.json.
func (f *parquetFile) readRecord(r *recordReader, cells []field) error {
	r.json = append(r.json[:0], '{')
	for i, c := range f.columns {
		if r.peek(c.firstLeaf).Repetition > 0 {
			r.damage = errors.New("the columns of a list differ in its length")
		}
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
