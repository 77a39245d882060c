package wire

import (
	"bytes"
	"encoding/base64"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/tallowmere/waybill/api"
)

func inField(number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), value)
}

// eachList calls visit with a message for each list that the type can hold, in which that list has so many empty items.
func eachList(of protoreflect.MessageDescriptor, items int, outer []protoreflect.FullName, visit func(path string, encoded []byte)) {
	if slices.Contains(outer, of.FullName()) {
		return
	}
	for i := range of.Fields().Len() {
		field := of.Fields().Get(i)
		if field.Cardinality() == protoreflect.Repeated {
			visit(string(field.Name()), bytes.Repeat(inField(field.Number(), nil), items))
		}
		if field.Message() != nil {
			eachList(field.Message(), items, append(outer, of.FullName()), func(path string, encoded []byte) {
				visit(string(field.Name())+"."+path, inField(field.Number(), encoded))
			})
		}
	}
}

// Bug 4031.
func TestEveryListOfEveryRequestIsCounted(t *testing.T) {
	const items = 100
	var seen []string
	for _, name := range []string{api.KV_ServiceDesc.ServiceName, api.Batch_ServiceDesc.ServiceName, Lookups_ServiceDesc.ServiceName} {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(name))
		require.NoError(t, err)
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			request := methods.Get(i).Input()
			eachList(request, items, nil, func(path string, encoded []byte) {
				seen = append(seen, path)
				require.InDelta(t, items+1, CountRows(encoded, request), 1, "%s: %s", request.Name(), path)
			})
		}
	}
	require.Contains(t, seen, "calls.step.lookup.pending")
}

func TestWhatIsPackedOrDamagedCountsAsWhatItCouldBecome(t *testing.T) {
	const writes, indexes = 5, 75
	txn, many := (*Txn)(nil).ProtoReflect().Descriptor(), bytes.Repeat(inField(writes, nil), 1000)
	require.Equal(t, 1001, CountRows(inField(indexes, make([]byte, 8000)), txn))

	// The generated decoder cuts this field's number to 32 bits, and goes on.
	hidden := slices.Concat(protowire.AppendVarint(nil, (1<<32+writes)<<3|uint64(protowire.BytesType)), []byte{0}, many)
	var decoded Txn
	require.NoError(t, decoded.UnmarshalVT(hidden))
	require.GreaterOrEqual(t, CountRows(hidden, txn), decoded.Rows())
}

func TestLookupsReadIsCountedAndHasOnlyReads(t *testing.T) {
	text, err := EncodeLookupRead(7, slices.Repeat([]*Span{{Start: []byte("uk")}}, 50))
	require.NoError(t, err)
	request := &api.TxnRequest{ReadLookups: []string{text, text}}
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, 100, CountRows(encoded, request.ProtoReflect().Descriptor()))
	require.Len(t, DecodeLookupRead(text).Reads, 50)
	require.Equal(t, 50, CountLookupRead("0a1b2c3d."+text))

	withWrites, err := (&Txn{ReadTimestamp: 7, Writes: []*Write{{}}}).MarshalVT()
	require.NoError(t, err)
	require.Nil(t, DecodeLookupRead(base64.RawURLEncoding.EncodeToString(withWrites)))
}
