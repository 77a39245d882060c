package keys

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// QuotedBytes is the length beyond which [Quote] leaves out the middle of a key.
const QuotedBytes = 100

// Quote gives a bare key as a Go string literal, for people to read. Letters of every script stay as they are.
// What would pass for something else is escaped: see [Unmask].
func Quote(key []byte) string {
	if len(key) <= QuotedBytes {
		return Unmask(strconv.Quote(string(key)))
	}
	// Neighbouring bounds have a start in common. The checksum tells those apart that also end alike.
	return fmt.Sprintf("%s…%s #%08x", Quote(key[:QuotedBytes/2]), Quote(key[len(key)-QuotedBytes/2:]), crc32.ChecksumIEEE(key))
}

// Unmask escapes the characters of a text that do not show or that reorder it, and those that
// look the same as another spelling, such as a letter followed by its accent.
func Unmask(text string) string {
	var out strings.Builder
	for text != "" {
		end := norm.NFC.NextBoundaryInString(text, true)
		respelled := !norm.NFC.IsNormalString(text[:end])
		for _, r := range text[:end] {
			if hidden(r) || respelled && r > unicode.MaxASCII {
				out.WriteString(strings.Trim(strconv.QuoteRuneToASCII(r), "'"))
			} else {
				out.WriteRune(r)
			}
		}
		text = text[end:]
	}
	return out.String()
}

// brailleBlank is printable, and looks like a space.
const brailleBlank = '\u2800'

func hidden(r rune) bool {
	return !strconv.IsPrint(r) || r == brailleBlank || unicode.In(r, unicode.Other_Default_Ignorable_Code_Point, unicode.Variation_Selector)
}
