package source

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// keyOf returns the key of one record with the fields a and b, which CSV and JSON Lines must agree on.
func keyOf(t *testing.T, template, a, b string) (string, error) {
	format := &api.ImportFormat{KeyTemplate: template}
	rows, err := read(strings.NewReader(fmt.Sprintf("a,b,dc:title\n%s,%s,t\n", a, b)), format)
	objects, objectErr := read(strings.NewReader(fmt.Sprintf("\n{\"a\":%q,\"b\":%q,\"dc:title\":\"t\"}\n", a, b)), format)
	if err != nil {
		require.Error(t, objectErr)
		return "", err
	}
	require.NoError(t, objectErr)
	require.Equal(t, rows[0].key, objects[0].key)
	return rows[0].key, nil
}

func TestTemplateEscapesKeepsOrPadsItsFields(t *testing.T) {
	for _, c := range []struct{ template, a, b, key string }{
		{"c/{a}/{b}", "Le Havre", "2026-01-02", "c/Le Havre/2026-01-02"},
		{"c/{a:url}/{b}", "acme/uk", "1", "c/acme%2Fuk/1"},
		{"c/{a:url}/{b}", "acme%2Fuk", "1", "c/acme%252Fuk/1"},
		{"c/{ a:url }/{b:url}", "Le Havre", "zürich", "c/Le%20Havre/z%C3%BCrich"},
		{"c:{a:url}:{b:url}", "x:y", "z:", "c:x%3Ay:z%3A"},
		{"c/{a:raw}/{b:08d}", "acme/uk", "42", "c/acme/uk/00000042"},
		{"{a:02d}{b:03d}", "0", "000999", "00999"},
		{"{a:02d}/{b:02d}", " 7", "10.0", "07/10"},
		{"{a:raw}{b}", "x", "y", "xy"},
		{"{a}", "any/thing:at-all", "", "any/thing:at-all"},
		{"order/o-{a}", "1f-2e", "", "order/o-1f-2e"},
		{"{a}and{b}", "anna", "and", "annaandand"},
		{"{dc:title}/{dc:title:url}", "x", "y", "t/t"},
	} {
		key, err := keyOf(t, c.template, c.a, c.b)
		require.NoError(t, err, c)
		require.Equal(t, c.key, key)
	}
}

// Bug 2115.
func TestKeyWithTwoReadingsIsRefused(t *testing.T) {
	for _, c := range []struct{ template, a, b, message string }{
		{"by-customer/{a}/{b}", "acme/uk", "2", `line 2: the field "a" holds the key's separator "/"`},
		{"shipment/{a}", "1/2", "", "{a:url}"},
		{"shipment/s-{a}.json", "1/2", "", "{a:raw}"},
		{"user:{a}", "1:2", "", `separator ":"`},
		{"c/{a}-{b}", "x-y", "z", `separator "-"`},
		{"c/{a}::{b}", "x:", "z", `separator ":"`},
		{"c/{a}→{b}", "x→y", "z", `separator "→"`},
		{"{a}x{b}", "1x2", "3", `would put "x"`},
		{"{a}aba{b}", "ab", "3", `would put "aba"`},
		{"{a:url}%{b}", "x y", "z", `would put "%"`},
		{"c/{a}{b}", "1", "23", "nothing between"},
		{"c/{a:url}{b}", "1", "23", "nothing between"},
		{"c/{a:03d}", "1000", "", "up to 3 digits"},
		{"c/{a:03d}", "-1", "", "whole number"},
		{"c/{a:03d}", "1.000", "", "whole number"},
		{"c/{a:3d}", "1", "", "{seq:08d}"},
		{"c/{a:url}", strings.Repeat("/", api.MaxKeyBytes+1), "", "the limit is"},
	} {
		_, err := keyOf(t, c.template, c.a, c.b)
		require.ErrorContains(t, err, c.message, c.template)
	}
}
