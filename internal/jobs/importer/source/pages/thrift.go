package pages

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go/encoding/thrift"
)

// maxSteps bounds the fields and lists within one decoded struct, and so the depth to which the library recurses.
const maxSteps = 10_000

var errTooDeep = errors.New("a part of its metadata has too many fields")

// stream reads bytes and Thrift's structs from any place in a file.
type stream struct {
	thriftReader
	file     *io.SectionReader
	buffered *bufio.Reader
	steps    int
	// spare is how many more bytes of metadata may be kept.
	spare int
}

type thriftReader = thrift.Reader

func newStream(file io.ReaderAt, size int64, bufferBytes int) *stream {
	s := &stream{file: io.NewSectionReader(file, 0, size)}
	s.buffered = bufio.NewReaderSize(s.file, bufferBytes)
	s.thriftReader = new(thrift.CompactProtocol).NewReader(s.buffered)
	return s
}

func (s *stream) offset() int64 {
	read, _ := s.file.Seek(0, io.SeekCurrent) // It only tells.
	return read - int64(s.buffered.Buffered())
}

func (s *stream) moveTo(offset int64) error {
	if ahead := offset - s.offset(); ahead >= 0 && ahead <= int64(s.buffered.Buffered()) {
		_, err := s.buffered.Discard(int(ahead))
		return err
	}
	s.buffered.Reset(s.file)
	_, err := s.file.Seek(offset, io.SeekStart)
	return err
}

func (s *stream) decode(into any) error {
	s.steps = 0
	return thrift.NewDecoder(s).Decode(into)
}

// fields calls take for each field of a struct. It must read or skip the value.
func (s *stream) fields(take func(thrift.Field) error) error {
	for last := int16(0); ; {
		field, err := s.thriftReader.ReadField()
		if err != nil || field.Type == thrift.STOP {
			return err
		}
		if field.Delta {
			field.ID += last
		}
		last = field.ID
		if err := take(field); err != nil {
			return err
		}
	}
}

// each calls take for each element of a list of structs. It must read or skip the element.
func (s *stream) each(take func() error) error {
	list, err := s.thriftReader.ReadList()
	if err == nil && list.Size > 0 && list.Type != thrift.STRUCT {
		return fmt.Errorf("its footer has a list of %v", list.Type)
	}
	for i := int32(0); i < list.Size && err == nil; i++ {
		err = take()
	}
	return err
}

func (s *stream) skip(kind thrift.Type) (err error) {
	switch kind {
	case thrift.TRUE, thrift.FALSE:
	case thrift.I16, thrift.I32, thrift.I64:
		_, err = s.ReadInt64()
	case thrift.BINARY:
		var length int
		if length, err = s.ReadLength(); err == nil {
			err = s.moveTo(s.offset() + int64(length))
		}
	case thrift.STRUCT:
		err = s.decode(&struct{}{})
	case thrift.LIST:
		err = s.each(func() error { return s.skip(thrift.STRUCT) })
	default:
		err = fmt.Errorf("its footer has a field of %v", kind)
	}
	return err
}

func (s *stream) keep(bytes int) error {
	s.spare -= bytes
	if s.spare < 0 {
		return Limit(fmt.Sprintf("has a schema and notes that take over %d MiB; write it with fewer columns", maxSchemaBytes>>20))
	}
	return nil
}

// The library reads through the methods below, which hold it to the stream's bounds.

func stepped[T any](s *stream, read func() (T, error)) (none T, _ error) {
	s.steps++
	if s.steps > maxSteps {
		return none, errTooDeep
	}
	return read()
}

func (s *stream) ReadField() (thrift.Field, error) { return stepped(s, s.thriftReader.ReadField) }
func (s *stream) ReadList() (thrift.List, error)   { return stepped(s, s.thriftReader.ReadList) }
func (s *stream) ReadSet() (thrift.Set, error)     { return stepped(s, s.thriftReader.ReadSet) }
func (s *stream) ReadMap() (thrift.Map, error)     { return stepped(s, s.thriftReader.ReadMap) }

func (s *stream) ReadBytes() ([]byte, error) {
	length, err := s.ReadLength()
	if err != nil {
		return nil, err
	}
	if int64(length) > s.file.Size()-s.offset() {
		return nil, io.ErrUnexpectedEOF
	}
	if err := s.keep(length); err != nil {
		return nil, err
	}
	data := make([]byte, length)
	_, err = io.ReadFull(s.buffered, data)
	return data, err
}

func (s *stream) ReadString() (string, error) {
	data, err := s.ReadBytes()
	return string(data), err
}
