package wire

import (
	"encoding/base64"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// This file counts what an encoded message will become, before it is decoded. An item of a list may have two bytes on the
// wire and over a hundred in memory, so a message's size says little.

const (
	// leastFieldBytes is the size of an empty field.
	leastFieldBytes = 2
	// A packed list has a row for each packedBytes, each of which may be a number.
	packedBytes = 8
	// No request of a sound caller nests messages deeper than mostDepth.
	mostDepth = 32
	// lookupReads is the name of any field that has a Txn as text. See [EncodeLookupRead].
	lookupReads = "read_lookups"
)

// CountRows returns how many items the lists of an encoded message have in all, at any depth.
// What it cannot parse counts as the most that it could be, since a decoder may be more lenient.
func CountRows(encoded []byte, of protoreflect.MessageDescriptor) int {
	return shapeOf(of).count(encoded, mostDepth)
}

// shape is the fields of a message that are lists or messages.
type shape map[protowire.Number]fieldShape

type fieldShape struct {
	list, numbers, lookupRead bool
	// message is nil for a field of any other type.
	message shape
}

// shapes has a shape for each descriptor that has been asked about.
var shapes sync.Map

func shapeOf(of protoreflect.MessageDescriptor) shape {
	known, ok := shapes.Load(of)
	if !ok {
		known, _ = shapes.LoadOrStore(of, buildShape(of, map[protoreflect.FullName]shape{}))
	}
	return known.(shape)
}

// buildShape takes the shapes that it has begun, since a message may hold its own type.
func buildShape(of protoreflect.MessageDescriptor, begun map[protoreflect.FullName]shape) shape {
	if s, ok := begun[of.FullName()]; ok {
		return s
	}
	s := shape{}
	begun[of.FullName()] = s
	for i := range of.Fields().Len() {
		field := of.Fields().Get(i)
		f := fieldShape{list: field.Cardinality() == protoreflect.Repeated, lookupRead: field.Name() == lookupReads}
		switch field.Kind() {
		case protoreflect.MessageKind, protoreflect.GroupKind:
			f.message = buildShape(field.Message(), begun)
		case protoreflect.BytesKind, protoreflect.StringKind:
		default:
			f.numbers = true
		}
		if f.list || f.message != nil {
			s[field.Number()] = f
		}
	}
	return s
}

func (s shape) count(message []byte, depth int) (rows int) {
	if len(s) == 0 {
		return 0
	}
	for len(message) > 0 {
		number, kind, size := protowire.ConsumeField(message)
		if size < 0 || depth == 0 {
			return rows + len(message)/leastFieldBytes
		}
		if f, counts := s[number]; counts {
			var value []byte
			if kind == protowire.BytesType {
				_, _, tag := protowire.ConsumeTag(message)
				value, _ = protowire.ConsumeBytes(message[tag:])
			}
			rows += f.count(value, depth-1)
		}
		message = message[size:]
	}
	return rows
}

func (f fieldShape) count(value []byte, depth int) int {
	switch {
	case f.lookupRead:
		return CountLookupRead(string(value))
	case f.numbers:
		return 1 + len(value)/packedBytes
	case f.list:
		return 1 + f.message.count(value, depth)
	default:
		return f.message.count(value, depth)
	}
}

// EncodeLookupRead returns what a page of a lookup has read, as the text that its caller sends back with a transaction.
func EncodeLookupRead(at uint64, reads []*Span) (string, error) {
	packed, err := (&Txn{ReadTimestamp: at, Reads: reads}).MarshalVT()
	return base64.RawURLEncoding.EncodeToString(packed), err
}

// CountLookupRead returns the rows that such a text adds to a transaction. It counts as one even if it has none.
// A checksum and a dot may stand before it.
func CountLookupRead(text string) int {
	packed, err := base64.RawURLEncoding.DecodeString(text[strings.IndexByte(text, '.')+1:])
	if err != nil {
		return 1 // It will not be decoded.
	}
	return max(CountRows(packed, (*Txn)(nil).ProtoReflect().Descriptor()), 1)
}

// DecodeLookupRead returns nil for a text that has anything but a time and reads.
func DecodeLookupRead(text string) *Txn {
	const readTimestamp, reads = 1, 2
	packed, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	for rest := packed; len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 || number != readTimestamp && number != reads {
			return nil
		}
		rest = rest[size:]
	}
	page := &Txn{}
	if page.UnmarshalVT(packed) != nil || page.ReadTimestamp == 0 {
		return nil
	}
	return page
}
