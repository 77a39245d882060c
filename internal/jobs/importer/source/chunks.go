package source

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
)

const maxParsers = 6

// chunker cuts text into chunks of whole records, so that they can be parsed in parallel.
type chunker struct {
	in   Input
	text io.Reader
	// cut returns where the last whole record in some text ends, or zero.
	cut func([]byte) int
	// line is the number of the line that the next chunk starts on.
	line uint64

	rest  []byte
	ended bool
}

// parseAll calls parse for each chunk, and returns the error that is earliest in the text.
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
		line, done := c.line, make(chan error, 1)
		c.line += uint64(bytes.Count(chunk, []byte("\n")))
		go func() { done <- parse(chunk, line) }()
		if parsing = append(parsing, done); len(parsing) > min(cores.Available(), maxParsers) {
			parseErr, parsing = <-parsing[0], parsing[1:]
		}
	}
	for _, done := range parsing {
		parseErr = cmp.Or(parseErr, <-done)
	}
	return cmp.Or(parseErr, readErr)
}

func (c *chunker) next() ([]byte, error) {
	chunk := slices.Clip(c.rest)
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
			c.rest = chunk[end:]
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
