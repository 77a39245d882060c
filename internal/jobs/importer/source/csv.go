package source

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// csvParser turns some of the records below a header into rows.
type csvParser struct {
	*rowMaker
	header header
	object []byte
	last   lastRecord
}

// lastRecord is where some text's records end, and whether the last is headed like a row of totals.
type lastRecord struct {
	line   uint64
	totals bool
}

var totalsLabels = []string{"total", "totals", "grand total"}

// readCSV reads the text that follows a header.
func readCSV(in Input, text io.Reader, h header, m mapping) error {
	c := chunker{in: in, text: text, line: h.nextLine, cut: lastRecordEnd}
	var mu sync.Mutex
	var last lastRecord
	err := c.parseAll(func(chunk []byte, line uint64) error {
		p := &csvParser{rowMaker: newRowMaker(in, m), header: h}
		err := p.parse(chunk, line)
		if mu.Lock(); p.last.line > last.line {
			last = p.last
		}
		mu.Unlock()
		return err
	})
	if err == nil && last.totals {
		return in.errorAt(last.line, errors.New("this last line looks like a row of totals; remove it or, if it is data, move it up"))
	}
	return err
}

// lastRecordEnd finds the last line end that has an even number of quotes before it. That is a
// record's end unless an earlier record is malformed, and then that record's error is reported.
func lastRecordEnd(text []byte) int {
	quote := []byte(`"`)
	for quotes := bytes.Count(text, quote); ; {
		end := bytes.LastIndexByte(text, '\n') + 1
		if quotes -= bytes.Count(text[end:], quote); quotes%2 == 0 {
			return end
		}
		text = text[:end-1]
	}
}

func (f *csvParser) parse(chunk []byte, firstLine uint64) error {
	records := newCSVReader(chunk, f.header.delimiter, f.header.spaced)
	for {
		cells, err := records.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return f.in.errorAt(firstLine+uint64(malformed.StartLine-1),
				fmt.Errorf("%w; a field with a quote in it must start and end with one, and double those inside", malformed.Err))
		}
		if errors.Is(err, io.EOF) {
			return f.Flush()
		}
		if err == nil && filled(cells) > 0 {
			line, _ := records.FieldPos(0)
			err = f.addCells(cells, firstLine+uint64(line-1))
		}
		if err != nil {
			return err
		}
	}
}

func (f *csvParser) addCells(cells []string, line uint64) error {
	if err := f.checkCells(cells); err != nil {
		return f.in.errorAt(line, err)
	}
	for i, column := range f.header.columns {
		if column >= 0 {
			f.fields[i] = field{cells[column], true}
		}
	}
	if f.templated() {
		label := strings.TrimSuffix(cells[0], ":")
		f.last = lastRecord{line, slices.ContainsFunc(totalsLabels, func(totals string) bool { return sameName(label, totals) })}
		f.object = appendObject(f.object[:0], f.header.names, cells)
	}
	return f.addRecord(line, f.object)
}

func (f *csvParser) checkCells(cells []string) error {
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
