package source

import (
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
	m.names, m.deleteIf = append(m.names, column), &condition{column, value}
	return nil
}

// deletes reports whether the record in r.fields deletes its key.
func (r *rowMaker) deletes() (bool, error) {
	if c := r.deleteIf; c != nil {
		f := r.fields[len(r.fields)-1]
		has := f.present || f.null
		r.hadColumn, r.lackedColumn = r.hadColumn || has, r.lackedColumn || !has
		switch {
		case has && f.text == c.value:
			return true, nil
		case has && sameName(f.text, strings.TrimSpace(c.value)):
			return false, fmt.Errorf("the field %q is %.40q, which differs from the %q of --delete-if only in case or spaces", c.column, f.text, c.value)
		case sameName(c.column, "deleted"):
			return false, nil
		}
	}
	if r.templated() {
		return false, nil
	}
	switch mark := r.fields[deletedField].text; strings.ToLower(strings.TrimSpace(mark)) {
	case "", "false", "f", "no", "n", "0":
		return false, nil
	case "true", "t", "yes", "y", "1":
		return true, nil
	default:
		return false, fmt.Errorf("the field \"deleted\" is %.40q, which is neither true nor false; say what deletes a key with --delete-if deleted=VALUE", mark)
	}
}

// isPosition reports whether the record is one of those with which a feed says how far it has come.
func (r *rowMaker) isPosition() bool {
	return !r.templated() && (r.fields[cursorField].text != "" || r.fields[doneField].text == "true") &&
		!slices.ContainsFunc(r.fields[:cursorField], func(f field) bool { return f.text != "" })
}
