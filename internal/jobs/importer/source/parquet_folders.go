package source

import (
	"cmp"
	"maps"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/jobs/importer/source/pages"
)

// A writer that partitions a table moves columns from the files into the names of their folders, as in depot=Hull/.

// nullFolder is Hive's value for null, which the other writers have taken over. DuckDB reads duckNullFolder so too.
const nullFolder, duckNullFolder = "__HIVE_DEFAULT_PARTITION__", "NULL"

// folder has both parts as they are written, with any escapes.
type folder struct{ name, value string }

// foldersOf returns the folders in a file's path or URL that name a column. Of two that name the same, the inner one counts.
func foldersOf(file string) (found []folder) {
	if parsed, err := url.Parse(file); err == nil && strings.Contains(file, "://") {
		file = parsed.Path
	}
	for part := range strings.SplitSeq(path.Dir(filepath.ToSlash(file)), "/") {
		if name, value, _ := strings.Cut(part, "="); name != "" && name != part {
			found = slices.DeleteFunc(found, func(outer folder) bool { return outer.name == name })
			found = append(found, folder{name, value})
		}
	}
	return found
}

// wholeNumber takes only a text that the number gives back, so 007 is none.
func wholeNumber(text string) (int64, bool) {
	n, err := strconv.ParseInt(text, 10, 64)
	return n, err == nil && strconv.FormatInt(n, 10) == text
}

// TextFolders names the columns in an import's folders that have a value which is no whole number. A path states no type, so
// readers take a column for numbers only if all its values are such. Whether NULL is a text depends on a file's writer, so
// that value is listed apart, as NAME=NULL.
func TextFolders(inputs []*api.ImportSpec_Input) []string {
	names := map[string]bool{}
	for _, in := range inputs {
		for _, f := range foldersOf(in.Name) {
			name := strings.ToValidUTF8(f.name, "\uFFFD")
			switch _, whole := wholeNumber(f.value); {
			case f.value == duckNullFolder:
				names[name+"="+duckNullFolder] = true
			case !whole && f.value != nullFolder:
				names[name] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// addFolders adds the columns that are in a file's path, unless the file has them itself.
func addFolders(root *column, in Input, file *pages.File) {
	unescaped := func(text string) string {
		plain, err := url.PathUnescape(text)
		if err != nil || byFastparquet(file) || !utf8.ValidString(plain) { // That writer escapes nothing.
			return text
		}
		return plain
	}
	for _, f := range foldersOf(in.Name) {
		name := unescaped(f.name)
		if root.hasChild(name) {
			continue
		}
		kind := notedKind(file, name)
		if slices.Contains(in.TextFolders, f.name) || !byDuckDB(file) && slices.Contains(in.TextFolders, f.name+"="+duckNullFolder) {
			kind = cmp.Or(kind, "unicode")
		}
		as, value := folderValue(unescaped(f.value), kind)
		if f.value == nullFolder || f.value == duckNullFolder && byDuckDB(file) {
			value = parquet.NullValue()
		}
		root.addComputed(name, as, func(int64) parquet.Value { return value })
	}
}

// notedKind returns pandas' type of a column in the folders, which only fastparquet notes.
func notedKind(file *pages.File, name string) (kind string) {
	gjson.Get(file.Notes[pandasNote], "partition_columns").ForEach(func(_, noted gjson.Result) bool {
		if noted.Get("name").Str == name && noted.Get("pandas_type").Str != "categorical" {
			kind = noted.Get("pandas_type").Str
		}
		return kind == ""
	})
	return kind
}

// folderValue reads a text as one of pandas' types, or as a whole number if it has none and is one.
func folderValue(text, kind string) (*scalar, parquet.Value) {
	if n, whole := wholeNumber(text); whole && (kind == "" || strings.Contains(kind, "int")) {
		return integers, parquet.Int64Value(n)
	}
	if n, err := strconv.ParseFloat(text, 64); err == nil && strings.HasPrefix(kind, "float") {
		return float(64, parquet.Value.Double), parquet.DoubleValue(n)
	}
	if yes, err := strconv.ParseBool(text); err == nil && kind == "bool" {
		return booleans, parquet.BooleanValue(yes)
	}
	if t, err := time.Parse("2006-01-02T15:04:05", text); err == nil && kind == "datetime" {
		text = t.Format(timestampLayout)
	}
	return texts, parquet.ByteArrayValue([]byte(text))
}
