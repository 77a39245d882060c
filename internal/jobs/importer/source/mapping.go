package source

import (
	"encoding/base64"
	"fmt"
	"strings"

	"github.com/tallowmere/waybill/api"
)

// field is what a record holds under one of a mapping's names.
type field struct {
	text    string
	present bool
	// null says why a JSON field is not present.
	null bool
}

// mapping says how a record's fields make a row.
type mapping struct {
	// names are the fields that it reads. Without a template they are key, key_base64, value,
	// value_base64, deleted, cursor and done. The column of deleteIf comes last.
	names []string
	// template is nil if keys come from the fields key and key_base64.
	template *template
	// deleteIf is nil unless a column's value marks the records that delete their keys.
	deleteIf *condition
	// keepMarks lets CSV cells pass that look marked for a spreadsheet.
	keepMarks bool
}

// The places among those names of the mark that feeds put on a deletion, of a feed's position, and of its end over HTTP.
const deletedField, cursorField, doneField = 4, 5, 6

func newMapping(keyTemplate string) (m mapping, err error) {
	if keyTemplate == "" {
		return mapping{names: []string{"key", "key_base64", "value", "value_base64", "deleted", "cursor", "done"}}, nil
	}
	if m.template, err = parseTemplate(keyTemplate); err != nil {
		return m, err
	}
	for _, s := range m.template.slots {
		m.names = append(m.names, s.name)
	}
	return m, nil
}

func (m mapping) templated() bool { return m.template != nil }

// keyFields is how many of the names, from the first on, a key is made of.
func (m mapping) keyFields() int {
	if m.templated() {
		return len(m.template.slots)
	}
	return 2
}

// sameName reports whether a name in a file stands for a wanted one.
func sameName(written, wanted string) bool {
	return strings.EqualFold(strings.TrimSpace(written), wanted)
}

// check fails if a field is absent that a row needs.
func (m mapping) check(fields []field) error {
	if err := m.checkKey(fields); err != nil || m.templated() {
		return err
	}
	return m.checkEither(fields, 2)
}

// checkKey is check for a deletion.
func (m mapping) checkKey(fields []field) error {
	if m.templated() {
		for i, name := range m.names[:m.keyFields()] {
			if fields[i].null {
				return fmt.Errorf("the field %q is null, and the key template needs it", name)
			}
			if !fields[i].present {
				return fmt.Errorf("there is no field %q, which the key template needs%s", name, formatHint(name))
			}
		}
		return nil
	}
	return m.checkEither(fields, 0)
}

// checkEither fails unless field i is there, or the one after it, which has the same in base64.
func (m mapping) checkEither(fields []field, i int) error {
	switch {
	case fields[i].present || fields[i+1].present:
		return nil
	case fields[i].null || fields[i+1].null:
		return fmt.Errorf("the %s is null; give it as a string, or leave the line out", m.names[i])
	default:
		return fmt.Errorf("there is no field %q or %q; give the fields key and value, or build keys with --key 'prefix/{field}'", m.names[i], m.names[i+1])
	}
}

// rowMaker turns records into rows. One goroutine uses it.
type rowMaker struct {
	mapping
	*Batcher
	// fields is filled in for each record, in the order of mapping.names.
	fields     []field
	key, value []byte
	marks      marks
}

func newRowMaker(in Input, m mapping) *rowMaker {
	return &rowMaker{mapping: m, Batcher: NewBatcher(in), fields: make([]field, len(m.names))}
}

// addRecord adds the row that r.fields make. With a template, object is its value.
func (r *rowMaker) addRecord(line uint64, object []byte) error {
	if err := r.makeKey(); err != nil {
		return r.in.errorAt(line, err)
	}
	deletes, err := r.deletes()
	switch {
	case err != nil:
		return r.in.errorAt(line, err)
	case deletes:
		return r.Delete(r.key, line)
	case r.templated():
		return r.Add(r.key, object, line)
	}
	if err := r.check(r.fields); err != nil {
		return r.in.errorAt(line, err)
	}
	if r.value, err = r.textOrBase64(r.value[:0], 2); err != nil {
		return r.in.errorAt(line, fmt.Errorf("key %q: %w", r.key[:min(len(r.key), api.MaxKeyBytes)], err))
	}
	return r.Add(r.key, r.value, line)
}

func (r *rowMaker) makeKey() (err error) {
	if err := r.checkKey(r.fields); err != nil {
		return err
	}
	if r.templated() {
		r.key, err = r.template.appendKey(r.key[:0], r.fields)
	} else {
		r.key, err = r.textOrBase64(r.key[:0], 0)
	}
	return err
}

// textOrBase64 appends field i, or the decoded field after it.
func (r *rowMaker) textOrBase64(to []byte, i int) ([]byte, error) {
	text, encoded := r.fields[i].text, r.fields[i+1].text
	if encoded == "" {
		return append(to, text...), nil
	}
	if text != "" {
		return nil, fmt.Errorf("both %s and %s are given", r.names[i], r.names[i+1])
	}
	to, err := base64.StdEncoding.AppendDecode(to, []byte(encoded))
	if err != nil {
		return nil, fmt.Errorf("%s is not standard base64: %w", r.names[i+1], err)
	}
	return to, nil
}
