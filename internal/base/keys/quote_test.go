package keys

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestQuoteShowsNoKeyAsAnother(t *testing.T) {
	for key, want := range map[string]string{
		"cust/ACME  Ltd/": `"cust/ACME  Ltd/"`,
		"caf\u00e9/東京":    "\"caf\u00e9/東京\"",
		"cafe\u0301":      `"cafe\u0301"`,
		"\u1112\u1161":    `"\u1112\u1161"`,
		"\u212b":          `"\u212b"`,
		"a\u034fb":        `"a\u034fb"`,
		"a\u3164":         `"a\u3164"`,
		"a\u2800":         `"a\u2800"`,
		"a\ufe0f":         `"a\ufe0f"`,
		"a\u202eb":        `"a\u202eb"`,
		"a\u00a0b":        `"a\u00a0b"`,
		"\xff\\u0301":     `"\xff\\u0301"`,
	} {
		require.Equal(t, want, Quote([]byte(key)))
		back, err := strconv.Unquote(want)
		require.NoError(t, err)
		require.Equal(t, key, back)
	}
	long := strings.Repeat("x", QuotedBytes)
	require.NotEqual(t, Quote([]byte(long+"a"+long)), Quote([]byte(long+"b"+long)))
	require.Contains(t, Quote([]byte(long+"/17")), `/17"`)
}
