package waybill

import (
	"bytes"

	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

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
