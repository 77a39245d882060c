// Package apijson defines the JSON that the command line and the HTTP API share.
//
// Timestamps are strings, because JSON numbers lose digits in most languages. Keys and values are
// strings too; bytes that are not UTF-8 go under the field's name with "_base64" added.
package apijson

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Object is a JSON object whose fields keep their order. Its methods append like the built-in.
type Object []field

type field struct {
	name  string
	value any
}

// With adds a field.
func (o Object) With(name string, value any) Object { return append(o, field{name, value}) }

// Bytes adds a key, a value or a span's bound.
func (o Object) Bytes(name string, b []byte) Object {
	if utf8.Valid(b) {
		return o.With(name, string(b))
	}
	return o.With(name+"_base64", b)
}

// Timestamp is a field that JSON has as a string of digits.
type Timestamp hlc.Timestamp

// MarshalText implements [encoding.TextMarshaler].
func (t Timestamp) MarshalText() ([]byte, error) { return strconv.AppendUint(nil, uint64(t), 10), nil }

// Time adds a timestamp.
func (o Object) Time(name string, t hlc.Timestamp) Object { return o.With(name, Timestamp(t)) }

// Fields yields the names and values, in order.
func (o Object) Fields() iter.Seq2[string, any] {
	return func(yield func(string, any) bool) {
		for _, f := range o {
			if !yield(f.name, f.value) {
				return
			}
		}
	}
}

// MarshalJSON implements [json.Marshaler].
func (o Object) MarshalJSON() ([]byte, error) {
	out := bytes.NewBufferString("{")
	values := newEncoder(out)
	for i, f := range o {
		if i > 0 {
			out.WriteByte(',')
		}
		out.WriteString(`"` + f.name + `":`)
		if err := values.Encode(f.value); err != nil {
			return nil, err
		}
		out.Truncate(out.Len() - 1) // the encoder's newline
	}
	out.WriteByte('}')
	return out.Bytes(), nil
}

func newEncoder(w io.Writer) *json.Encoder {
	encoder := json.NewEncoder(w)
	encoder.SetEscapeHTML(false)
	return encoder
}

// Write writes v as one line of JSON.
func Write(w io.Writer, v any) error {
	o, ok := v.(Object)
	if !ok {
		return newEncoder(w).Encode(v)
	}
	// An encoder would parse the object again, which is a third of the cost of a long listing.
	line, err := o.MarshalJSON()
	if err == nil {
		_, err = w.Write(append(line, '\n'))
	}
	return err
}

// Row is a line of a scan.
func Row(key, value []byte) Object { return make(Object, 0, 3).Bytes("key", key).Bytes("value", value) }

// Version is a line of a key's history.
func Version(t hlc.Timestamp, value []byte, deleted bool) Object {
	if deleted {
		return Object{}.Time("timestamp", t).With("deleted", true)
	}
	return Object{}.Time("timestamp", t).Bytes("value", value)
}

// Span is a span of bare keys, in which an unbounded end is empty.
func Span(from, to []byte) Object { return Object{}.Bytes("from", from).Bytes("to", to) }

// Window is a period that can be read or restored.
func Window(start, end hlc.Timestamp) Object { return Object{}.Time("start", start).Time("end", end) }

// Error is a failure.
func Error(err error) Object {
	e := api.AsError(err)
	body := Object{}.With("code", e.Code.Name()).With("message", shortened(e.Message))
	if e.Code == api.Code_NOT_COVERED {
		windows := make([]Object, len(e.Windows))
		for i, w := range e.Windows {
			windows[i] = Window(w.Start, w.End)
		}
		body = body.With("windows", windows)
	}
	var unknown interface{ TxnID() string }
	if errors.As(err, &unknown) {
		body = body.With("id", unknown.TxnID())
	}
	return Object{}.With("error", body)
}

// shortened leaves out the middle of a long message. That may quote a request, and nothing holds room for a refusal.
func shortened(message string) string {
	const kept = 4 << 10
	if len(message) <= 2*kept {
		return message
	}
	return strings.ToValidUTF8(message[:kept]+"…"+message[len(message)-kept:], "")
}
