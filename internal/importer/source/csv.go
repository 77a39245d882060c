package source

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"unicode/utf8"
)

// csvFile reads the records from a header on.
type csvFile struct {
	*rowMaker
	header  header
	records *csv.Reader
	// budget keeps an unclosed quote from drawing the rest of the file into memory.
	budget *io.LimitedReader
	object []byte
}

func readCSV(in Input, text *bufio.Reader, h header, m mapping) error {
	if _, err := text.Discard(h.offset); err != nil {
		return in.readError(err)
	}
	f := &csvFile{rowMaker: newRowMaker(in, m), header: h, budget: &io.LimitedReader{R: text}}
	f.records = newCSVReader(bufio.NewReaderSize(f.budget, headBytes), h.delimiter)
	if _, _, err := f.next(); err != nil {
		return err
	}
	f.records.TrimLeadingSpace = f.records.TrimLeadingSpace && h.spaced
	for {
		cells, line, err := f.next()
		if err != nil {
			return err
		}
		if cells == nil {
			return f.Flush()
		}
		if filled(cells) == 0 {
			continue
		}
		if err := f.addCells(cells, line); err != nil {
			return err
		}
	}
}

// next returns a record and the line that it starts on, or nil at the end.
func (f *csvFile) next() ([]string, uint64, error) {
	f.budget.N = maxRecordBytes
	cells, err := f.records.Read()
	start := 1
	malformed, isMalformed := errors.AsType[*csv.ParseError](err)
	if isMalformed {
		start = malformed.StartLine
	} else if len(cells) > 0 {
		start, _ = f.records.FieldPos(0)
	}
	line := f.header.line - 1 + uint64(start)
	switch {
	case f.budget.N == 0:
		return nil, 0, f.in.errorAt(line, errTooLong)
	case isMalformed:
		return nil, 0, f.in.errorAt(line, fmt.Errorf("%w; a field with a quote in it must start and end with one, and double those inside", malformed.Err))
	case errors.Is(err, io.EOF):
		return nil, 0, nil
	case err != nil:
		return nil, 0, f.in.readError(err)
	}
	return cells, line, nil
}

func (f *csvFile) addCells(cells []string, line uint64) error {
	if err := f.checkCells(cells); err != nil {
		return f.in.errorAt(line, err)
	}
	for i, column := range f.header.columns {
		if column >= 0 {
			f.fields[i] = field{cells[column], true}
		}
	}
	if f.templated() {
		f.object = appendObject(f.object[:0], f.header.names, cells)
	}
	return f.addRecord(line, f.object)
}

func (f *csvFile) checkCells(cells []string) error {
	names := f.header.names
	if len(cells) < len(names) {
		return fmt.Errorf("the header has %d columns, and this line, which starts %.40q, has %d", len(names), cells[0], len(cells))
	}
	if filled(cells[len(names):]) > 0 {
		return fmt.Errorf("the header has %d columns, and this line, which starts %.40q, has %d; put a field that contains %q in quotes",
			len(names), cells[0], len(cells), f.header.delimiter)
	}
	if slices.Equal(cells[:len(names)], names) {
		return errors.New("this line repeats the header; import joined files one by one, in the same command")
	}
	for i, name := range names {
		if !utf8.ValidString(cells[i]) {
			return errNotUTF8
		}
		if name == "" && cells[i] != "" && f.templated() {
			return fmt.Errorf("column %d has data but no name in the header; name it or remove it", i+1)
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
