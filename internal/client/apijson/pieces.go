package apijson

import (
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"
)

// pieceBytes is about how much of a large request is decoded at a time.
const pieceBytes = 64 << 10

// inPieces reads one JSON object. If that is large, it gives it to each as several objects, with one field or
// a few items of one of the lists in each. So the text is never held whole, and each can refuse it early.
func inPieces(r io.Reader, lists []string, each func(io.Reader) error) error {
	head, err := io.ReadAll(io.LimitReader(r, pieceBytes))
	if err != nil {
		return notValid(err)
	}
	if len(head) < pieceBytes {
		return each(bytes.NewReader(head))
	}
	c := &cutter{source: io.MultiReader(bytes.NewReader(bytes.TrimPrefix(head, byteOrderMark)), r), each: each}
	c.tokens = json.NewDecoder(c)
	if open, _ := c.tokens.Token(); open != json.Delim('{') {
		return cmp.Or(c.failure, errNoObject)
	}
	for seen := map[string]bool{}; c.tokens.More(); {
		token, err := c.tokens.Token()
		if err != nil {
			return notValid(err)
		}
		name, _ := token.(string)
		if err := once(seen, name); err != nil {
			return err
		}
		if err := c.field(name, slices.Contains(lists, strings.ToLower(name))); err != nil {
			return err
		}
	}
	if _, err := c.tokens.Token(); err != nil {
		return notValid(err)
	}
	if _, err := c.tokens.Token(); err != io.EOF {
		return cmp.Or(c.failure, errMore)
	}
	return nil
}

// cutter cuts a large object into pieces.
type cutter struct {
	source io.Reader
	read   int64
	tokens *json.Decoder
	each   func(io.Reader) error
	// failure is that of the source, which says nothing of the text.
	failure error
}

// Read keeps the decoder from gathering more than one piece can hold.
func (c *cutter) Read(p []byte) (int, error) {
	switch {
	case c.read > MaxRequestBytes:
		return 0, invalid("the request is over the limit of %d bytes of JSON; a transaction holds at most 16 MiB", MaxRequestBytes)
	case c.read-c.tokens.InputOffset() > maxPieceBytes:
		return 0, errLongPiece
	}
	n, err := c.source.Read(p[:min(len(p), pieceBytes)])
	c.read += int64(n)
	if err != nil && err != io.EOF {
		c.failure = notValid(err)
	}
	return n, err
}

func (c *cutter) field(name string, list bool) error {
	quoted, _ := json.Marshal(name) // a string cannot fail
	var value json.RawMessage
	if !list {
		if err := c.tokens.Decode(&value); err != nil {
			return notValid(err)
		}
		return c.piece("{", string(quoted), ":", string(value), "}")
	}
	switch open, err := c.tokens.Token(); {
	case err != nil:
		return notValid(err)
	case open == nil:
		return c.piece("{", string(quoted), ":null}")
	case open != json.Delim('['):
		return invalid("the request's field %q must be a JSON array", name)
	}
	for c.tokens.More() {
		var items strings.Builder
		for separator := ""; c.tokens.More() && items.Len() < pieceBytes; separator = "," {
			if err := c.tokens.Decode(&value); err != nil {
				return notValid(err)
			}
			items.WriteString(separator)
			items.Write(value)
		}
		if err := c.piece("{", string(quoted), ":[", items.String(), "]}"); err != nil {
			return err
		}
	}
	if _, err := c.tokens.Token(); err != nil {
		return notValid(err)
	}
	return nil
}

func (c *cutter) piece(text ...string) error {
	return c.each(strings.NewReader(strings.Join(text, "")))
}
