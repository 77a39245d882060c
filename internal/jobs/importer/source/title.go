package source

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// checkTitles refuses a line above the header that may be a row, as sorting a file leaves them.
func (h *header) checkTitles(in Input, head []byte, m mapping) error {
	if nul := bytes.IndexByte(head[:h.offset], 0); nul >= 0 {
		return in.errorAt(1+uint64(bytes.Count(head[:nul], newline)), errNUL)
	}
	if h.named {
		return nil
	}
	var number uint64
	above := head[:h.offset]
	for line := range bytes.Lines(above) {
		cells := h.cellsAt(above)
		number, above = number+1, above[len(line):]
		if filled(cells) >= filled(h.names) || h.makesRow(cells, m) && !h.isPaddedTitle(cells, above, head[h.end:]) {
			return in.errorAt(number, fmt.Errorf("this looks like data, but the header is on line %d; remove the line, or move it below the header", h.line))
		}
	}
	return nil
}

// cellsAt returns the cells that text starts with. Stray quotes count as text.
func (h *header) cellsAt(text []byte) []string {
	cells, _ := h.firstRecord(text)
	plain, _ := dialect{delimiter: h.delimiter, quoting: quotingOff}.firstRecord(text)
	if len(plain) == 0 || len(cells) >= len(h.names) && filled(plain) > 0 {
		return cells
	}
	return plain
}

// makesRow reports whether the cells would give a key if they stood below the header.
func (h *header) makesRow(cells []string, m mapping) bool {
	// Excel names the delimiter in a line such as "sep=;".
	if len(cells) < len(h.names) || filled(cells) == 1 && cells[0] == "sep=" {
		return false
	}
	hasText := func(column int) bool { return column >= 0 && cells[column] != "" }
	if m.templated() {
		return !slices.ContainsFunc(h.columns[:m.keyFields()], func(column int) bool { return !hasText(column) })
	}
	return slices.ContainsFunc(h.columns[:2], hasText)
}

// isPaddedTitle tells a title, which a spreadsheet pads to the header's width, from a row that has only its key.
// An empty line follows it, or it is a phrase and no row starts with one.
func (h *header) isPaddedTitle(cells []string, following, rows []byte) bool {
	if filled(cells) > 1 || filled(cells[:1]) == 0 || strings.Contains(strings.Join(cells, ""), "\n") {
		return false
	}
	for line := range bytes.Lines(following) {
		if filled(h.cellsAt(line)) == 0 {
			return true
		}
	}
	isPhrase := func(cells []string) bool { return len(cells) > 0 && len(strings.Fields(cells[0])) > 1 }
	for r, err := range h.records(rows) {
		if err == nil && isPhrase(r.cells) {
			return false
		}
	}
	return isPhrase(cells)
}
