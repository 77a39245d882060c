package source

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

var byID = &api.ImportFormat{KeyTemplate: "{id}"}

func TestFilesThatCouldLoseARowOrACellAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"1001,Leith,\n1002,Hull,\nid,depot,note\nx9,York,late\n":           "line 1: this looks like data",
		"1001,Leith,\n\nid,depot,note\n":                                   "line 1: this looks like data",
		"1001,,\nid,depot,note\nx9,York,late\n":                            "line 1: this looks like data",
		"New York,,\nid,depot,note\nSan Jose,1,2\n":                        "line 1: this looks like data",
		"1001,\"two\nlines\",\nid,depot,note\n":                            "line 1: this looks like data",
		"1001,12\" pipe,\nid,depot,note\n":                                 "line 1: this looks like data",
		"id,depot,kg\nA,Leith,1\nB,\",2\nC,\",3\nD,Hull,4\n":               "line 3: a quote here is closed only on line 4",
		"id,note\nA,\"big crate\nB,ok\nC,ok\nD,pipe 12\"\nE,ok\n":          "line 2: a quote here is closed only on line 5",
		"id,note\nA,\"big crate\nB,pipe 12\"\n":                            "line 2: a quote here is closed only on line 3",
		"id\tnote\tkg\nA\t\"big crate\t1\nB\t\"\"\t2\nC\tpipe 12\"\t3\n":   "line 2: a quote here is closed only on line 4",
		"id,size,note\nA,1,\"big\nB,12\",\n":                               "line 2: a quote here is closed only on line 3",
		"id\n\"A\nB\nC\"\n":                                                "line 2: a quote here is closed only on line 4",
		"Id\nid;depot\nA7;Leith\n":                                         "line 2: this line could be the header, and so could line 1",
		"Id\t\nid\tdepot\nA7\tLeith\n":                                     "line 2: this line could be the header, and so could line 1",
		",id,depot\n4400123987,A,Leith\n0077120001,B,Hull\n":               "column 1 has no name",
		",id\n44,A\n45,B\n":                                                "line 2: column 1 has no name",
		",id\n0,A\n7,B\n":                                                  "line 3: column 1 has no name",
		",id\n0,A\n" + strings.Repeat("\n", 3*batchBytes) + "0,B\n":        fmt.Sprintf("line %d: column 1 has no name", 3*batchBytes+3),
		`{"id":"A","note":1}` + "\n" + `{"id":"B","note":2,"\u0069d":"C"}`: `line 2: the field "id" is given twice`,
	} {
		rows, err := read(strings.NewReader(text), byID)
		require.ErrorContains(t, err, want, "%.80q gave %q", text, rows)
	}
}

func TestFilesThatAllowOneReadingKeepEveryCell(t *testing.T) {
	for text, want := range map[string]string{
		"\tid\n0\tA\n":                `{"id":"A"}`,
		"id\t\nA\t\n":                 `{"id":"A"}`,
		";id\n1;A\n":                  `{"id":"A"}`,
		"id,\"Weight, kg\"\nA,  12\n": `{"id":"A","Weight, kg":"  12"}`,
		"id,note,\"Street, town, country\"\nA,  indented,x\n":      `{"id":"A","note":"  indented","Street, town, country":"x"}`,
		"id,note\rA,\"x\r\ny\"\r":                                  `{"id":"A","note":"x\ny"}`,
		"id,note\r\r\nA,\"12\r34\"\r\r\n":                          `{"id":"A","note":"12\r34"}`,
		"id,note\nA,\"12 High St\nLeith, Edinburgh\"\n":            `{"id":"A","note":"12 High St\nLeith, Edinburgh"}`,
		"id,note,kg\nA,\"Flat 2, High St\nLeith, Fife\",5\n":       `{"id":"A","note":"Flat 2, High St\nLeith, Fife","kg":"5"}`,
		"Shipments of the night,\nid,note\nA,x\n":                  `{"id":"A","note":"x"}`,
		"Shipments,\n,\nid,note\nA,x\n":                            `{"id":"A","note":"x"}`,
		"Shipments,\nnote,id\nx,A\n":                               `{"note":"x","id":"A"}`,
		"Shipments\nid,note\nA,x\n":                                `{"id":"A","note":"x"}`,
		"\x50\x2a\x4d\x18\x04\x00\x00\x00skip" + zstdOf("id\nA\n"): `{"id":"A"}`,
	} {
		rows, err := read(strings.NewReader(text), byID)
		require.NoError(t, err, "%q", text)
		require.Len(t, rows, 1, "%q", text)
		require.Equal(t, []string{"A", want}, []string{rows[0].key, rows[0].value}, "%q", text)
	}
}

func TestRowNumbersCountOnAcrossChunks(t *testing.T) {
	text, count := []byte(",id\n"), 0
	for ; len(text) < 4*batchBytes; count++ {
		text = fmt.Appendf(text, "%d,s%[1]d\n", count)
	}
	rows, err := read(strings.NewReader(string(text)), byID)
	require.NoError(t, err)
	require.Len(t, rows, count)
}

func TestCompressedFileOfNoBytesIsCutOff(t *testing.T) {
	format, err := NewFormat(nil)
	require.NoError(t, err)
	for _, name := range []string{"rows.jsonl.gz", "s3://b/rows.JSON.zst?endpoint=x", "rows.ndjson.bz2"} {
		require.ErrorContains(t, format.Read(Input{Name: name}, strings.NewReader("")), "is cut off")
	}
	require.ErrorContains(t, format.Read(Input{Name: "rows.jsonl.zst"}, strings.NewReader("\x50\x2a\x4d\x18\x04\x00\x00\x00skip")), "is cut off")
	require.NoError(t, format.Read(Input{Name: "rows.jsonl.gz"}, strings.NewReader(gzipped(""))))
}

// pzstd announces each frame, and writes that first. Only a cut between two such pairs leaves a valid file.
func TestOutputOfPzstdIsCutOffAnywhereWithinAFrameOrItsAnnouncement(t *testing.T) {
	announced := func(text string) string {
		frame := zstdOf(text)
		return "\x50\x2a\x4d\x18\x04\x00\x00\x00" + string([]byte{byte(len(frame)), 0, 0, 0}) + frame
	}
	first, second := announced("id\nA\n"), announced("B\n")
	for cut := 1; cut < len(second); cut++ {
		for _, file := range []io.Reader{strings.NewReader(first + second[:cut]), iotest.OneByteReader(strings.NewReader(first + second[:cut]))} {
			_, err := read(file, byID)
			require.ErrorContains(t, err, "is cut off", "after %d bytes", cut)
		}
	}
	rows, err := read(strings.NewReader(first+second), byID)
	require.NoError(t, err)
	require.Len(t, rows, 2)
	// Other programs end a file with such a frame, to hold a note.
	rows, err = read(strings.NewReader(zstdOf("id\nA\n")+second[:12]), byID)
	require.NoError(t, err)
	require.Len(t, rows, 1)
}

func TestOutputForSpreadsheetsIsNotImportedWithItsMarks(t *testing.T) {
	for _, cell := range []string{"'-5", "'007", "''quoted'", "base64:/w=="} {
		text := "key,value\na," + cell + "\n"
		_, err := read(strings.NewReader(text), nil)
		require.ErrorContains(t, err, "line 2: this looks like the output of --csv", cell)
		rows, err := read(strings.NewReader(text), &api.ImportFormat{KeepMarks: true})
		require.NoError(t, err)
		require.Equal(t, []row{{"a", cell, 2}}, rows)
	}
	rows, err := read(strings.NewReader("key,value\n'tis,base64:aGk=\n"), nil)
	require.NoError(t, err)
	require.Equal(t, []row{{"'tis", "base64:aGk=", 2}}, rows)
}

// randomFile is some rows, as one of the writers that people use would save them.
type randomFile struct {
	names []string
	rows  [][]string
	text  string
}

func newRandomFile(random *rand.Rand) (f randomFile) {
	pick := func(of ...string) string { return of[random.IntN(len(of))] }
	delimiter, lineEnd := pick(",", ";", "\t", "|"), pick("\n", "\r\n", "\r", "\r\r\n")
	quotes := random.IntN(3) > 0
	pieces := []string{"a", "7", "b c", "é"}
	// Between two stray quotes, commas that each have a space after them are the very bytes of a quoted address.
	if quotes || delimiter != "," {
		pieces = append(pieces, " x")
	}
	if quotes {
		pieces = append(pieces, `"`, "\n", ", ", ";", "\t", "|")
	}
	f.names = []string{"id", "note", pick("kg", "net kg")}[:1+random.IntN(3)]
	if quotes && len(f.names) == 3 {
		f.names[2] = pick("kg", "Weight, kg", "a; b; c")
	}
	for i := range 1 + random.IntN(5) {
		cells := []string{fmt.Sprint("k", i)}
		for range len(f.names) - 1 {
			var cell string
			for range random.IntN(3) {
				cell += pick(pieces...)
			}
			// A writer that never quotes leaves stray ones. One at both ends of a cell would be no stray.
			if !quotes && random.IntN(3) == 0 {
				cell = pick(`"`+cell, cell+`"`)
			}
			cells = append(cells, cell)
		}
		f.rows = append(f.rows, cells)
	}
	// Sorting a file moves its header.
	headerAt := 0
	if random.IntN(4) == 0 {
		headerAt = random.IntN(len(f.rows) + 1)
	}
	for i := range len(f.rows) + 1 {
		record := f.names
		if i < headerAt {
			record = f.rows[i]
		} else if i > headerAt {
			record = f.rows[i-1]
		}
		for j, cell := range record {
			if quotes && strings.ContainsAny(cell, "\"\n"+delimiter) {
				cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
			}
			f.text += strings.Repeat(delimiter, min(j, 1)) + cell
		}
		f.text += lineEnd
	}
	return f
}

func TestRandomFilesGiveExactlyTheirRowsOrARefusal(t *testing.T) {
	const files = 3000
	random, refused := rand.New(rand.NewPCG(8, 2)), 0
	for range files {
		file := newRandomFile(random)
		rows, err := read(strings.NewReader(file.text), byID)
		if err != nil {
			require.Regexp(t, `^.*file line \d+: `, err.Error())
			refused++
			continue
		}
		require.Len(t, rows, len(file.rows), "%q", file.text)
		for i, r := range rows {
			var object map[string]string
			require.NoError(t, json.Unmarshal([]byte(r.value), &object))
			require.Len(t, object, len(file.names), "%q", file.text)
			for j, name := range file.names {
				require.Equal(t, file.rows[i][j], object[name], "%q", file.text)
			}
		}
	}
	require.Less(t, refused, files/2)
}
