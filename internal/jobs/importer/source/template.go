package source

import (
	"fmt"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
)

// template makes keys from fields, such that each key shows where each of its fields ends.
type template struct {
	prefix string
	slots  []slot
}

// slot is a field in a template, and the text up to the next one.
type slot struct {
	name, after string
	// format is "url", "raw", "0Nd" or empty. width is that N.
	format string
	width  int
	// separators has the characters that the field may not put into the key.
	separators string
	// joint is after, if another field follows it. It may be a word, whose letters are no separators.
	joint string
}

// withFormat matches a field that has a format. Any other colon is part of the name, as in dc:title.
var withFormat = regexp.MustCompile(`^(.*\S)\s*:(url|raw|0([1-9]\d?)d)$`)

func parseTemplate(text string) (*template, error) {
	t := &template{}
	literal := &t.prefix
	for rest := text; rest != ""; {
		switch {
		case strings.HasPrefix(rest, "{{"), strings.HasPrefix(rest, "}}"):
			*literal, rest = *literal+rest[:1], rest[2:]
		case rest[0] == '{' || rest[0] == '}':
			name, after, closed := strings.Cut(rest[1:], "}")
			if name = strings.TrimSpace(name); rest[0] == '}' || !closed || name == "" || strings.Contains(name, "{") {
				return nil, api.Errorf(api.Code_INVALID, "the key template %q has a stray brace; write {field} for a field, and {{ or }} for a brace", text)
			}
			t.slots, rest = append(t.slots, newSlot(name)), after
			literal = &t.slots[len(t.slots)-1].after
		default:
			end := strings.IndexAny(rest, "{}")
			if end < 0 {
				end = len(rest)
			}
			*literal, rest = *literal+rest[:end], rest[end:]
		}
	}
	if len(t.slots) == 0 {
		return nil, api.Errorf(api.Code_INVALID, "the key template %q names no field, so every row would have the same key; write it like shipment/{id}", text)
	}
	return t, t.findSeparators()
}

func newSlot(written string) slot {
	parts := withFormat.FindStringSubmatch(written)
	if parts == nil {
		return slot{name: written}
	}
	width, _ := strconv.Atoi(parts[3]) // Zero for the other formats.
	return slot{name: parts[1], format: parts[2], width: width}
}

// formatHint is for the message about a missing field, whose name may end in a misspelt format.
func formatHint(name string) string {
	if !strings.Contains(name, ":") {
		return ""
	}
	return "; the formats are written as in {a:url}, {b:raw} and {seq:08d}"
}

// findSeparators gives each field the punctuation after it, and the slash if the template has one, or else the punctuation before it.
func (t *template) findSeparators() error {
	slashed := strings.Contains(t.prefix, "/")
	for _, s := range t.slots {
		slashed = slashed || strings.Contains(s.after, "/")
	}
	before := t.prefix
	for i := range t.slots {
		s := &t.slots[i]
		if s.separators = "/"; !slashed {
			s.separators = punctuation(utf8.DecodeLastRuneInString(before))
		}
		if next := punctuation(utf8.DecodeRuneInString(s.after)); next != s.separators {
			s.separators += next
		}
		if before = s.after; i == len(t.slots)-1 {
			break
		}
		if s.joint = s.after; s.joint == "" && s.format != "raw" && s.width == 0 {
			return api.Errorf(api.Code_INVALID, "the key template has nothing between the fields %q and %q, so a key does not show where the first ends; "+
				"put a separator between them, pad the first as in {%[1]s:08d}, or write {%[1]s:raw}", s.name, t.slots[i+1].name)
		}
	}
	return nil
}

func punctuation(r rune, size int) string {
	if size == 0 || unicode.IsLetter(r) || unicode.IsDigit(r) {
		return ""
	}
	return string(r)
}

// appendKey appends the key that a record's fields make. They are in the order of the slots.
func (t *template) appendKey(key []byte, fields []field) ([]byte, error) {
	key = append(key, t.prefix...)
	for i := range t.slots {
		// A template may name a field any number of times.
		if len(key) > api.MaxValueBytes {
			return nil, fmt.Errorf("the key that starts %.40q is over the limit of %d bytes", key, api.MaxKeyBytes)
		}
		text, err := t.slots[i].render(fields[i].text)
		if err != nil {
			return nil, err
		}
		key = append(append(key, text...), t.slots[i].after...)
	}
	return key, nil
}

// render returns a field as it stands in the key.
func (s *slot) render(text string) (string, error) {
	switch {
	case text == "":
		return "", fmt.Errorf("the field %q is empty, and the key template needs it", s.name)
	case s.format == "raw", len(text) > api.MaxKeyBytes: // The key's limit refuses the latter, so nothing is spent on it.
		return text, nil
	case s.width > 0:
		return s.pad(text)
	case s.format == "url":
		text = s.escape(text)
	}
	separator := s.separatorIn(text)
	switch {
	case separator == "":
		return text, nil
	case s.format == "url" || !strings.Contains(s.separators, separator):
		return "", fmt.Errorf("the field %q would put %q into the key, where that also ends a field; separate the fields by a slash, or write {%[1]s:raw}", s.name, separator)
	}
	return "", fmt.Errorf("the field %q holds the key's separator %q, so its row would lie among another's; write {%[1]s:url} to escape it, or {%[1]s:raw} to keep it", s.name, separator)
}

// separatorIn returns what would make a field seem to end early, if anything.
func (s *slot) separatorIn(text string) string {
	if i := strings.IndexAny(text, s.separators); i >= 0 {
		_, size := utf8.DecodeRuneInString(text[i:])
		return text[i : i+size]
	}
	if s.joint != "" && strings.Contains(text, s.joint[:1]) && strings.Index(text+s.joint, s.joint) < len(text) {
		return s.joint
	}
	return ""
}

// escape is url.PathEscape, which programs can call to make the same keys. It also covers the separators that a path may have.
func (s *slot) escape(text string) string {
	text = url.PathEscape(text)
	for _, separator := range s.separators {
		if separator != '%' && strings.ContainsRune(text, separator) {
			text = strings.ReplaceAll(text, string(separator), fmt.Sprintf("%%%02X", separator))
		}
	}
	return text
}

// pad refuses what would not sort as a number among the others. pandas writes 7 as 7.0; more zeros may be thousands.
func (s *slot) pad(text string) (string, error) {
	text = strings.TrimSuffix(strings.TrimSpace(text), ".0")
	digits := strings.TrimLeft(text, "0")
	if text == "" || strings.Trim(digits, "0123456789") != "" || len(digits) > s.width {
		return "", fmt.Errorf("the field %q is not a whole number of up to %d digits with no sign, which {%[1]s:%[3]s} needs", s.name, s.width, s.format)
	}
	return strings.Repeat("0", s.width-len(digits)) + digits, nil
}
