package apijson

import (
	"io"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// parser converts the fields of a decoded request, and keeps the first error.
type parser struct{ err error }

func (p *parser) fail(format string, args ...any) {
	if p.err == nil {
		p.err = invalid(format, args...)
	}
}

// bytes returns the value of a field or of its base64 twin, or nil if neither is there.
func (p *parser) bytes(name string, text *string, encoded []byte) []byte {
	if text == nil {
		return encoded
	}
	if encoded != nil {
		p.fail("give %s or %s_base64, not both", name, name)
	}
	return []byte(*text)
}

func (p *parser) time(text *string) (t hlc.Timestamp) {
	if text != nil && p.err == nil {
		t, p.err = ParseTime(*text, time.Now())
	}
	return t
}

type keyFields struct {
	Key       *string `json:"key"`
	KeyBase64 []byte  `json:"key_base64"`
}

func (p *parser) key(f keyFields) []byte {
	key := p.bytes("key", f.Key, f.KeyBase64)
	if key == nil {
		p.fail(`the field "key" is missing`)
	}
	return key
}

type spanFields struct {
	Prefix       *string `json:"prefix"`
	PrefixBase64 []byte  `json:"prefix_base64"`
	From         *string `json:"from"`
	FromBase64   []byte  `json:"from_base64"`
	To           *string `json:"to"`
	ToBase64     []byte  `json:"to_base64"`
}

func (p *parser) span(f spanFields) *api.KeySpan {
	prefix := p.bytes("prefix", f.Prefix, f.PrefixBase64)
	from, to := p.bytes("from", f.From, f.FromBase64), p.bytes("to", f.To, f.ToBase64)
	if len(prefix) == 0 {
		return &api.KeySpan{From: from, To: to}
	}
	if len(from) > 0 || len(to) > 0 {
		p.fail("give a prefix, or from and to, not both")
	}
	return &api.KeySpan{From: prefix, To: keys.Bare(span.Prefix(keys.User(prefix)).End)}
}

// ReadGet reads {"key", "keys", "as_of", "stamp"}. It asks admit for room before it decodes all the keys.
func ReadGet(r io.Reader, admit func(rows int) error) (*api.GetRequest, error) {
	size := func(get *api.GetRequest) (rows, bytes int) { return txnSize(&api.TxnRequest{Gets: get.Keys}) }
	req, err := readAdmitted(r, []string{"keys"}, readGetPiece, size, admit)
	if err == nil && req.Key == nil && len(req.Keys) == 0 {
		return nil, invalid(`the field "key" is missing`)
	}
	return req, err
}

func readGetPiece(r io.Reader) (*api.GetRequest, error) {
	var in struct {
		keyFields
		Keys  []keyFields `json:"keys"`
		AsOf  *string     `json:"as_of"`
		Stamp string      `json:"stamp"`
	}
	p := parser{decode(r, &in)}
	req := &api.GetRequest{Key: p.bytes("key", in.Key, in.KeyBase64), Keys: p.keys(in.Keys), AsOf: p.time(in.AsOf), Stamp: in.Stamp}
	return req, p.err
}

// ReadCount reads {"prefix", "from", "to", "as_of", "stamp"}.
func ReadCount(r io.Reader) (*api.CountRequest, error) {
	var in struct {
		spanFields
		AsOf  *string `json:"as_of"`
		Stamp string  `json:"stamp"`
	}
	p := parser{decode(r, &in)}
	req := &api.CountRequest{Span: p.span(in.spanFields), AsOf: p.time(in.AsOf), Stamp: in.Stamp}
	return req, p.err
}

// ReadScan reads {"prefix", "from", "to", "as_of", "stamp", "limit", "reverse", "with_cursor", "of_present"}.
func ReadScan(r io.Reader) (*api.ScanRequest, error) {
	var in struct {
		spanFields
		AsOf    *string `json:"as_of"`
		Stamp   string  `json:"stamp"`
		Limit   uint32  `json:"limit"`
		Reverse bool    `json:"reverse"`
		Cursor  bool    `json:"with_cursor"`
		Present bool    `json:"of_present"`
	}
	p := parser{decode(r, &in)}
	req := &api.ScanRequest{
		Span: p.span(in.spanFields), AsOf: p.time(in.AsOf), Stamp: in.Stamp, Limit: in.Limit, Reverse: in.Reverse, WithCursor: in.Cursor, OfPresent: in.Present,
	}
	return req, p.err
}

// ReadTxnStatus reads {"id"}.
func ReadTxnStatus(r io.Reader) (*api.TxnStatusRequest, error) {
	var in struct {
		ID string `json:"id"`
	}
	err := decode(r, &in)
	return &api.TxnStatusRequest{Id: in.ID}, err
}
