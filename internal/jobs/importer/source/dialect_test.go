package source

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestStrayQuotesSwallowNoRows(t *testing.T) {
	const rows = "key\tvalue\tdepot\n1\t\"Fragile crate\tLeith\n2\tpallet\tHull\n\n3\tpipe 12\"\tCork\n4\tdrum\tDover\n"
	for _, delimiter := range []string{"\t", ",", ";", "|"} {
		text := strings.ReplaceAll(rows, "\t", delimiter)
		_, err := read(strings.NewReader(text), nil)
		require.ErrorContains(t, err, "line 2: a quote here is closed only on line 5", delimiter)

		got, err := read(strings.NewReader(text), &api.ImportFormat{Quoting: "off"})
		require.NoError(t, err)
		require.Equal(t, []row{{"1", `"Fragile crate`, 2}, {"2", "pallet", 3}, {"3", `pipe 12"`, 5}, {"4", "drum", 6}}, got)

		got, err = read(strings.NewReader(text), &api.ImportFormat{Quoting: "on"})
		require.NoError(t, err)
		require.Len(t, got, 2)
	}
	for _, text := range []string{
		"key\tvalue\n1\t\"Fragile\n2\t12\"\n",
		"key\tvalue\n1\t\"Fragile\" crate\n2\tpallet\n",
		"key\tvalue\n1\t\"Fragile crate\n2\tpallet\n",
		"key\tvalue\n1\t\"Fragile\n2\t12\" pipe\n3\t6\"\n",
	} {
		_, err := read(strings.NewReader(text), nil)
		require.ErrorContains(t, err, "line 2: ", text)
		require.ErrorContains(t, err, "--quoting off", text)
	}
}

func TestQuotesInsideTabSeparatedCellsAreText(t *testing.T) {
	text, line := []byte("key\tsize \"\tvalue\n"), uint64(2)
	var want []row
	for i := 0; len(text) < 4*batchBytes; i++ {
		value, written := `pipe 12" long`, `pipe 12" long`
		if i%3 == 0 {
			value, written = "two\n\"lines\"", "\"two\n\"\"lines\"\"\""
		}
		want = append(want, row{fmt.Sprint(i), value, line})
		text, line = fmt.Appendf(text, "%d\t\t%s\r\n", i, written), line+1+uint64(strings.Count(value, "\n"))
	}
	rows, err := read(bytes.NewReader(text), nil)
	require.NoError(t, err)
	require.True(t, slices.Equal(want, rows))
}

// Whatever a proper writer has written is read back, or is refused until the quoting is named.
func TestQuotedFilesAreNeverMisread(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var text bytes.Buffer
		w := csv.NewWriter(&text)
		w.Comma = []rune(",\t;")[random.IntN(3)]
		value := make([]byte, random.IntN(8))
		for i := range value {
			value[i] = "a \n\",\t;"[random.IntN(7)]
		}
		require.NoError(t, w.WriteAll([][]string{{"key", "value", "note"}, {"k", string(value), "n"}}))
		rows, err := read(bytes.NewReader(text.Bytes()), nil)
		if err != nil {
			require.ErrorContains(t, err, "--quoting on")
			rows, err = read(&text, &api.ImportFormat{Quoting: "on"})
		}
		require.NoError(t, err)
		require.Equal(t, []row{{"k", string(value), 2}}, rows)
	}
}
