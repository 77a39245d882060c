package source

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"unicode/utf8"
)

// members are those of one object. Each has a key of its own, so that a repeated name does not replace the first.
type members map[memberName]json.RawMessage

type memberName struct{ text *string }

func (n *memberName) UnmarshalText(text []byte) error {
	n.text = new(string(text))
	return nil
}

func readJSONLines(in Input, text io.Reader, m mapping) error {
	c := chunker{in: in, text: text, line: 1, cut: func(text []byte) int { return bytes.LastIndexByte(text, '\n') + 1 }}
	c.fieldBytes = func(text []byte) int {
		const perMember = 160
		return perMember * min(bytes.Count(text, []byte(",")), bytes.Count(text, []byte(":")), bytes.Count(text, quote)/2)
	}
	var mu sync.Mutex
	var seen marks
	err := c.parseAll(func(chunk []byte, line uint64) error {
		r := newRowMaker(in, m)
		err := parseJSONLines(r, chunk, line)
		mu.Lock()
		defer mu.Unlock()
		seen.add(r.marks)
		return err
	})
	return cmp.Or(err, seen.check(in, m))
}

func parseJSONLines(r *rowMaker, chunk []byte, number uint64) error {
	object := members{}
	for line := range bytes.Lines(chunk) {
		// Joined files have a mark at the start of each.
		if line = bytes.TrimSpace(bytes.TrimPrefix(line, []byte(byteOrderMark))); len(line) > 0 {
			if err := r.addObject(object, line, number); err != nil {
				return err
			}
		}
		number++
	}
	return r.Flush()
}

// addObject parses a line into object, which is only reused, and adds its row.
func (r *rowMaker) addObject(object members, line []byte, number uint64) error {
	clear(object)
	if err := parseObject(line, object); err != nil {
		return r.in.errorAt(number, err)
	}
	if err := r.pickFields(object); err != nil {
		return r.in.errorAt(number, err)
	}
	if r.hasPosition() && isOnlyPosition(object.names()) {
		return nil
	}
	return r.addRecord(number, line)
}

func (m members) names() (names []string) {
	for name := range m {
		names = append(names, *name.text)
	}
	return names
}

func parseObject(line []byte, into members) error {
	if !utf8.Valid(line) {
		return explainForeign(line)
	}
	if line[0] == '[' {
		return errors.New("this is a JSON array, and JSON Lines has one object on each line; convert it with jq -c '.[]'")
	}
	if err := json.Unmarshal(line, &into); err != nil || line[0] != '{' {
		return cmp.Or(explainForeign(line), fmt.Errorf("this is not one whole JSON object, which each line must be%s", syntaxDetail(err)))
	}
	return nil
}

func syntaxDetail(err error) string {
	if syntax, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Sprintf(": it goes wrong at byte %d", syntax.Offset)
	}
	return ""
}

func (r *rowMaker) pickFields(object members) error {
	for i, name := range r.names {
		raw, err := member(object, name)
		if err != nil {
			return err
		}
		r.fields[i] = field{null: string(raw) == "null"}
		if raw == nil || r.fields[i].null {
			continue
		}
		if anyJSON := !r.templated() && (name == "value" || i == cursorField || i == doneField); !anyJSON && (raw[0] == '{' || raw[0] == '[') {
			return fmt.Errorf("the field %q must be a string or a number", name)
		}
		text, err := textOf(raw)
		if err != nil {
			return fmt.Errorf("the field %q %w", name, err)
		}
		r.fields[i] = field{text: text, present: true}
	}
	return nil
}

// member returns the member of that exact name or, failing that, the only one like it.
func member(object members, name string) (json.RawMessage, error) {
	var exact, alike json.RawMessage
	likes := 0
	for written, raw := range object {
		switch {
		case *written.text == name && exact != nil:
			return nil, fmt.Errorf("the field %q is given twice; keep one", name)
		case *written.text == name:
			exact = raw
		case sameName(*written.text, name):
			alike, likes = raw, likes+1
		}
	}
	if exact != nil {
		return exact, nil
	}
	if likes > 1 {
		return nil, fmt.Errorf("two fields could be meant by %q", name)
	}
	return alike, nil
}

// textOf returns a string's content, and any other value as it is written.
func textOf(raw json.RawMessage) (string, error) {
	if raw[0] != '"' {
		return string(raw), nil
	}
	if bytes.IndexByte(raw, '\\') < 0 {
		return string(raw[1 : len(raw)-1]), nil
	}
	var text string
	if err := json.Unmarshal(raw, &text); err != nil {
		return "", fmt.Errorf("is malformed: %w", err)
	}
	// The decoder puts U+FFFD in place of half a surrogate pair, which would change the data.
	if got := strings.Count(text, "\uFFFD"); got > 0 {
		written := strings.ToLower(string(raw))
		if got > strings.Count(written, "\uFFFD")+strings.Count(written, `\ufffd`) {
			return "", errors.New("has half of a UTF-16 surrogate pair; give binary data as key_base64 or value_base64")
		}
	}
	return text, nil
}
