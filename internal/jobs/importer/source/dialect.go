package source

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode"
)

// The values of api.ImportFormat.Quoting, beside the empty default.
const (
	quotingOn  = "on"
	quotingOff = "off"
)

var newline, quote = []byte("\n"), []byte(`"`)

// dialect is how a file's text divides into records and cells.
type dialect struct {
	delimiter rune
	quoting   string
	// spaced says that a space follows each delimiter, and so is part of it throughout the file.
	spaced bool
}

// record is a line, or several if a quoted cell has line ends. Its cells last until the next is read.
type record struct {
	cells []string
	// text is the record as written, without its line end, and end is the offset just after that.
	text        []byte
	end         int
	linesBefore uint64
}

// innerQuotesAreText holds for tab-separated files, most of whose writers never quote.
func (d dialect) innerQuotesAreText() bool { return d.delimiter == '\t' && d.quoting == "" }

func (d dialect) trimsSpace() bool { return d.spaced && !unicode.IsSpace(d.delimiter) }

// records yields the records of a text. An error comes with the record that has it, and ends them.
func (d dialect) records(text []byte) iter.Seq2[record, error] {
	if d.quoting == quotingOff {
		return d.unquotedRecords(text)
	}
	return func(yield func(record, error) bool) {
		reader := csv.NewReader(bytes.NewReader(text))
		reader.Comma, reader.FieldsPerRecord, reader.ReuseRecord = d.delimiter, -1, true
		reader.TrimLeadingSpace, reader.LazyQuotes = d.trimsSpace(), d.innerQuotesAreText()
		for start := 0; ; {
			cells, err := reader.Read()
			if errors.Is(err, io.EOF) {
				return
			}
			end := int(reader.InputOffset())
			r := record{cells: cells, text: trimLineEnd(trimBlankLines(text[start:end])), end: end}
			if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
				r.linesBefore, err = uint64(malformed.StartLine-1), quoteError(malformed.Err)
			} else {
				line, _ := reader.FieldPos(0)
				r.linesBefore, err = uint64(line-1), d.check(r.text)
			}
			if start = end; !yield(r, err) || err != nil {
				return
			}
		}
	}
}

func (d dialect) unquotedRecords(text []byte) iter.Seq2[record, error] {
	return func(yield func(record, error) bool) {
		var r record
		for line := range bytes.Lines(text) {
			r.text, r.end, r.cells = trimLineEnd(line), r.end+len(line), r.cells[:0]
			for cell := range strings.SplitSeq(string(r.text), string(d.delimiter)) {
				if d.trimsSpace() {
					cell = strings.TrimLeftFunc(cell, unicode.IsSpace)
				}
				r.cells = append(r.cells, cell)
			}
			if err := d.check(r.text); !yield(r, err) || err != nil {
				return
			}
			r.linesBefore++
		}
	}
}

// trimBlankLines removes the lines that the library skips before a record. A bare carriage return is part of its first cell.
func trimBlankLines(text []byte) []byte {
	for {
		rest, blank := bytes.CutPrefix(bytes.TrimPrefix(text, []byte("\r")), newline)
		if !blank {
			return text
		}
		text = rest
	}
}

func trimLineEnd(line []byte) []byte {
	return bytes.TrimSuffix(bytes.TrimSuffix(line, newline), []byte("\r"))
}

func quoteError(cause error) error {
	return fmt.Errorf("%w; a field with a quote in it must start and end with one, and double those inside; "+
		"if this file's quotes are plain text, pass --quoting off", cause)
}

// check refuses what the library lets pass: a carriage return outside quotes, which may be a line end,
// and, where inner quotes are text, a quoted cell that does not end with its quote.
func (d dialect) check(text []byte) error {
	if !d.innerQuotesAreText() && bytes.IndexByte(text, '\r') < 0 {
		return nil
	}
	from := 0
	for start, end := range d.quoted(text) {
		if bytes.IndexByte(text[from:start], '\r') >= 0 {
			return errMixedLineEnds
		}
		if d.innerQuotesAreText() && (end > len(text) || end < len(text) && text[end] != '\t') {
			return quoteError(csv.ErrQuote)
		}
		from = min(end, len(text))
	}
	if bytes.IndexByte(text[from:], '\r') >= 0 {
		return errMixedLineEnds
	}
	return nil
}

// quoted yields the offsets of each opening quote, and after its closing one. If there is none, that lies
// beyond the text.
func (d dialect) quoted(text []byte) iter.Seq2[int, int] {
	next := func(from int) int {
		if i := bytes.IndexByte(text[min(from, len(text)):], '"'); i >= 0 {
			return from + i
		}
		return len(text)
	}
	return func(yield func(start, end int) bool) {
		for start := next(0); start < len(text) && d.quoting != quotingOff; {
			if d.innerQuotesAreText() && start > 0 && text[start-1] != '\t' && text[start-1] != '\n' {
				start = next(start + 1)
				continue
			}
			closing := next(start + 1)
			for closing+1 < len(text) && text[closing+1] == '"' {
				closing = next(closing + 2)
			}
			if !yield(start, closing+1) {
				return
			}
			start = next(closing + 1)
		}
	}
}

// lastRecordEnd finds the last line end outside quotes. That is a record's end unless an earlier record is
// malformed, and then that record's error is reported.
func (d dialect) lastRecordEnd(text []byte) (found int) {
	if !d.innerQuotesAreText() && d.quoting != quotingOff {
		return lastAfterEvenQuotes(text)
	}
	from := 0
	look := func(to int) {
		if i := bytes.LastIndexByte(text[from:to], '\n'); i >= 0 {
			found = from + i + 1
		}
	}
	for start, end := range d.quoted(text) {
		look(start)
		from = min(end, len(text))
	}
	look(len(text))
	return found
}

// lastAfterEvenQuotes is lastRecordEnd where all quotes come in pairs, which is quicker.
func lastAfterEvenQuotes(text []byte) int {
	for quotes := bytes.Count(text, quote); ; {
		end := bytes.LastIndexByte(text, '\n') + 1
		if quotes -= bytes.Count(text[end:], quote); quotes%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}

// firstRecord returns the cells that text starts with and their size, or nothing if it is malformed.
func (d dialect) firstRecord(text []byte) (cells []string, size int) {
	d.spaced = true
	for r, err := range d.records(text) {
		if err == nil || errors.Is(err, errMixedLineEnds) {
			return r.cells, r.end
		}
	}
	return nil, 0
}

// countUnquoted counts a separator outside the quotes of a well-formed record.
func (d dialect) countUnquoted(text []byte, separator string) int {
	count := bytes.Count(text, []byte(separator))
	for start, end := range d.quoted(text) {
		count -= bytes.Count(text[start:min(end, len(text))], []byte(separator))
	}
	return count
}

// swallowsRows reports whether a record of several lines could as well be several rows, of which the first
// and the last have a stray quote.
func (d dialect) swallowsRows(r record, columns int) bool {
	lines := 1 + bytes.Count(r.text, newline)
	if lines == 1 || d.quoting != "" {
		return false
	}
	// As rows, a short address such as "High St⏎Leith, Fife" would have a space at the start of each swallowed cell.
	inQuotes := func(separator string) int {
		return bytes.Count(r.text, []byte(separator)) - d.countUnquoted(r.text, separator)
	}
	if d.delimiter == ',' && !d.spaced && columns > 1 && (lines < 3 || columns < 3) && inQuotes(", ") > 0 && inQuotes(",") == inQuotes(", ") {
		return false
	}
	for line := range bytes.Lines(r.text) {
		cells := strings.Split(string(trimLineEnd(line)), string(d.delimiter))
		if filled(cells) > 0 && (len(cells) < columns || filled(cells[columns:]) > 0) {
			return false
		}
		// Only a writer that quotes doubles a quote within a cell.
		if slices.ContainsFunc(cells, func(cell string) bool { return cell != `""` && strings.Contains(cell, `""`) }) {
			return false
		}
	}
	return true
}
