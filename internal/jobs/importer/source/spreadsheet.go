package source

import (
	"encoding/base64"
	"errors"
	"regexp"
	"strings"
	"unicode/utf8"
)

// binaryPrefix starts a cell whose bytes cannot be shown as they are.
const binaryPrefix = "base64:"

var (
	// alteredBySpreadsheets matches what they would run as a formula, numbers whose digits they would drop, and what passes for blank.
	alteredBySpreadsheets = regexp.MustCompile(`^(?:[\t\r\n]|[\s\v\x{85}\pZ]+$|[\s\pZ]*[-=+@－＝＋＠]|(?:0\d+(?:\.\d*)?|(?:\.?\d){16,}|[\d.]+[eE][-+]?\d+)$)`)
	// innerFormula matches where a spreadsheet that splits at semicolons or tabs would start a formula within a cell.
	innerFormula = regexp.MustCompile(`[;\t\r\n][\s\pZ"]*(?:[=＝]|[-+@－＋＠][^;\t\r\n]*[(|!])`)

	errSpreadsheetOutput = errors.New("this looks like the output of --csv, whose apostrophes and base64: would be stored; " +
		"export with --json instead, or pass --keep-marks if the cells are meant as they are")
)

// SpreadsheetCell returns bytes as the cell that --csv prints, which a spreadsheet neither runs nor rounds. So that a
// reader can undo that, text that starts with an apostrophe, or like a binary cell, gets an apostrophe too.
func SpreadsheetCell(text string) string {
	switch {
	case !utf8.ValidString(text) || strings.Contains(text, "\r\n") || strings.Contains(text, "\x00") || innerFormula.MatchString(strings.TrimLeft(text, "\t\r\n")):
		return binaryPrefix + base64.StdEncoding.EncodeToString([]byte(text))
	case strings.HasPrefix(text, "'") || strings.HasPrefix(text, binaryPrefix) || alteredBySpreadsheets.MatchString(text):
		return "'" + text
	}
	return text
}

// isMarked reports whether SpreadsheetCell makes this cell of other text.
func isMarked(cell string) bool {
	if text, ok := strings.CutPrefix(cell, "'"); ok {
		return SpreadsheetCell(text) == cell
	}
	encoded, ok := strings.CutPrefix(cell, binaryPrefix)
	if !ok {
		return false
	}
	text, err := base64.StdEncoding.DecodeString(encoded)
	return err == nil && SpreadsheetCell(string(text)) == cell
}
