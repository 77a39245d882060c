package jsonfield

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireAsTheLibrary holds Find against the standard library, and reports whether the value is an object.
func requireAsTheLibrary(t *testing.T, value []byte) bool {
	var members map[string]json.RawMessage
	want := json.Unmarshal(value, &members) == nil && members != nil
	searches := []Search{{Path: "a"}, {Path: "text"}, {Path: "z"}}
	require.Equal(t, want, Find(value, searches), "%.300q", value)
	for _, s := range searches {
		if want && s.Err == nil {
			require.Equal(t, string(members[s.Path]), s.Found.Raw, "%s in %q", s.Path, value)
		}
	}
	return want
}

func TestDamagedObjectsAreTakenAndRefusedAsByTheStandardLibrary(t *testing.T) {
	sound := []byte(` {"\u0061":-0.5e+10, "text":"plain for a while, ü\"\\\/\b\u00e9 and on" ,"list":[ 1,[],{},true,false,null,{"x":[10E2]}],"z":"z"}` + "\r\n")
	const likely = "{}[]\",:\\ \t\n\x00\x1f\x7f\x80\xa2\xdc\xff-+.eE019ugtfn!#"
	random, taken := rand.New(rand.NewPCG(1, 2)), 0
	for range 50_000 {
		value := bytes.Clone(sound)
		for range 1 + random.IntN(2) {
			i, c := random.IntN(len(value)), likely[random.IntN(len(likely))]
			switch random.IntN(7) {
			case 0:
				value = value[:i+1]
			case 1, 2:
				value = slices.Insert(value, i, c)
			case 3, 4:
				value[i] = c
			default:
				value = slices.Delete(value, i, i+1)
			}
		}
		if requireAsTheLibrary(t, value) {
			taken++
		}
		requireAsTheLibrary(t, []byte(nested(maxDepth, string(value))))
	}
	require.InDelta(t, 25_000, taken, 20_000)
}

func nested(depth int, inner string) string {
	return `{"a":` + strings.Repeat("[", depth) + inner + strings.Repeat("]", depth) + `,"z":1}`
}

// Bug 4025.
func TestOnlyAnObjectIsTakenButAtAnyDepth(t *testing.T) {
	for value, want := range map[string]bool{"": false, " ": false, "[]": false, `"a"`: false, "{}": true, "{}{}": false} {
		require.Equal(t, want, requireAsTheLibrary(t, []byte(value)))
	}
	searches := []Search{{Path: "z"}}
	require.True(t, Find([]byte(nested(500_000, "")), searches))
	require.Equal(t, "1", searches[0].Found.Raw)
	require.False(t, Find([]byte(nested(500_000, "[")), nil))
}
