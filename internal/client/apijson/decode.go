package apijson

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
)

// These leave room for the largest transaction, and the largest row, with every byte escaped.
const (
	MaxRequestBytes = 8 * api.MaxTxnBytes
	maxPieceBytes   = 8 * api.MaxValueBytes
)

var (
	byteOrderMark = []byte("\uFEFF")

	errNoObject  = invalid("the request must be a JSON object")
	errMore      = invalid("the request has more after its one JSON object")
	errLongPiece = invalid("the request has over %d bytes of JSON for one key; the limit is 4 KiB for a key and 1 MiB for a value", maxPieceBytes)
)

func notValid(err error) error {
	if api.HasCode(err, api.Code_INVALID) {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
		return api.Errorf(api.Code_UNAVAILABLE, "the request did not come in time: %v", err)
	}
	return invalid("the request is not valid: %s", strings.TrimPrefix(err.Error(), "json: "))
}

func invalid(format string, args ...any) error { return api.Errorf(api.Code_INVALID, format, args...) }

// decode reads exactly one JSON object. It refuses what package json would change or drop without a
// word, since that could be a condition or part of a key: misspelt and repeated fields, and strings
// that are not text.
func decode(r io.Reader, into any) error {
	text, err := io.ReadAll(io.LimitReader(r, maxPieceBytes+1))
	size := len(text)
	text = bytes.TrimSpace(bytes.TrimPrefix(text, byteOrderMark))
	switch {
	case err != nil:
		return notValid(err)
	case size > maxPieceBytes:
		return errLongPiece
	case !utf8.Valid(text):
		return invalid("the request is not UTF-8; put other bytes in key_base64 or value_base64")
	case !bytes.HasPrefix(text, []byte("{")):
		return errNoObject
	case hasLoneSurrogate(text):
		return invalid("the request has half of a surrogate pair; put what is not text in key_base64 or value_base64")
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(into)
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return invalid("the request's field %q cannot be a JSON %s", wrong.Field[strings.LastIndexByte(wrong.Field, '.')+1:], wrong.Value)
	}
	if err != nil {
		return notValid(err)
	}
	if decoder.InputOffset() != int64(len(text)) {
		return errMore
	}
	tokens := json.NewDecoder(bytes.NewReader(text))
	tokens.UseNumber()
	return checkFields(tokens, "")
}

var (
	surrogate = regexp.MustCompile(`\\u[dD][89a-fA-F]`)
	// wholeEscape matches the escapes that could be mistaken for half of a surrogate pair.
	wholeEscape = regexp.MustCompile(`\\\\|\\u[dD][89abAB]..\\u[dD][c-fC-F]..`)
)

// neverNull lists the fields whose lack makes another call of a request, such as one on all keys or with no condition. A null
// there is likely a value that the caller has failed to look up.
var neverNull = []string{"id", "cursor", "since", "until", "as_of", "part", "prefix", "from", "to", "limit", "if", "reads", "read_timestamp"}

func hasLoneSurrogate(text []byte) bool {
	return surrogate.Match(text) && surrogate.Match(wholeEscape.ReplaceAll(text, nil))
}

// checkFields walks a field's value, which is known to be valid. It refuses a field given twice, and one that is null.
func checkFields(tokens *json.Decoder, field string) error {
	open, err := tokens.Token()
	if open == nil && err == nil && slices.Contains(neverNull, strings.TrimSuffix(strings.ToLower(field), "_base64")) {
		return invalid("the request's field %q is null; give it a value, or leave it out", field)
	}
	if _, nested := open.(json.Delim); !nested {
		return err
	}
	seen := map[string]bool{}
	for tokens.More() {
		if open == json.Delim('{') {
			token, err := tokens.Token()
			if err != nil {
				return err
			}
			field, _ = token.(string)
			if err := once(seen, field); err != nil {
				return err
			}
		}
		if err := checkFields(tokens, field); err != nil {
			return err
		}
	}
	_, err = tokens.Token()
	return err
}

func once(seen map[string]bool, field string) error {
	// No field has such a name, but package json takes U+017F for an "s", which ToLower does not.
	if strings.ContainsFunc(field, func(r rune) bool { return r >= utf8.RuneSelf }) {
		return invalid("the request is not valid: unknown field %.80q", field)
	}
	if field = strings.ToLower(field); seen[field] {
		return invalid("the request has the field %q twice in one object", field)
	}
	seen[field] = true
	return nil
}
