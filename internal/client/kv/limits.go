package kv

import (
	"bytes"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// isUser reports whether key is a user's. The limits on one key or value bind only those: the
// cluster's own keys may have a user's key inside them.
func isUser(key []byte) bool { return bytes.HasPrefix(key, keys.Users.Start) }

func checkKey(key []byte) error {
	if n := len(key) - 1; isUser(key) && (n < 1 || n > api.MaxKeyBytes) {
		return api.Errorf(api.Code_INVALID, "a key of %d bytes is outside the limit of 1 to %d bytes (4 KiB)", n, api.MaxKeyBytes)
	}
	return nil
}

func checkRow(key, value []byte) error {
	if err := checkKey(key); err != nil {
		return err
	}
	if isUser(key) && len(value) > api.MaxValueBytes {
		return api.Errorf(api.Code_INVALID, "a value of %d bytes, for key %.64q, is over the limit of %d bytes (1 MiB)",
			len(value), keys.Bare(key), api.MaxValueBytes)
	}
	return nil
}

func checkSpan(s span.Span) error {
	// A bound may be one byte longer than a key, so as to lie just after it.
	if n := max(len(s.Start), len(s.End)) - 1; isUser(s.Start) && n > api.MaxKeyBytes+1 {
		return api.Errorf(api.Code_INVALID, "a span's bound of %d bytes is over the key limit of %d bytes (4 KiB)", n, api.MaxKeyBytes)
	}
	if bytes.Compare(s.Start, s.End) > 0 {
		return api.Errorf(api.Code_INVALID, "the span's start %.64q lies after its end %.64q", keys.Bare(s.Start), keys.Bare(s.End))
	}
	return nil
}

// rowBytes is what a key and a value count towards the limit on a transaction.
func rowBytes(key, value []byte) int { return len(key) - 1 + len(value) }

func checkTxnBytes(n int) error {
	if n > api.MaxTxnBytes {
		return api.Errorf(api.Code_INVALID, "a transaction of %d bytes is over the limit of %d bytes (16 MiB); split it, or use an import",
			n, api.MaxTxnBytes)
	}
	return nil
}
