package pages

import (
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"slices"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

const (
	// Mark starts and ends a file.
	Mark = "PAR1"
	// maxSchemaBytes bounds all that is kept of a footer. An element of its schema counts as elementBytes, with what callers make of it.
	maxSchemaBytes, elementBytes = 32 << 20, 512
	footerReadBytes              = 1 << 20
)

// The numbers of the fields of a footer, of a note in it, and of a row group.
const (
	schemaField, rowsField, groupsField, notesField, writerField, encryptionField = 2, 3, 4, 5, 6, 8
	noteKeyField, noteValueField                                                  = 1, 2
	chunksField, groupRowsField                                                   = 1, 3
)

// File is what a footer says of a whole file. The row groups stay on the storage.
type File struct {
	Schema []format.SchemaElement
	// Notes has those of the wanted ones that are there.
	Notes map[string]string
	// Writer names the program that wrote the file.
	Writer string
	Rows   int64

	source io.ReaderAt
	size   int64
	footer *stream
	// groupsAt is the offset of the list of row groups.
	groupsAt int64
}

// Group is a row group.
type Group struct {
	Rows   int64
	file   *File
	chunks []chunk
}

// chunk says where a row group has a column's pages.
type chunk struct {
	Type         format.Type             `thrift:"1,required"`
	Codec        format.CompressionCodec `thrift:"4,required"`
	Values       int64                   `thrift:"5,required"`
	PlainBytes   int64                   `thrift:"6,required"`
	StoredBytes  int64                   `thrift:"7,required"`
	DataAt       int64                   `thrift:"9,required"`
	DictionaryAt int64                   `thrift:"11,optional"`
}

// start returns the offset of the first page. Writers give a dictionary that is not there the offset zero.
func (c *chunk) start() int64 {
	if c.DictionaryAt > 0 && c.DictionaryAt < c.DataAt {
		return c.DictionaryAt
	}
	return c.DataAt
}

// Open reads a file's footer, and keeps the notes that have the given keys.
func Open(source io.ReaderAt, size int64, notes ...string) (*File, error) {
	var end [4 + len(Mark)]byte
	if size < int64(len(Mark)+len(end)) {
		return nil, errors.New("it is too short")
	}
	if _, err := io.ReadFull(io.NewSectionReader(source, size-int64(len(end)), size), end[:]); err != nil {
		return nil, err
	}
	length := int64(binary.LittleEndian.Uint32(end[:]))
	size -= int64(len(end))
	if string(end[4:]) != Mark || length > size {
		return nil, errors.New("it does not end with a plain footer")
	}
	f := &File{Notes: map[string]string{}, source: source, size: size - length, footer: newStream(source, size, int(min(length, footerReadBytes)))}
	f.footer.spare = maxSchemaBytes
	if err := f.footer.moveTo(f.size); err != nil {
		return nil, err
	}
	return f, f.readFooter(notes)
}

func (f *File) readFooter(notes []string) error {
	s := f.footer
	var stated int64
	err := s.fields(func(field thrift.Field) (err error) {
		switch field.ID {
		case schemaField:
			return s.each(f.readElement)
		case rowsField:
			stated, err = s.ReadInt64()
		case groupsField:
			f.groupsAt = s.offset()
			return s.each(f.countRows)
		case notesField:
			return s.each(func() error { return f.readNote(notes) })
		case writerField:
			f.Writer, err = s.ReadString()
		case encryptionField:
			return errors.New("it names a cipher")
		default:
			return s.skip(field.Type)
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case f.groupsAt == 0 || s.offset() != s.file.Size():
		return errors.New("its footer ends early")
	case stated != f.Rows && stated != 0: // Early writers in Rust left the count at zero.
		return errors.New("its row groups do not add up to its rows")
	}
	return nil
}

func (f *File) readElement() error {
	if err := f.footer.keep(elementBytes); err != nil {
		return err
	}
	f.Schema = append(f.Schema, format.SchemaElement{})
	return f.footer.decode(&f.Schema[len(f.Schema)-1])
}

func (f *File) countRows() error {
	g, err := f.readGroup(func() error { return f.footer.skip(thrift.STRUCT) })
	f.Rows += g.Rows
	if err == nil && (g.Rows < 0 || f.Rows < 0) {
		return errors.New("a row group has fewer than no rows")
	}
	return err
}

func (f *File) readNote(wanted []string) error {
	var key string
	return f.footer.fields(func(field thrift.Field) (err error) {
		switch {
		case field.ID == noteKeyField:
			key, err = f.footer.ReadString()
			if slices.Contains(wanted, key) {
				f.Notes[key] = "" // A note need not have a value.
			}
		case field.ID == noteValueField && slices.Contains(wanted, key):
			f.Notes[key], err = f.footer.ReadString()
		default:
			err = f.footer.skip(field.Type)
		}
		return err
	})
}

func (f *File) readGroup(takeChunk func() error) (*Group, error) {
	g := &Group{file: f}
	return g, f.footer.fields(func(field thrift.Field) (err error) {
		switch field.ID {
		case chunksField:
			err = f.footer.each(takeChunk)
		case groupRowsField:
			g.Rows, err = f.footer.ReadInt64()
		default:
			err = f.footer.skip(field.Type)
		}
		return err
	})
}

var errChunks = errors.New("a row group has other columns than the schema")

// Groups gives the row groups of a file whose schema has so many columns that hold values. An error comes last.
func (f *File) Groups(columns int) iter.Seq2[*Group, error] {
	return func(yield func(*Group, error) bool) {
		errStopped := errors.New("stopped")
		err := f.footer.moveTo(f.groupsAt)
		if err == nil {
			err = f.footer.each(func() error {
				g, err := f.readChunks(columns)
				if err == nil && !yield(g, nil) {
					return errStopped
				}
				return err
			})
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func (f *File) readChunks(columns int) (*Group, error) {
	chunks := make([]chunk, 0, columns)
	g, err := f.readGroup(func() error {
		var described struct {
			Path  string `thrift:"1,optional"`
			Chunk chunk  `thrift:"3,required"`
		}
		switch err := f.footer.decode(&described); {
		case err != nil:
			return err
		case described.Path != "":
			return errors.New("it only describes other files; import those")
		case len(chunks) == columns:
			return errChunks
		}
		chunks = append(chunks, described.Chunk)
		return nil
	})
	g.chunks = chunks
	if err == nil && len(chunks) < columns && g.Rows > 0 {
		return nil, errChunks
	}
	return g, err
}
