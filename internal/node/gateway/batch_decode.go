package gateway

import (
	"errors"
	"iter"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

var (
	callsField = (*api.Calls)(nil).ProtoReflect().Descriptor().Fields().ByName("calls").Number()
	getField   = (*api.Call)(nil).ProtoReflect().Descriptor().Fields().ByName("get").Number()

	errNoMessage = errors.New("a call must be a message")
)

// decoded is a message's calls. Most are plain gets, which would otherwise take most of a busy node's allocations. So a call
// whose get is peekable may point into the message, and lasts only until release. All others are in memory of their own.
type decoded struct {
	calls []*api.Call
	lent  [peekCalls]struct {
		call api.Call
		get  api.GetRequest
	}
	// used counts the lent.
	used int
}

var decodeds = sync.Pool{New: func() any { return new(decoded) }}

func decode(message []byte) (*decoded, error) {
	d := decodeds.Get().(*decoded)
	for field, err := range fieldsOf(message) {
		if err == nil && field.number == callsField {
			err = d.add(field)
		}
		if err != nil {
			return nil, api.Errorf(api.Code_INVALID, "the calls are not valid: %v", err)
		}
	}
	return d, nil
}

func (d *decoded) add(encoded field) error {
	if encoded.bytes == nil {
		return errNoMessage
	}
	if call := d.lend(encoded.bytes); call != nil {
		d.calls = append(d.calls, call)
		return nil
	}
	call := new(api.Call)
	d.calls = append(d.calls, call)
	return call.UnmarshalVT(encoded.bytes)
}

// lend returns nil for a call that needs memory of its own.
func (d *decoded) lend(encoded []byte) *api.Call {
	if d.used == len(d.lent) || !hasGet(encoded) {
		return nil
	}
	l := &d.lent[d.used]
	if l.call.Get = &l.get; l.call.UnmarshalVTUnsafe(encoded) != nil || !peekable(&l.get) {
		clear(d.lent[d.used:][:1])
		return nil
	}
	d.used++
	return &l.call
}

func (d *decoded) release() {
	clear(d.calls)
	clear(d.lent[:d.used])
	d.calls, d.used = d.calls[:0], 0
	decodeds.Put(d)
}

func hasGet(call []byte) bool {
	for field := range fieldsOf(call) {
		if field.number == getField {
			return true
		}
	}
	return false
}

// rowsIn counts the fields of the messages that lie some levels down in an encoded one.
func rowsIn(encoded []byte, depth int) (rows int) {
	if depth == 0 {
		return wire.Fields(encoded)
	}
	for field := range fieldsOf(encoded) {
		rows += rowsIn(field.bytes, depth-1)
	}
	return rows
}

// field is one of an encoded message. Its bytes are nil unless it is of a kind that has a length.
type field struct {
	number protowire.Number
	bytes  []byte
}

// fieldsOf ends with an error at the first field that is not valid.
func fieldsOf(encoded []byte) iter.Seq2[field, error] {
	return func(yield func(field, error) bool) {
		for rest := encoded; len(rest) > 0; {
			f, size := firstField(rest)
			if !yield(f, protowire.ParseError(size)) || size < 0 {
				return
			}
			rest = rest[size:]
		}
	}
}

// firstField returns a negative size for an error, as protowire does.
func firstField(encoded []byte) (f field, size int) {
	number, kind, size := protowire.ConsumeField(encoded)
	if f.number = number; size > 0 && kind == protowire.BytesType {
		_, _, tag := protowire.ConsumeTag(encoded)
		f.bytes, _ = protowire.ConsumeBytes(encoded[tag:])
	}
	return f, size
}
