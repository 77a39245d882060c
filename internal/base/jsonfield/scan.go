package jsonfield

import (
	"math/bits"
	"strings"
)

// These functions check JSON as they pass over it, so that a value is read only once. Each takes the place where something starts,
// and returns where it ends, or bad. They take and refuse what the standard library does, but at any depth.

const (
	bad = -1
	// maxDepth bounds the recursion. What lies deeper is passed in a loop.
	maxDepth = 100
)

// at returns zero beyond the text, and for bad.
func at(text string, i int) byte {
	if uint(i) < uint(len(text)) {
		return text[i]
	}
	return 0
}

func pastSpace(text string, i int) int {
	for c := at(text, i); c <= ' ' && (c == ' ' || c == '\n' || c == '\t' || c == '\r'); c = at(text, i) {
		i++
	}
	return i
}

// pastObject shows each of its members to the searches.
func pastObject(text string, i, depth int, searches []Search) int {
	if at(text, i) != '{' {
		return bad
	}
	if i = pastSpace(text, i+1); at(text, i) == '}' {
		return i + 1
	}
	for {
		nameEnd := pastString(text, i)
		colon := pastSpace(text, nameEnd)
		if at(text, colon) != ':' {
			return bad
		}
		start := pastSpace(text, colon+1)
		end := pastValue(text, start, depth)
		if end != bad && len(searches) > 0 {
			show(searches, unquote(text[i:nameEnd]), text[start:end])
		}
		if i = pastSpace(text, end); at(text, i) == '}' {
			return i + 1
		} else if at(text, i) != ',' {
			return bad
		}
		i = pastSpace(text, i+1)
	}
}

func pastArray(text string, i, depth int) int {
	if i = pastSpace(text, i+1); at(text, i) == ']' {
		return i + 1
	}
	for {
		if i = pastSpace(text, pastValue(text, i, depth)); at(text, i) == ']' {
			return i + 1
		} else if at(text, i) != ',' {
			return bad
		}
		i = pastSpace(text, i+1)
	}
}

// pastValue takes the depth of what holds the value.
func pastValue(text string, i, depth int) int {
	c := at(text, i)
	if depth >= maxDepth && (c == '{' || c == '[') {
		return pastDeep(text, i)
	}
	switch c {
	case '"':
		return pastString(text, i)
	case '{':
		return pastObject(text, i, depth+1, nil)
	case '[':
		return pastArray(text, i, depth+1)
	case 't':
		return pastWord(text, i, "true")
	case 'f':
		return pastWord(text, i, "false")
	case 'n':
		return pastWord(text, i, "null")
	}
	return pastNumber(text, i)
}

// pastDeep passes an object or an array with a byte of memory for each level.
func pastDeep(text string, i int) int {
	var closers []byte
	for i != bad {
		// A value starts at i.
		opened := true
		switch at(text, i) {
		case '{':
			closers = append(closers, '}')
			i++
		case '[':
			closers = append(closers, ']')
			i++
		default:
			i, opened = pastValue(text, i, 0), false
		}
		for i = pastSpace(text, i); at(text, i) == closers[len(closers)-1]; i = pastSpace(text, i+1) {
			closers, opened = closers[:len(closers)-1], false
			if len(closers) == 0 {
				return i + 1
			}
		}
		if !opened {
			i = pastMark(text, i, ',')
		}
		if closers[len(closers)-1] == '}' {
			i = pastMark(text, pastSpace(text, pastString(text, i)), ':')
		}
	}
	return bad
}

// pastMark also passes the space after it.
func pastMark(text string, i int, mark byte) int {
	if at(text, i) != mark {
		return bad
	}
	return pastSpace(text, i+1)
}

func pastWord(text string, i int, word string) int {
	if !strings.HasPrefix(text[i:], word) {
		return bad
	}
	return i + len(word)
}

func pastString(text string, i int) int {
	if at(text, i) != '"' {
		return bad
	}
	for i++; ; i++ {
		i = pastPlain(text, i)
		switch c := at(text, i); {
		case c == '"':
			return i + 1
		case c < ' ':
			return bad
		case c != '\\':
		case strings.IndexByte(`"\/bfnrt`, at(text, i+1)) >= 0:
			i++
		case at(text, i+1) == 'u' && i+6 <= len(text) && strings.Trim(text[i+2:i+6], "0123456789abcdefABCDEF") == "":
			i += 5
		default:
			return bad
		}
	}
}

// pastPlain goes eight bytes at a time, up to a quote, a backslash or a control character, or until fewer than eight are left.
func pastPlain(text string, i int) int {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	for ; i+8 <= len(text); i += 8 {
		s := text[i : i+8]
		word := uint64(s[0]) | uint64(s[1])<<8 | uint64(s[2])<<16 | uint64(s[3])<<24 | uint64(s[4])<<32 | uint64(s[5])<<40 | uint64(s[6])<<48 | uint64(s[7])<<56
		// Only a byte that is one of those borrows, and so sets a top bit that it did not have.
		if found := (((word ^ '"'*ones) - ones) | ((word ^ '\\'*ones) - ones) | (word - ' '*ones)) &^ word & tops; found != 0 {
			return i + bits.TrailingZeros64(found)/8
		}
	}
	return i
}

func pastNumber(text string, i int) int {
	if at(text, i) == '-' {
		i++
	}
	if at(text, i) == '0' {
		i++
	} else {
		i = pastDigits(text, i)
	}
	if at(text, i) == '.' {
		i = pastDigits(text, i+1)
	}
	if c := at(text, i); c == 'e' || c == 'E' {
		i++
		if at(text, i) == '+' || at(text, i) == '-' {
			i++
		}
		i = pastDigits(text, i)
	}
	return i
}

// pastDigits needs at least one.
func pastDigits(text string, start int) int {
	i := start
	for at(text, i)-'0' <= 9 {
		i++
	}
	if i == start {
		return bad
	}
	return i
}
