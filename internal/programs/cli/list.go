package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"strings"
	"text/tabwriter"

	"github.com/tallowmere/waybill/internal/client/apijson"
)

// table prints a short list: its objects under --json or --csv, and otherwise aligned columns.
type table struct {
	app      *app
	headings []string
	columns  *tabwriter.Writer
	objects  []any
}

// table starts a list under the given headings. It appears in full once flushed.
func (a *app) table(headings ...string) *table {
	t := &table{app: a, headings: headings, columns: tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)}
	if !a.json && !a.csv {
		fmt.Fprintln(t.columns, strings.Join(headings, "\t"))
	}
	return t
}

func (t *table) row(object any, cells ...any) error {
	if t.app.json {
		return apijson.Write(t.app.stdout, object)
	}
	if t.app.csv {
		t.objects = append(t.objects, object)
		return nil
	}
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = fmt.Sprint(cell)
	}
	_, err := fmt.Fprintln(t.columns, strings.Join(texts, "\t"))
	return err
}

func (t *table) flush() error {
	switch {
	case !t.app.csv:
		return t.columns.Flush()
	case len(t.objects) == 0:
		// An empty file would look like a failed export.
		return newCSVWriter(t.app.stdout, strings.Split(strings.ToLower(strings.Join(t.headings, ",")), ",")).flush()
	}
	return writeCSV(t.app.stdout, t.objects)
}

// listing says how to print a list of any length.
type listing[T any] struct {
	// columns names the object's fields that --csv prints. "time" is "timestamp" as calendar time.
	columns []string
	object  func(T) apijson.Object
	line    func(T) string
	// flushAfter, if set, picks the items that a reader may be waiting for.
	flushAfter func(T) bool
	// importable says that the list is meant to be whole, and that an import would take its file.
	importable bool
}

// print writes a line for each item as it comes. After a failure, the lines so far are whole.
func (l listing[T]) print(a *app, items iter.Seq2[T, error]) error {
	out := bufio.NewWriterSize(a.stdout, 64<<10)
	write, flush := func(item T) error { _, err := fmt.Fprintln(out, l.line(item)); return err }, out.Flush
	if a.json {
		write = func(item T) error { return apijson.Write(out, l.object(item)) }
	} else if a.csv {
		w := newCSVWriter(out, l.columns)
		write, flush = func(item T) error { return w.write(l.object(item)) }, func() error { return errors.Join(w.flush(), out.Flush()) }
	}
	begun := false
	for item, err := range items {
		if err != nil && !begun {
			return err // A header alone would look like an empty list.
		}
		if begun = true; err == nil {
			err = write(item)
		}
		if err == nil && l.flushAfter != nil && l.flushAfter(item) {
			err = flush()
		}
		if err != nil {
			return errors.Join(err, flush(), l.markCut(a, err))
		}
	}
	if err := flush(); err != nil {
		return errors.Join(err, l.markCut(a, err))
	}
	return nil
}

// markCut ends a file with a line that no import takes, so that it does not pass for all the rows. A program that reads
// from a pipe expects no such line, and gets the exit code.
func (l listing[T]) markCut(a *app, cause error) error {
	file, ok := a.stdout.Writer.(fs.File)
	if !ok || !l.importable || !a.json && !a.csv {
		return nil
	}
	if info, err := file.Stat(); err != nil || !info.Mode().IsRegular() {
		return err
	}
	var err error
	if a.json {
		err = apijson.Write(a.stdout, apijson.Error(cause))
	} else {
		_, err = fmt.Fprintln(a.stdout, "\x00the command failed here, and rows are missing")
	}
	if full, ok := file.(shrinkable); err != nil && ok {
		return spoilLastByte(full)
	}
	return err
}

type shrinkable interface {
	io.WriteSeeker
	Truncate(size int64) error
}

// spoilLastByte marks a file that cannot grow. It first takes the byte away, since one that was opened to append cannot be overwritten.
func spoilLastByte(file shrinkable) error {
	last, err := file.Seek(-1, io.SeekEnd)
	if err == nil {
		err = file.Truncate(last)
	}
	if err == nil {
		_, err = file.Write([]byte{0})
	}
	return err
}
