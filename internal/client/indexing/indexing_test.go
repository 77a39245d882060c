package indexing

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/jsonfield"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

func indexOn(fields ...string) *wire.Index {
	return &wire.Index{Id: 9, Name: "x", Prefix: []byte("p/"), Fields: fields}
}

// value is a field as JSON, and what it stands for.
type value struct {
	json   string
	rank   int
	number *big.Rat
	text   string
}

func (v value) compare(w value) int {
	if v.number != nil && w.number != nil {
		return v.number.Cmp(w.number)
	}
	return cmp.Or(cmp.Compare(v.rank, w.rank), cmp.Compare(v.text, w.text))
}

var values = rapid.OneOf(
	rapid.SampledFrom([]value{{json: "false"}, {json: "true", rank: 1}}),
	rapid.Map(rapid.StringMatching(`-?(0|[19][01]{0,22})(\.[019]{1,4})?([eE][-+]?[0-2]{1,2})?`), func(text string) value {
		number, _ := new(big.Rat).SetString(text)
		return value{json: text, rank: 2, number: number}
	}),
	rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, '"', '\\', 'a', 0xff}), 0, 3), func(text []byte) value {
		return value{json: Quote(string(text)), rank: 3, text: string(text)}
	}),
)

func TestEntriesSortAsTheirFieldsAndThenTheirKeys(t *testing.T) {
	x := indexOn("a", "b")
	rapid.Check(t, func(t *rapid.T) {
		row := func() (a, b value, key, entry []byte) {
			a, b = values.Draw(t, "a"), values.Draw(t, "b")
			key = keys.User(append([]byte("p/"), rapid.SliceOfN(rapid.ByteRange(0, 2), 0, 2).Draw(t, "key")...))
			entry, err := Append(nil, x, key, []byte(`{"b":`+b.json+`, "a":`+a.json+`}`))
			require.NoError(t, err)
			require.Equal(t, key, RowOf(entry))
			require.Equal(t, x.Rows(), keys.RowsOf(span.Key(entry)))
			return a, b, key, entry
		}
		a1, b1, key1, entry1 := row()
		a2, b2, key2, entry2 := row()
		require.Equal(t, cmp.Or(a1.compare(a2), b1.compare(b2), bytes.Compare(key1, key2)), bytes.Compare(entry1, entry2))

		within := func(equals [][]byte, atLeast, below string) bool {
			s, err := Between(x, equals, []byte(atLeast), []byte(below))
			require.NoError(t, err)
			return s.Contains(entry1)
		}
		require.Equal(t, a1.compare(a2) == 0, within([][]byte{[]byte(a2.json)}, "", ""))
		require.Equal(t, b1.compare(b2) >= 0, within([][]byte{[]byte(a1.json)}, b2.json, ""))
		require.Equal(t, a1.compare(a2) < 0, within(nil, "", a2.json))
	})
}

func TestWhichValuesHaveAnEntry(t *testing.T) {
	x, key := indexOn("to.depot"), keys.User([]byte("p/1"))
	usual, err := Append(nil, x, key, []byte(`{"to":{"depot":"é"}}`))
	require.NoError(t, err)
	for _, same := range []string{" {\n\"to\" : {\"depot\":\"\\u00e9\"}}\n", `{"to.depot":"é"}`, `{"t\u006f":{"depot":"é"},"top":1,"n":1,"n":2}`, `{"to":3,"to.depot":"é"}`} {
		entry, err := Append(nil, x, key, []byte(same))
		assert.NoError(t, err)
		assert.Equal(t, usual, entry, same)
	}
	deep := `{"to":{"depot":1},"n":` + strings.Repeat("[", api.MaxValueBytes/2)
	for _, none := range []string{"", "12", `"to"`, `[{"to":{"depot":1}}]`, `{"to":{"depot":1}} x`, `{"to":{"depot":1}`, `{"to":{}}`, `{"to":{"depot":null}}`, `{"to":{"depot":[1]}}`, `{"to":[{"depot":1}]}`, `{"depot":1}`, deep} {
		entry, err := Append(nil, x, key, []byte(none))
		assert.NoError(t, err)
		assert.Nil(t, entry, "%.40s", none)
	}
	for _, refused := range []string{
		`{"to":{"depot":1,"depot":1}}`, `{"to":{"depot":1},"to":2}`, `{"to":{"depot":1},"to.depot":1}`, `{"to":{"depot":1e9999999999}}`,
		`{"to":{"depot":"` + strings.Repeat("x", MaxFieldBytes) + `"}}`, `{"to":{"depot":1` + strings.Repeat("1", MaxFieldBytes) + `}}`,
	} {
		_, err := Append(nil, x, key, []byte(refused))
		assert.True(t, api.HasCode(err, api.Code_INVALID), "%.40s: %v", refused, err)
	}
	outside, err := Append(nil, x, keys.User([]byte("q/1")), []byte(`{"to":{"depot":1}}`))
	require.NoError(t, err)
	require.Nil(t, outside)
}

func TestOnlyValidJSONIsAnObject(t *testing.T) {
	pieces := rapid.SampledFrom([]string{"{", "}", "[", "]", `"a":`, `"a"`, ",", "1", "0", "-", ".", "e", "+", "true", "nul", " ", "\n", `"\`, `u12`, `"`, "\x00", "\xff"})
	rapid.Check(t, func(t *rapid.T) {
		value := []byte(`{"a":` + strings.Join(rapid.SliceOfN(pieces, 0, 5).Draw(t, "pieces"), "") + "}")
		require.Equal(t, json.Valid(value), jsonfield.Find(value, nil), "%q", value)
	})
}

func TestLookupThatNoIndexCouldAnswerIsRefused(t *testing.T) {
	for _, equals := range [][][]byte{{[]byte("null")}, {[]byte("[1]")}, {[]byte("Oslo")}, {nil}, {[]byte("1"), []byte("2")}} {
		_, err := Between(indexOn("a"), equals, nil, nil)
		assert.True(t, api.HasCode(err, api.Code_INVALID), "%s: %v", equals, err)
	}
}
