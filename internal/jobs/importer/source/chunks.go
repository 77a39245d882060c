package source

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
	"github.com/tallowmere/waybill/internal/base/panics"
)

const (
	maxParsers = 6
	// A parser holds about so many copies of its longest record.
	textCopies = 8
	// maxFieldBytes bounds what it keeps for the fields of one. That admits the largest value, though it be all delimiters.
	maxFieldBytes = 96 << 20
)

// chunker cuts text into chunks of whole records, so that they can be parsed in parallel.
type chunker struct {
	in   Input
	text io.Reader
	// cut returns where the last whole record in some text ends, or zero.
	cut func([]byte) int
	// fieldBytes returns the most that a parser keeps for the fields of any record in some text.
	fieldBytes func([]byte) int
	// line is the number of the line that the next chunk starts on.
	line uint64

	rest  []byte
	ended bool
}

// parseAll calls parse for each chunk, and returns the error that is earliest in the text. parse must keep nothing of a chunk.
func (c *chunker) parseAll(parse func(chunk []byte, line uint64) error) error {
	var parsing []chan error
	var parseErr, readErr error
	for parseErr == nil && !c.ended {
		var chunk []byte
		if chunk, readErr = c.next(); readErr != nil {
			break
		}
		if readErr = c.in.checkConverted(chunk, c.line); readErr != nil {
			break
		}
		var release func()
		if release, readErr = c.makeRoom(chunk); readErr != nil {
			break
		}
		line, done := c.line, make(chan error, 1)
		c.line += uint64(bytes.Count(chunk, []byte("\n")))
		go func() {
			defer release()
			defer Recycle(chunk)
			done <- panics.Catch(func() error { return parse(chunk, line) })
		}()
		if parsing = append(parsing, done); len(parsing) > min(cores.Available(), maxParsers) {
			parseErr, parsing = <-parsing[0], parsing[1:]
		}
	}
	for _, done := range parsing {
		parseErr = cmp.Or(parseErr, <-done)
	}
	return cmp.Or(parseErr, readErr)
}

// makeRoom waits until a chunk may be parsed. Only its first record can be longer than a batch, and so too wide.
func (c *chunker) makeRoom(chunk []byte) (release func(), err error) {
	fields := c.fieldBytes(chunk)
	if fields > maxFieldBytes {
		return nil, c.in.errorAt(c.line, errTooWide)
	}
	return c.in.room.toParse(c.in.ctx, int64(textCopies*len(chunk)+fields))
}

func (c *chunker) next() ([]byte, error) {
	chunk := append(spare(), c.rest...)
	for len(chunk) < maxRecordBytes {
		var err error
		if chunk, err = c.readMore(chunk); errors.Is(err, io.EOF) {
			c.ended = true
			return chunk, nil
		}
		if err != nil {
			return nil, c.in.readError(err)
		}
		if end := c.cut(chunk); end > 0 {
			c.rest = append(c.rest[:0], chunk[end:]...)
			return chunk[:end], nil
		}
	}
	return nil, c.in.errorAt(c.line, errTooLong)
}

// readMore appends a batch's worth of text, or less if it is slow to come.
func (c *chunker) readMore(chunk []byte) ([]byte, error) {
	full := len(chunk) + batchBytes
	chunk = slices.Grow(chunk, batchBytes)
	for start := time.Now(); len(chunk) < full && time.Since(start) < batchAge; {
		n, err := c.text.Read(chunk[len(chunk):full])
		if chunk = chunk[:len(chunk)+n]; err != nil {
			return chunk, err
		}
	}
	return chunk, nil
}
