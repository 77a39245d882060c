package gateway

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// message is what the calls that came together hold of the budget. The last of them to end gives that back.
type message struct {
	holding
	users atomic.Int32
	// large says that it holds bytes, and perhaps rows, for as long as any of its calls runs.
	large bool
	// refused says why some calls were not decoded. Those have only what skim keeps.
	refused map[*api.Call]error
}

func (m *message) done() {
	if m.users.Add(-1) == 0 {
		m.release()
	}
}

// receive reads calls once there is room for their bytes, and decodes them once there is room for their rows. A lack of
// room refuses calls, and only a broken message or stream is an error.
func (m *message) receive(ctx context.Context, request rpc.Unread) ([]*api.Call, error) {
	if refusal := m.takeRequest(ctx, request); refusal != nil {
		return m.refuse(&unreadReader{ctx, request}, request.Size, refusal)
	}
	m.large = m.holdsMemory()
	data, err := m.read(ctx, request)
	switch {
	case err != nil:
		return nil, err
	case wire.Fields(data) > maxBatchCalls:
		return nil, errManyCalls
	case len(data) <= smallBytes:
		return decodeCalls(data)
	}
	return m.decodeLarge(ctx, data)
}

func (m *message) decodeLarge(ctx context.Context, data []byte) (calls []*api.Call, err error) {
	type encodedCall struct {
		data    []byte
		refusal error
	}
	var each []encodedCall
	allRows := 0
	for len(data) > 0 {
		_, _, size := protowire.ConsumeField(data)
		if size < 0 {
			return nil, notCalls(protowire.ParseError(size))
		}
		rows := wire.CountRows(data[:size], (*api.Calls)(nil).ProtoReflect().Descriptor()) - 1 // The call itself is no row.
		refusal := m.checkRows(rows)
		if refusal == nil {
			allRows += max(rows, 0)
		}
		each, data = append(each, encodedCall{data[:size], refusal}), data[size:]
	}
	noRoom := m.takeRows(ctx, allRows)
	for _, call := range each {
		var one []*api.Call
		if refusal := cmp.Or(call.refusal, noRoom); refusal != nil {
			one, err = m.refuse(bytes.NewReader(call.data), len(call.data), refusal)
		} else {
			one, err = decodeCalls(call.data)
		}
		if err != nil {
			return nil, err
		}
		calls = append(calls, one...)
	}
	return calls, nil
}

func decodeCalls(data []byte) ([]*api.Call, error) {
	var calls api.Calls
	if err := calls.UnmarshalVT(data); err != nil {
		return nil, notCalls(err)
	}
	return calls.Calls, nil
}

func notCalls(err error) error {
	return api.Errorf(api.Code_INVALID, "the calls are not valid: %v", err)
}

func (m *message) refuse(encoded io.Reader, size int, refusal error) ([]*api.Call, error) {
	calls, err := skim(encoded, size)
	if m.refused == nil {
		m.refused = map[*api.Call]error{}
	}
	for _, call := range calls {
		m.refused[call] = refusal
	}
	return calls, err
}
