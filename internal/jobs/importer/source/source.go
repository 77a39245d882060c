// Package source reads import files, CSV, JSON Lines or Parquet, into batches of rows.
//
// The client runs it over local files and nodes run it over blobs, so both read alike. It accepts
// files as spreadsheets and editors save them, and where it cannot be sure of a file's meaning it
// fails with INVALID, naming the file, the line and the cause. docs/tasks/import.md has the rules.
// A message may quote a key but nothing else of a record, since it is stored with the job and logged.
package source

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/tallowmere/waybill/api"
)

const (
	// headBytes is how much of a file is looked at to find its syntax and header.
	headBytes     = 64 << 10
	byteOrderMark = "\ufeff"
	// maxRecordBytes leaves room for the largest value with every byte escaped.
	maxRecordBytes = 8 * api.MaxValueBytes
)

// Input is one source of rows and where they go.
type Input struct {
	// Index is its place in api.ImportSpec.Inputs.
	Index uint32
	Name  string
	// Emit takes over each batch. It may be called from several goroutines, and not in line order.
	Emit func(*api.ImportRows) error
	// MayBeCut says that the input is a pipe, and that nobody will say whether its producer finished.
	MayBeCut bool
	// Seek, unless nil, lets read go through the file in any order, as Parquet needs, and from several goroutines.
	// It fails if the file changes meanwhile.
	Seek func(read func(file io.ReaderAt, size int64) error) error
	// TextFolders is what [TextFolders] gives for all inputs of the import.
	TextFolders []string

	// converted says that the file is not in UTF-8.
	converted bool
	// The reader waits for its room until ctx ends.
	room *Room
	ctx  context.Context
}

// Place names a line of an input, or a row of a Parquet file, in a message.
func Place(name string, line uint64) string {
	if namedParquet(name) {
		return fmt.Sprintf("%s row %d", name, line)
	}
	return fmt.Sprintf("%s line %d", name, line)
}

func (in Input) errorAt(line uint64, cause error) error {
	return api.Errorf(api.Code_INVALID, "%s: %v", Place(in.Name, line), cause)
}

// readError is for a failure to get at the input's bytes. One with a code of its own keeps it.
func (in Input) readError(err error) error {
	if errors.As(err, new(*api.Error)) {
		return fmt.Errorf("%s: %w", in.Name, err)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) {
		return api.Errorf(api.Code_INVALID, "%s is cut off: its compressed data ends early", in.Name)
	}
	return api.Errorf(api.Code_INVALID, "%s cannot be read: %v", in.Name, err)
}

// checkConverted looks, in text that starts on a line, for the U+FFFD that decoders silently put in place of
// malformed bytes.
func (in Input) checkConverted(text []byte, line uint64) error {
	if !in.converted {
		return nil
	}
	if before, _, found := bytes.Cut(text, []byte("\uFFFD")); found {
		return in.errorAt(line+uint64(bytes.Count(before, []byte("\n"))), errNotDecoded)
	}
	return nil
}

// Format reads files of one api.ImportFormat. It is safe for concurrent use.
type Format struct {
	syntax     string
	quoting    string
	delimiters []rune
	encoding   encoding.Encoding
	mapping    mapping
	// headerLine is zero unless the caller has named it.
	headerLine uint64
}

// NewFormat checks a format, which may be nil.
func NewFormat(spec *api.ImportFormat) (*Format, error) {
	f := &Format{syntax: spec.GetSyntax(), quoting: spec.GetQuoting(), delimiters: []rune{',', ';', '\t', '|'}, encoding: encoding.Nop}
	if !slices.Contains([]string{"", "csv", "jsonl", "parquet"}, f.syntax) {
		return nil, api.Errorf(api.Code_INVALID, "the format %q is none of csv, jsonl and parquet", f.syntax)
	}
	if f.quoting != "" && f.quoting != quotingOn && f.quoting != quotingOff {
		return nil, api.Errorf(api.Code_INVALID, "the quoting %q is neither on nor off", f.quoting)
	}
	if f.headerLine = uint64(spec.GetHeaderLine()); f.headerLine > maxLinesBeforeHeader {
		return nil, api.Errorf(api.Code_INVALID, "the header must be among the first %d lines", maxLinesBeforeHeader)
	}
	if d := spec.GetDelimiter(); d != "" {
		if utf8.RuneCountInString(d) != 1 || strings.ContainsAny(d, "\"\r\n\x00\uFFFD") {
			return nil, api.Errorf(api.Code_INVALID, "the delimiter %q is not one character other than a quote or a line end", d)
		}
		f.delimiters = []rune(d)
	}
	if name := spec.GetEncoding(); name != "" {
		named, err := htmlindex.Get(name)
		if err != nil {
			return nil, api.Errorf(api.Code_INVALID, "the encoding %q is unknown; use a name such as windows-1252 or utf-16le", name)
		}
		// The UTF-8 decoder would replace malformed bytes, which are to be refused.
		if named != unicode.UTF8 {
			f.encoding = named
		}
	}
	var err error
	f.mapping, err = newMapping(spec.GetKeyTemplate())
	f.mapping.keepMarks = spec.GetKeepMarks()
	if err == nil && spec.GetDeleteIf() != "" {
		err = f.mapping.setDeleteIf(spec.DeleteIf)
	}
	return f, err
}

// Read emits every row of a file, within room of its own.
func (f *Format) Read(in Input, file io.Reader) error {
	room := NewRoom(maxFieldBytes, 0, 0)
	room.own = true
	defer room.dropIdle()
	return f.ReadIn(context.Background(), room, in, file)
}

// ReadIn is Read within room that other files share. Their Emit must not wait for this file.
func (f *Format) ReadIn(ctx context.Context, room *Room, in Input, file io.Reader) error {
	in.ctx, in.room = ctx, room
	buffered := bufio.NewReaderSize(&arriving{file, in, time.Now()}, headBytes)
	start, err := peek(buffered, len(parquetStart)+1)
	if err != nil {
		return in.readError(err)
	}
	if f.IsParquet(in.Name, start) {
		return readParquet(in, f.mapping)
	}
	plain, err := decompress(in, buffered)
	if err != nil {
		return in.readError(err)
	}
	defer plain.Close()
	marked := bufio.NewReader(plain)
	mark, err := peek(marked, len(byteOrderMark))
	if err != nil {
		return in.readError(err)
	}
	in.converted = f.converts(string(mark))
	var decoded io.Reader = marked
	if in.converted {
		decoded = transform.NewReader(marked, unicode.BOMOverride(f.encoding.NewDecoder()))
	} else if string(mark) == byteOrderMark {
		_, _ = marked.Discard(len(mark)) // It is in the buffer.
	}
	end := &ending{Reader: decoded}
	text, head, err := withLineFeeds(end)
	if err != nil {
		return in.readError(err)
	}
	if cmp.Or(f.syntax, syntaxOf(in.Name, head)) == "jsonl" {
		return readJSONLines(in, text, f.mapping)
	}
	if len(bytes.TrimSpace(head)) == 0 && len(head) < headBytes {
		return api.Errorf(api.Code_INVALID, "%s is empty, without even a header; did its export fail? If it is JSON Lines with no rows, pass --format jsonl", in.Name)
	}
	h, err := f.findHeader(in, head)
	if err != nil {
		return err
	}
	if c := f.mapping.deleteIf; c != nil && h.columns[len(h.columns)-1] < 0 {
		return in.errorAt(h.line, fmt.Errorf("the header has no column %q, which --delete-if needs", c.column))
	}
	if err := in.checkConverted(head[h.offset:h.end], h.line); err != nil {
		return err
	}
	if _, err := text.Discard(h.end); err != nil {
		return in.readError(err)
	}
	if err := readCSV(in, text, h, f.mapping); err != nil {
		return err
	}
	return end.check(in)
}

// converts reports whether a file is in another encoding than UTF-8. Its byte-order mark decides, if it has one.
func (f *Format) converts(mark string) bool {
	return strings.HasPrefix(mark, "\xff\xfe") || strings.HasPrefix(mark, "\xfe\xff") || f.encoding != encoding.Nop && mark != byteOrderMark
}

var jsonStart = regexp.MustCompile(`^\s*(\[\s*)?\{`)

// fileName returns a name in lower case, without a URL's query.
func fileName(name string) string {
	name, _, _ = strings.Cut(strings.ToLower(name), "?")
	return name
}

func isCompressed(name string) bool {
	return slices.Contains([]string{".gz", ".bz2", ".zst"}, path.Ext(fileName(name)))
}

func syntaxOf(name string, head []byte) string {
	if name = fileName(name); isCompressed(name) {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	switch path.Ext(name) {
	case ".csv", ".tsv":
		return "csv"
	case ".jsonl", ".ndjson", ".json":
		return "jsonl"
	}
	if jsonStart.Match(head) {
		return "jsonl"
	}
	return "csv"
}

var (
	errNotUTF8       = errors.New("the text is not UTF-8; name its encoding, as in --encoding windows-1252, or give binary data as key_base64 or value_base64")
	errNotDecoded    = errors.New("the text is not valid in its encoding, or has U+FFFD; check --encoding, or convert the file to UTF-8")
	errMixedLineEnds = errors.New("some lines end with a bare carriage return and some do not; save the file with one kind of line end")
	errNUL           = errors.New("it has a NUL byte, as a crash or a broken download leaves them; fetch the file again, or give binary data as key_base64 or value_base64")
	errTooWide       = errors.New("the record has too many cells or fields to parse; remove those that are not needed")
	errTooLong       = fmt.Errorf("the record is longer than %d MiB; is a quote or a line end missing?", maxRecordBytes>>20)
)

// explainForeign says why a first line is not text in lines, or returns nil if it may be.
func explainForeign(line []byte) error {
	switch {
	case bytes.HasPrefix(line, []byte("PK\x03\x04")):
		return errors.New("this is a zip archive or a workbook; unpack it, or save it as CSV")
	case bytes.HasPrefix(line, []byte("\xfd7zXZ")):
		return errors.New("this is compressed with xz; unpack it, or use gzip, bzip2 or zstd")
	case bytes.HasPrefix(line, []byte("\xd0\xcf\x11\xe0")):
		return errors.New("this is a workbook; save it as CSV")
	case startsAsParquet(line):
		return errors.New("this is Parquet; give it uncompressed, and with no other --format")
	case bytes.IndexByte(line, 0) >= 0:
		return errors.New("it has NUL bytes, so it is binary or UTF-16 with no byte-order mark; for the latter, pass --encoding utf-16le or utf-16be")
	case bytes.IndexByte(bytes.TrimSpace(line), '\r') >= 0:
		return errMixedLineEnds
	case !utf8.Valid(line):
		return errNotUTF8
	}
	return nil
}
