package gateway

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// The numbers of the fields that skim keeps.
const (
	callsField                     = 1
	idField, stepField             = 1, 11
	transactionField, abandonField = 1, 9
)

var errBadField = notCalls(errors.New("a field is cut short, or of an unknown type"))

// skim passes over encoded calls for which there is no memory. It keeps only what it takes to refuse each.
func skim(encoded io.Reader, size int) (calls []*api.Call, _ error) {
	s := &skimmer{in: bufio.NewReaderSize(encoded, min(size, smallBytes))}
	err := s.fields(size, func(field protowire.Number, _ uint64, end int) error {
		if field != callsField {
			return nil
		}
		if len(calls) == maxBatchCalls {
			return errManyCalls
		}
		calls = append(calls, &api.Call{})
		return s.call(end, calls[len(calls)-1])
	})
	if _, known := errors.AsType[*api.Error](err); err != nil && !known {
		err = notCalls(err)
	}
	return calls, err
}

type skimmer struct {
	in     *bufio.Reader
	offset int
}

func (s *skimmer) ReadByte() (byte, error) {
	s.offset++
	return s.in.ReadByte()
}

func (s *skimmer) call(end int, call *api.Call) error {
	return s.fields(end, func(field protowire.Number, value uint64, end int) error {
		if field == idField {
			call.Id = value
		}
		if field != stepField {
			return nil
		}
		call.Step = &api.Step{}
		return s.fields(end, func(field protowire.Number, value uint64, _ int) error {
			switch field {
			case transactionField:
				call.Step.Transaction = value
			case abandonField:
				call.Step.Abandon = value != 0
			}
			return nil
		})
	})
}

// fields visits those of the message that ends at an offset, with a number's value and where the field ends. It skips what visit leaves unread.
func (s *skimmer) fields(end int, visit func(field protowire.Number, value uint64, end int) error) error {
	for s.offset < end {
		tag, err := binary.ReadUvarint(s)
		if err != nil {
			return err
		}
		var value, size uint64
		field, kind := protowire.DecodeTag(tag)
		switch kind {
		case protowire.VarintType:
			value, err = binary.ReadUvarint(s)
		case protowire.BytesType:
			size, err = binary.ReadUvarint(s)
		case protowire.Fixed32Type:
			size = 4
		case protowire.Fixed64Type:
			size = 8
		default:
			err = errBadField
		}
		if err != nil {
			return err
		}
		if s.offset > end || size > uint64(end-s.offset) {
			return errBadField
		}
		next := s.offset + int(size)
		if err := visit(field, value, next); err != nil {
			return err
		}
		if _, err := s.in.Discard(next - s.offset); err != nil {
			return err
		}
		s.offset = next
	}
	return nil
}

// unreadReader reads a request a little at a time.
type unreadReader struct {
	ctx  context.Context
	rest rpc.Unread
}

func (r *unreadReader) Read(p []byte) (int, error) {
	if r.rest.Size == 0 {
		return 0, io.EOF
	}
	piece := r.rest
	piece.Size = min(piece.Size, len(p))
	data, err := piece.Read(r.ctx, stallLimit, func(int) {})
	r.rest.Size -= len(data)
	return copy(p, data), err
}
