package source

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
)

// A wrong yes deletes a row, and a wrong no brings one back. So a mark that is not plain fails the import.

// condition is met by the records that have a value in a column.
type condition struct{ column, value string }

func (m *mapping) setDeleteIf(text string) error {
	column, value, found := strings.Cut(text, "=")
	column = strings.TrimSpace(column)
	if !found || column == "" || strings.HasPrefix(value, "=") {
		return api.Errorf(api.Code_INVALID, "the condition %q for deleting is not COLUMN=VALUE, such as op=CANCEL", text)
	}
	if strings.TrimSpace(value) == "" {
		return api.Errorf(api.Code_INVALID, `the condition %q for deleting has no value; is a variable unset? For blank cells, write '%s=""'`, text, column)
	}
	if value == `""` {
		value = ""
	}
	m.names, m.deleteIf = append(m.names, column), &condition{column, value}
	return nil
}

// deletes reports whether the record in r.fields deletes its key.
func (r *rowMaker) deletes(line uint64) (bool, error) {
	if c := r.deleteIf; c != nil {
		f := r.fields[len(r.fields)-1]
		has := f.present || f.null
		r.marks.add(marks{hadColumn: has, lackedColumn: !has})
		switch {
		case has && f.text == c.value, f.null && c.value == "null":
			return true, nil
		case has && sameName(f.text, strings.TrimSpace(c.value)), f.null && sameName(c.value, "null"):
			return false, fmt.Errorf("the field %q differs from the %q of --delete-if only in case or spaces", c.column, c.value)
		case sameName(c.column, "deleted"):
			return false, r.noteOtherMark(f.text, line)
		}
	}
	if r.templated() {
		return false, nil
	}
	yes, plain := readMark(r.fields[deletedField].text)
	if !plain {
		return false, errors.New(`the field "deleted" is neither true nor false; say what deletes a key with --delete-if deleted=VALUE`)
	}
	return yes, nil
}

func readMark(mark string) (yes, plain bool) {
	switch strings.ToLower(strings.TrimSpace(mark)) {
	case "", "false", "f", "no", "n", "0":
		return false, true
	case "true", "t", "yes", "y", "1":
		return true, true
	}
	return false, false
}

// noteOtherMark is for a field "deleted" that does not meet a condition on it.
func (r *rowMaker) noteOtherMark(mark string, line uint64) error {
	yes, plain := readMark(mark)
	switch {
	case yes:
		return fmt.Errorf(`the field "deleted" is true, but --delete-if names %q; mark all deletions alike or, if this record stays, rename the column`, r.deleteIf.value)
	case plain:
		r.marks.keep(keptMark{"", line})
	default:
		r.marks.keep(keptMark{mark, line})
	}
	return nil
}

// marks is what some records have in the column of a condition.
type marks struct {
	hadColumn, lackedColumn bool
	// kept has the first two words by which records stay, if that column is "deleted". The plain ones count as one, which is empty.
	kept []keptMark
}

type keptMark struct {
	word string
	line uint64
}

func (m *marks) keep(k keptMark) {
	if len(m.kept) < 2 && !slices.ContainsFunc(m.kept, func(had keptMark) bool { return sameName(k.word, had.word) }) {
		m.kept = append(m.kept, keptMark{strings.Clone(strings.TrimSpace(k.word)), k.line})
	}
}

func (m *marks) add(more marks) {
	m.hadColumn, m.lackedColumn = m.hadColumn || more.hadColumn, m.lackedColumn || more.lackedColumn
	for _, k := range more.kept {
		m.keep(k)
	}
}

// check judges a whole file. A word that is not plain can be taken for "no" only if the file has no other.
func (m *marks) check(in Input, of mapping) error {
	switch {
	case m.lackedColumn && !m.hadColumn: // Only the records that delete need the field. If none has it, it may well be misspelt.
		return api.Errorf(api.Code_INVALID, "no record of %s has the field %q, which --delete-if needs", in.Name, of.deleteIf.column)
	case len(m.kept) > 1:
		return in.errorAt(m.kept[1].line, fmt.Errorf(`the field "deleted" has another word here than on line %d, and neither is the %q of --delete-if, `+
			"so one may mean a deletion; use one word for the records that stay", m.kept[0].line, of.deleteIf.value))
	}
	return nil
}

// hasPosition reports whether the record in r.fields says how far a feed has come.
func (r *rowMaker) hasPosition() bool {
	return !r.templated() && (r.fields[cursorField].text != "" || r.fields[doneField].text == "true")
}

// isOnlyPosition reports whether a record with these fields holds nothing else, so that passing it over loses nothing.
func isOnlyPosition(names []string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return name != "cursor" && name != "resolved" && name != "done" })
}
