package protocol

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/tallowmere/waybill/api"
)

// Schema is what this program knows of one kind of message. Protobuf's decoders pass over fields that
// they do not know, and its reflection is too slow to look for them in every log entry.
type Schema struct {
	message protoreflect.MessageDescriptor
	fields  []field // by number
}

type field struct {
	known   bool
	message *Schema
	enum    protoreflect.EnumValueDescriptors
}

// SchemaOf returns the schema of a message, which must not contain its own kind.
func SchemaOf(m proto.Message) *Schema { return newSchema(m.ProtoReflect().Descriptor()) }

func newSchema(message protoreflect.MessageDescriptor) *Schema {
	s := &Schema{message: message}
	for i := range message.Fields().Len() {
		d, f := message.Fields().Get(i), field{known: true}
		if d.Message() != nil {
			f.message = newSchema(d.Message())
		} else if d.Enum() != nil {
			f.enum = d.Enum().Values()
		}
		for len(s.fields) <= int(d.Number()) {
			s.fields = append(s.fields, field{})
		}
		s.fields[d.Number()] = f
	}
	return s
}

// Check fails with REFUSED if an encoded message has, at any depth, a field or an enum's value that this
// program does not know. A reserved field counts as known. Malformed data is left for the decoder to report.
func (s *Schema) Check(data []byte) error {
	for len(data) > 0 {
		number, kind, tagBytes := protowire.ConsumeTag(data)
		if tagBytes < 0 {
			return nil
		}
		data = data[tagBytes:]
		size := protowire.ConsumeFieldValue(number, kind, data)
		if size < 0 {
			return nil
		}
		if err := s.checkField(number, kind, data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}

func (s *Schema) checkField(number protowire.Number, kind protowire.Type, value []byte) error {
	if int(number) >= len(s.fields) || !s.fields[number].known {
		if s.message.ReservedRanges().Has(number) {
			return nil
		}
		return s.unknown("field", uint64(number))
	}
	switch f := &s.fields[number]; {
	case f.message != nil && kind == protowire.BytesType:
		content, _ := protowire.ConsumeBytes(value)
		return f.message.Check(content)
	case f.enum != nil && kind == protowire.VarintType:
		if n, _ := protowire.ConsumeVarint(value); f.enum.ByNumber(protoreflect.EnumNumber(n)) == nil {
			return s.unknown(string(s.message.Fields().ByNumber(number).Name()), n)
		}
	}
	return nil
}

func (s *Schema) unknown(what string, n uint64) error {
	return api.Errorf(api.Code_REFUSED, "a newer release wrote a %s with %s %d, which this one, of protocol version %d, does not know",
		s.message.Name(), what, n, Newest)
}
