package route

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Field numbers in wire.RequestBatch, ResponseBatch, Request and Response. Batches are put together and
// taken apart by hand, so that each caller can encode and decode its own part.
const (
	requestsField  = 1
	forwardedField = 2
	pingField      = 3
	responsesField = 1
	idField        = 1
	timeoutField   = 14

	timeoutBytes = 6 // at most
)

// appendTo adds the request to an encoded batch. The ID goes after the request's own fields, where it
// overrides any that they have.
func (w *waiter) appendTo(batch []byte, id uint64) []byte {
	field := protowire.Number(requestsField)
	if w.forward {
		field = forwardedField
	}
	batch = protowire.AppendTag(batch, field, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(len(w.encoded)+protowire.SizeTag(idField)+protowire.SizeVarint(id)))
	return appendNumber(append(batch, w.encoded...), idField, id)
}

func appendNumber(message []byte, field protowire.Number, n uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(message, field, protowire.VarintType), n)
}

func appendPing(batch []byte) []byte { return appendNumber(batch, pingField, 1) }

func appendTimeout(request []byte, ms uint32) []byte {
	if ms == 0 {
		return request
	}
	return appendNumber(request, timeoutField, uint64(ms))
}

// answer is one response in a frame.
type answer struct {
	id      uint64
	encoded []byte
	waiter  *waiter
}

var errGarbled = errors.New("the node sent a malformed response")

// splitBatch appends a frame's responses to answers, and decodes the rest of it into news.
func splitBatch(answers []answer, frame []byte, news *wire.ResponseBatch) ([]answer, error) {
	for startsWith(frame, responsesField, protowire.BytesType) {
		encoded, n := protowire.ConsumeBytes(frame[1:])
		if n < 0 || !startsWith(encoded, idField, protowire.VarintType) {
			return nil, errGarbled
		}
		id, _ := protowire.ConsumeVarint(encoded[1:]) // a malformed one is zero, which no waiter has
		answers, frame = append(answers, answer{id: id, encoded: encoded}), frame[1+n:]
	}
	return answers, news.UnmarshalVT(frame)
}

// startsWith is for fields whose tags take one byte.
func startsWith(message []byte, field protowire.Number, kind protowire.Type) bool {
	return len(message) > 0 && uint64(message[0]) == protowire.EncodeTag(field, kind)
}

// decode returns a response that points into encoded, which saves copying each row.
func decode(encoded []byte) reply {
	both := &struct { // one allocation
		resp wire.Response
		rows [1]*wire.Row
	}{}
	resp := &both.resp
	resp.Rows = both.rows[:0]
	if err := resp.UnmarshalVTUnsafe(encoded); err != nil {
		return reply{sent: true, err: api.Errorf(api.Code_UNAVAILABLE, "%v: %v", errGarbled, err)}
	}
	// Callers may append to what they get, and routes outlive the response.
	resp.Resume, resp.Bound, resp.Block = slices.Clip(resp.Resume), slices.Clip(resp.Bound), slices.Clip(resp.Block)
	for _, row := range resp.Rows {
		row.Key, row.Value = slices.Clip(row.Key), slices.Clip(row.Value)
	}
	for i, route := range resp.Routes {
		resp.Routes[i] = route.CloneVT()
	}
	return reply{resp: resp}
}
