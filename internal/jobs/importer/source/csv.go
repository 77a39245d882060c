package source

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
)

// csvParser turns some of the records below a header into rows.
type csvParser struct {
	*rowMaker
	header  header
	object  []byte
	last    lastRecord
	numbers rowNumbers
}

// lastRecord is where some text's records end, and whether the last looks like a row of totals.
type lastRecord struct {
	line   uint64
	totals bool
}

const importApart = "import joined files one by one, in the same command"

var errRepeatedHeader = errors.New("this line repeats the header; " + importApart)

var totalsLabels = []string{"total", "totals", "grand total"}

// rowCount matches the line with which psql and sqlcmd end their output.
var rowCount = regexp.MustCompile(`^\(\d+ rows?( affected)?\)$`)

// readCSV reads the text that follows a header.
func readCSV(in Input, text io.Reader, h header, m mapping) error {
	c := chunker{in: in, text: text, line: h.nextLine, cut: h.lastRecordEnd}
	c.fieldBytes = h.cellBytes
	var mu sync.Mutex
	var last lastRecord
	var numbers []rowNumbers
	var seen marks
	err := c.parseAll(func(chunk []byte, line uint64) error {
		p := &csvParser{rowMaker: newRowMaker(in, m), header: h}
		err := p.parse(chunk, line)
		mu.Lock()
		if p.last.line > last.line {
			last = p.last
		}
		if p.numbers.line != 0 {
			numbers = append(numbers, p.numbers)
		}
		seen.add(p.marks)
		mu.Unlock()
		return err
	})
	if err == nil && last.totals {
		return in.errorAt(last.line, errors.New("this last line looks like a row of totals; remove it or, if it is data, move it up"))
	}
	if err != nil {
		return err
	}
	return cmp.Or(checkRowNumbers(in, numbers), seen.check(in, m))
}

// cellBytes is a chunker's fieldBytes. A record's cells are kept in one piece, so far fewer are allowed than would fit.
func (h *header) cellBytes(text []byte) int {
	// No header has more columns than bytes, and the records after the first are a batch at most.
	const mostCells, perCell = headBytes + batchBytes, 48
	cells := bytes.Count(text, []byte(string(h.delimiter)))
	if cells > mostCells && h.countUnquoted(text, string(h.delimiter)) > mostCells {
		return math.MaxInt
	}
	// Those in quotes count too, since the library may not agree on where a malformed record's quotes end.
	return perCell * cells
}

func (f *csvParser) parse(chunk []byte, firstLine uint64) error {
	for r, err := range f.header.records(chunk) {
		line := firstLine + r.linesBefore
		if rest, joined := bytes.CutPrefix(r.text, []byte(byteOrderMark)); joined {
			if cells, _ := f.header.firstRecord(rest); f.header.isRepeatedBy(cells) {
				return f.in.errorAt(line, errRepeatedHeader)
			}
			return f.in.errorAt(line, errors.New("this line starts with a byte-order mark, as a new file does; "+importApart))
		}
		if err == nil && f.header.swallowsRows(r, len(f.header.names)) {
			err = fmt.Errorf("a quote here is closed only on line %d, and each line up to there looks like a whole row; "+
				"pass --quoting off if the quotes are plain text, or --quoting on if the lines are one field", line+uint64(bytes.Count(r.text, newline)))
		}
		if bytes.IndexByte(r.text, 0) >= 0 {
			err = errNUL
		}
		if err != nil {
			return f.in.errorAt(line, err)
		}
		if filled(r.cells) > 0 {
			if err := f.addCells(r.cells, line); err != nil {
				return err
			}
		}
	}
	return f.Flush()
}

func (f *csvParser) addCells(cells []string, line uint64) error {
	if err := f.checkCells(cells, line); err != nil {
		return f.in.errorAt(line, err)
	}
	for i, column := range f.header.columns {
		if column >= 0 {
			f.fields[i] = field{text: cells[column], present: true}
		}
	}
	if f.templated() {
		// Escapes could make it several times as large before it is measured.
		if size := textBytes(cells[:len(f.header.names)]); size > 2*api.MaxValueBytes {
			return f.in.errorAt(line, fmt.Errorf("the cells have %d bytes, and the limit of the value that they make is %d", size, api.MaxValueBytes))
		}
		label := strings.TrimSuffix(cells[0], ":")
		f.last = lastRecord{line, strings.HasPrefix(label, "(") && rowCount.MatchString(label) ||
			slices.ContainsFunc(totalsLabels, func(totals string) bool { return sameName(label, totals) })}
		f.object = appendObject(f.object[:0], f.header.names, cells)
	}
	if f.hasPosition() && isOnlyPosition(f.header.filledNames(cells)) {
		return nil
	}
	return f.addRecord(line, f.object)
}

// filledNames returns the names of the columns in which a record has anything.
func (h *header) filledNames(cells []string) (names []string) {
	for i, name := range h.names {
		if cells[i] != "" {
			names = append(names, name)
		}
	}
	return names
}

// isRule reports whether each cell is a run of dashes, as sqlcmd prints below its header.
func isRule(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return cell == "" || strings.Trim(cell, "- ") != "" }) && textBytes(cells) > len(cells)
}

func textBytes(cells []string) (size int) {
	for _, cell := range cells {
		size += len(cell)
	}
	return size
}

func (f *csvParser) checkCells(cells []string, line uint64) error {
	names := f.header.names
	switch width := f.header.width; {
	case f.header.isRepeatedBy(cells):
		return errRepeatedHeader
	case f.header.isRivalledBy(cells, line, f.mapping):
		return f.header.errRival()
	case len(cells) < width:
		return fmt.Errorf("the header has %d columns, and this line has %d", width, len(cells))
	case len(cells) > width || filled(cells[len(names):]) > 0:
		return fmt.Errorf("the header has %d columns, and this line has %d; put a field that contains %q in quotes, and end no line with one more than the header",
			len(names), len(cells), f.header.delimiter)
	case line == f.header.firstRow && !f.header.named && isRule(cells[:len(names)]):
		return errors.New("this line looks like a rule below the header; remove it or, if it is data, pass --header-line")
	}
	for i, name := range names {
		if !utf8.ValidString(cells[i]) {
			return errNotUTF8
		}
		switch {
		case !f.templated():
			if !f.keepMarks && slices.Contains(f.header.columns[:deletedField], i) && isMarked(cells[i]) {
				return errSpreadsheetOutput
			}
		case name != "" || cells[i] == "":
		case i > 0 || strings.Trim(cells[i], "0123456789") != "":
			return fmt.Errorf("column %d has data but no name in the header; name it or remove it", i+1)
		case !f.numbers.add(cells[i], line):
			return errNotRowNumbers
		}
	}
	return nil
}

// appendObject appends a record as a JSON object of strings, in the order of its columns.
func appendObject(to []byte, names, cells []string) []byte {
	separator := byte('{')
	for i, name := range names {
		if name != "" {
			to = appendString(append(appendString(append(to, separator), name), ':'), cells[i])
			separator = ','
		}
	}
	return append(to, '}')
}

func appendString(to []byte, s string) []byte {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c == '"' || c == '\\' {
			return appendEscaped(to, s)
		}
	}
	return append(append(append(to, '"'), s...), '"')
}

func appendEscaped(to []byte, s string) []byte {
	buffer := bytes.NewBuffer(to)
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(s) // A string always encodes.
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}
