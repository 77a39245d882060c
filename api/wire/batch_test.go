package wire_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func requestBatch() (encoded []byte, requests []*wire.Request) {
	requests = []*wire.Request{
		{Id: 1, Key: []byte("plain"), TimeoutMs: 300, Get: &wire.Get{Timestamp: 7}},
		{Id: 300, Key: []byte("locking"), TimeoutMs: 300, Get: &wire.Get{LockOwner: 9}},
		{Id: 3, Key: []byte("forwarded"), TimeoutMs: 300, Get: &wire.Get{}},
	}
	var d wire.Draft
	for i, req := range requests {
		d.Set(req, 300, i == 2)
		encoded = d.AppendTo(encoded, req.Id)
	}
	return wire.AppendPing(encoded), requests
}

func TestRequestBatchMadeByHandIsTheSameMessage(t *testing.T) {
	encoded, requests := requestBatch()
	split, decoded := &wire.RequestBatch{}, &wire.RequestBatch{}
	require.NoError(t, split.Split(encoded, nil))
	require.NoError(t, decoded.UnmarshalVT(encoded))
	require.Equal(t, decoded, split)
	require.True(t, split.Ping)
	require.Equal(t, requests, []*wire.Request{wire.ParseGet(split.Gets[0]).Request(), split.Requests[0], split.Forwarded[0]})
}

func responseBatch(t testing.TB, found wire.Found) []byte {
	encoded := found.AppendTo(nil, 5)
	for _, resp := range []*wire.Response{{Id: 300, Timestamp: 1}, {Id: 7, Redirect: true}} {
		bytes, err := resp.MarshalVT()
		require.NoError(t, err)
		encoded = append(wire.AppendResponseHeader(encoded, len(bytes)), bytes...)
	}
	news, err := (&wire.ResponseBatch{Clock: 8}).MarshalVT()
	require.NoError(t, err)
	return append(encoded, news...)
}

func TestAnswersComeApart(t *testing.T) {
	found, news := wire.Found{ReadAt: 2, Timestamp: 1, Deleted: true, Value: []byte("v")}, &wire.ResponseBatch{}
	answers, err := wire.SplitAnswers(nil, responseBatch(t, found), news)
	require.NoError(t, err)
	require.Equal(t, &wire.ResponseBatch{Clock: 8}, news)
	require.Equal(t, found, answers[0].Found())
	for i := range answers {
		answers[i].Bytes = nil
	}
	require.Equal(t, []wire.Answer{{ID: 5, IsFound: true}, {ID: 300}, {ID: 7}}, answers)
}

func TestResponseDecodesWithOrWithoutRoom(t *testing.T) {
	want := &wire.Response{Id: 1, Resume: []byte("r"), Rows: []*wire.Row{{Key: []byte("a"), Timestamp: 1}, {Deleted: true}}}
	encoded, err := want.MarshalVT()
	require.NoError(t, err)
	for _, room := range [][]wire.Row{nil, {{Deleted: true}, {Timestamp: 9}}} {
		got := &wire.Response{}
		require.NoError(t, got.Decode(encoded, room))
		require.Equal(t, want, got)
	}
}

func FuzzBatches(f *testing.F) {
	requests, _ := requestBatch()
	f.Add(requests)
	f.Add(responseBatch(f, wire.Found{}))
	f.Add([]byte{0xa2, 0x00, 0x01, 0x00}) // a short get, under a tag that is spelt in two bytes
	f.Fuzz(func(_ *testing.T, frame []byte) {
		if batch := new(wire.RequestBatch); batch.Split(frame, nil) == nil {
			for _, get := range batch.Gets {
				wire.ParseGet(get)
			}
		}
		answers, _ := wire.SplitAnswers(nil, frame, &wire.ResponseBatch{})
		for _, a := range answers {
			if a.IsFound {
				a.Found()
			} else {
				_ = new(wire.Response).Decode(a.Bytes, nil)
			}
		}
	})
}
