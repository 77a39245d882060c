package waybill

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Key is a key of several parts, with slashes between them. Keys that share their first parts lie together, and numbers sort by their value.
// All clients make the same keys, and so does an import's template: a text is {field:url}, and a number {field:020d}.
type Key []byte

// NewKey returns a key whose first part is a text.
func NewKey(text string) Key { return Key(url.PathEscape(text)) }

// Text returns the key with one more part. That is escaped, so it may hold slashes, and sorts by its escaped form.
func (k Key) Text(text string) Key { return fmt.Appendf(slices.Clip(k), "/%s", url.PathEscape(text)) }

// Number returns the key with one more part, of 20 digits.
func (k Key) Number(n uint64) Key { return fmt.Appendf(slices.Clip(k), "/%020d", n) }

// Under returns the keys that have these parts and more.
func (k Key) Under() Span { return Prefix(string(k) + "/") }

// Parts returns a key's parts as texts. A number keeps its leading zeros.
func (k Key) Parts() (parts []string, err error) {
	parts = strings.Split(string(k), "/")
	for i := range parts {
		if parts[i], err = url.PathUnescape(parts[i]); err != nil {
			return nil, api.Errorf(api.Code_INVALID, "the key %.80q is not made of parts: %v", []byte(k), err)
		}
	}
	return parts, nil
}

// Span is the keys from From up to, but not including, To. An empty end is unbounded, so the zero
// Span holds every key.
type Span struct {
	From, To []byte
}

// Prefix returns the keys that start with prefix.
func Prefix[K ~string | ~[]byte](prefix K) Span {
	return bareSpan(span.Prefix(keys.User([]byte(prefix))))
}

// Between returns the keys from from up to, but not including, to.
func Between[K ~string | ~[]byte](from, to K) Span { return Span{[]byte(from), []byte(to)} }

// Contains reports whether key lies in s.
func (s Span) Contains(key []byte) bool {
	return bytes.Compare(s.From, key) <= 0 && (len(s.To) == 0 || bytes.Compare(key, s.To) < 0)
}

// tagged returns s as the cluster knows it.
func (s Span) tagged() span.Span { return keys.UserSpan(s.From, s.To) }

// bareSpan returns a span of users' keys as they know it.
func bareSpan(s span.Span) Span { return Span{keys.Bare(s.Start), keys.Bare(s.End)} }
