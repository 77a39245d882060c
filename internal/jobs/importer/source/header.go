package source

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxLinesBeforeHeader bounds the title and blank lines above a header.
const maxLinesBeforeHeader = 50

// header is a CSV file's row of column names.
type header struct {
	// It takes up the bytes from offset to end, and the lines from line up to nextLine.
	offset, end    int
	line, nextLine uint64
	dialect
	// names has no spaces around a name, and no unnamed columns at its end.
	names []string
	// columns has the column of each of the mapping's names, or -1.
	columns []int
	// width is how many cells each record must have.
	width int
	// firstRow is the line of the first record that is not blank, if that is near the top.
	firstRow uint64
	// named says that the caller has named its line, so that no other can be it.
	named bool
}

// findHeader returns the first line that, with one of the delimiters, names the columns that the
// mapping needs. So neither the delimiter nor the header is ever guessed from the data.
func (f *Format) findHeader(in Input, head []byte) (header, error) {
	var found, widest header
	at, m := header{line: 1, named: f.headerLine != 0, dialect: dialect{quoting: f.quoting}}, f.mapping
	for line := range bytes.Lines(head) {
		// A line with one name may be a title that happens to be a column's name.
		if at.line > maxLinesBeforeHeader || filled(found.names) > 1 {
			break
		}
		mostCells := 0
		for _, at.delimiter = range f.delimiters {
			if len(bytes.TrimSpace(line)) == 0 || at.named && at.line != f.headerLine {
				break
			}
			cells, size := at.firstRecord(head[at.offset:])
			at.setNames(cells, m)
			at.end, at.width = at.offset+size, len(cells)
			switch {
			case m.check(at.fields()) != nil:
				if len(at.names) > len(widest.names) {
					widest = at
				}
			case found.line == 0 || found.line == at.line:
				if len(cells) > mostCells {
					found, mostCells = at, len(cells)
				}
			case filled(at.names) > 1:
				return at, in.errorAt(at.line, found.errRival())
			}
		}
		at.offset, at.line = at.offset+len(line), at.line+1
	}
	if found.line != 0 {
		found.nextLine = 1 + uint64(bytes.Count(head[:found.end], newline))
		found.spaced = len(found.names) > 1 && found.countUnquoted(head[found.offset:found.end], string(found.delimiter)+" ") >= len(found.names)-1
		found.narrow(head[found.end:])
		return found, cmp.Or(found.check(in, head, m), found.checkTitles(in, head, m))
	}
	first, _, _ := bytes.Cut(head, []byte("\n"))
	if cause := explainForeign(first); cause != nil {
		return at, in.errorAt(1, cause)
	}
	widest.setNames(widest.names, m)
	return at, in.errorAt(cmp.Or(widest.line, f.headerLine, 1), fmt.Errorf("taken as the header, it has %d columns, and %w", len(widest.names), m.check(widest.fields())))
}

// narrow lets the records do without unnamed columns at the header's end, if the first does. All must be alike,
// since one with a cell more or less than the others has its cells under the wrong names.
func (h *header) narrow(rows []byte) {
	for r, err := range h.records(rows) {
		if err != nil || h.end+r.end == headBytes {
			return
		}
		if filled(r.cells) > 0 {
			h.width, h.firstRow = min(h.width, max(len(r.cells), len(h.names))), h.nextLine+r.linesBefore
			return
		}
	}
}

func (h *header) errRival() error {
	return fmt.Errorf("this line could be the header, and so could line %d; remove the one that is not, or pass --header-line", h.line)
}

// isRivalledBy reports whether a record names the needed columns as a header would: near the top, where the
// header may have been a title, or under the key's own name, where another file may have been joined on.
func (h *header) isRivalledBy(cells []string, line uint64, m mapping) bool {
	isName := func(column int) bool {
		return column >= 0 && column < len(cells) && slices.ContainsFunc(m.names[:m.keyFields()], func(name string) bool { return sameName(cells[column], name) })
	}
	if h.named || line > maxLinesBeforeHeader && !slices.ContainsFunc(h.columns[:m.keyFields()], isName) {
		return false
	}
	var rival header
	rival.setNames(cells, m)
	return m.check(rival.fields()) == nil
}

func (h *header) setNames(cells []string, m mapping) {
	h.names, h.columns = nil, nil
	for _, cell := range cells {
		h.names = append(h.names, strings.TrimSpace(strings.TrimLeft(cell, byteOrderMark)))
	}
	for len(h.names) > 0 && h.names[len(h.names)-1] == "" {
		h.names = h.names[:len(h.names)-1]
	}
	for _, wanted := range m.names {
		h.columns = append(h.columns, slices.IndexFunc(h.names, func(name string) bool { return sameName(name, wanted) }))
	}
}

// isRepeatedBy reports whether a record names the header's columns, in whatever order and style.
func (h *header) isRepeatedBy(cells []string) bool {
	for _, cell := range cells {
		if !slices.ContainsFunc(h.names, func(name string) bool { return sameName(cell, name) }) && strings.TrimSpace(cell) != "" {
			return false
		}
	}
	return !slices.ContainsFunc(h.names, func(name string) bool {
		return name != "" && !slices.ContainsFunc(cells, func(cell string) bool { return sameName(cell, name) })
	})
}

func (h *header) fields() []field {
	fields := make([]field, len(h.columns))
	for i, column := range h.columns {
		fields[i].present = column >= 0
	}
	return fields
}

// check refuses a header that is no text, has a stray line end or delimiter, or repeats a name.
func (h *header) check(in Input, head []byte, m mapping) error {
	if h.end == headBytes {
		return in.errorAt(h.line, fmt.Errorf("the header must end within the first %d KiB", headBytes>>10))
	}
	if cause := h.dialect.check(trimLineEnd(head[h.offset:h.end])); cause != nil {
		return in.errorAt(h.line, cause)
	}
	for i, name := range h.names {
		if cause := explainForeign([]byte(name)); cause != nil {
			return in.errorAt(h.line, cause)
		}
		for j, wanted := range m.names {
			if h.columns[j] < 0 && sameName(strings.Trim(name, ",;|"), wanted) {
				return in.errorAt(h.line, fmt.Errorf("the column %q has another delimiter in its name; save the file with one kind of delimiter", name))
			}
		}
		if name != "" && slices.ContainsFunc(h.names[:i], func(other string) bool { return sameName(other, name) }) {
			return in.errorAt(h.line, fmt.Errorf("two columns are named %q; rename one", name))
		}
	}
	return nil
}

// filled counts the cells that hold more than spaces.
func filled(cells []string) (count int) {
	for _, cell := range cells {
		if strings.TrimSpace(cell) != "" {
			count++
		}
	}
	return count
}
