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
func (r *rowMaker) deletes() (bool, error) {
	if c := r.deleteIf; c != nil {
		f := r.fields[len(r.fields)-1]
		has := f.present || f.null
		r.marks.add(marks{hadColumn: has, lackedColumn: !has})
		switch {
		case has && f.text == c.value, f.null && c.value == "null":
			return true, nil
		case has && sameName(bare(f.text), bare(c.value)), f.null && sameName(c.value, "null"):
			return false, fmt.Errorf("the field %q differs from the %q of --delete-if only in case or spaces, or by quotes", c.column, c.value)
		case sameName(c.column, "deleted"):
			return false, c.checkOtherMark(f.text)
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

func bare(mark string) string { return strings.Trim(strings.TrimSpace(mark), `"'“”„‘’ `) }

func readMark(mark string) (yes, plain bool) {
	switch strings.ToLower(strings.TrimSpace(mark)) {
	case "", "false", "f", "no", "n", "0":
		return false, true
	case "true", "t", "yes", "y", "1":
		return true, true
	}
	return false, false
}

// foreignNoes has what spreadsheets write for false in other languages, and some of those languages' words for no.
var foreignNoes = strings.Fields(`falsch faux falso fals onwaar falskt falsk usann epätosi fałsz nepravda hamis yanliş yanlış ложь хибність ψευδεσ
	nein non não nee nej nei nie ne нет`)

// checkOtherMark is for a field "deleted" that does not meet a condition on it. An unknown word may be another "true".
func (c *condition) checkOtherMark(mark string) error {
	switch yes, plain := readMark(mark); {
	case yes:
		return fmt.Errorf(`the field "deleted" is true, but --delete-if names %q; mark all deletions alike or, if this record stays, rename the column`, c.value)
	case !plain && !slices.Contains(foreignNoes, strings.ToLower(strings.TrimSpace(mark))):
		return fmt.Errorf(`the field "deleted" is neither the %q of --delete-if nor a known word for "no"; if this record stays, write false or rename the column`, c.value)
	}
	return nil
}

// marks says whether some records have the column of a condition.
type marks struct{ hadColumn, lackedColumn bool }

func (m *marks) add(more marks) {
	m.hadColumn, m.lackedColumn = m.hadColumn || more.hadColumn, m.lackedColumn || more.lackedColumn
}

// check judges a whole file. Only the records that delete need the field, but if none has it, it may well be misspelt.
func (m *marks) check(in Input, of mapping) error {
	if m.lackedColumn && !m.hadColumn {
		return api.Errorf(api.Code_INVALID, "no record of %s has the field %q, which --delete-if needs", in.Name, of.deleteIf.column)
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
