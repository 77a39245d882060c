package gateway_test

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func openSmallNode(t *testing.T) *batch {
	t.Parallel()
	c := servertest.Start(t, 1, func(c *server.Config) {
		c.Limits.Admission = admission.DefaultLimit
		c.Limits.Admission.Bytes, c.Limits.Admission.Rows = 16<<20, 10_000
	})
	return openBatch(t, c.Endpoints()[0])
}

// Bug 1376.
func TestCallOfTooManyRowsIsRefusedAlone(t *testing.T) {
	b := openSmallNode(t)
	open, doomed := b.step(&api.Step{Writes: put("a", nil)}).Id, b.step(&api.Step{Writes: put("b", nil)}).Id
	var many []*api.TxnRequest_Write
	for i := range 30_000 {
		many = append(many, put(strconv.Itoa(i), nil)...)
	}
	answers := b.all(&api.Call{Txn: &api.TxnRequest{Writes: many}}, getCall("a"), &api.Call{Step: &api.Step{Transaction: doomed, Writes: many}})
	require.Equal(t, api.Code_INVALID, answers[0].Error.GetCode())
	require.Nil(t, answers[1].Error)
	require.Equal(t, api.Code_INVALID, answers[2].Error.GetCode())
	require.NotNil(t, b.all(&api.Call{Step: &api.Step{Transaction: doomed, Commit: true}})[0].Error)
	b.step(&api.Step{Transaction: open, Commit: true})
	require.EqualValues(t, 1, b.ok(&api.Call{Count: &api.CountRequest{}}).Count)
}

// Bug 1377.
func TestTransactionTakesRoomForWhatItHolds(t *testing.T) {
	b, value := openSmallNode(t), make([]byte, api.MaxValueBytes)
	open := b.step(&api.Step{}).Id
	for range 20 {
		b.step(&api.Step{Transaction: open, Writes: put("a", value), Keys: list("b")})
	}
	var refusal *api.Error
	for i := 0; refusal == nil; i++ {
		refusal = b.all(&api.Call{Step: &api.Step{Transaction: open, Writes: put(strconv.Itoa(i), value)}})[0].Error
	}
	require.Equal(t, api.Code_INVALID, refusal.Code)
	require.Contains(t, refusal.Message, "this node's memory")
}

// Bug 4031.
func TestRowsAreCountedWhereverTheyLie(t *testing.T) {
	b := openSmallNode(t)
	const rows = 30_000
	read, err := wire.EncodeLookupRead(1, slices.Repeat([]*wire.Span{{Start: []byte("uk")}}, rows))
	require.NoError(t, err)
	for name, call := range map[string]*api.Call{
		"pending writes": {Step: &api.Step{ReadOnly: true, Lookup: &api.LookupRequest{Pending: slices.Repeat(put("", nil), rows)}}},
		"values":         {Step: &api.Step{ReadOnly: true, Lookup: &api.LookupRequest{Equals: make([]string, rows)}}},
		"lookups' reads": {Txn: &api.TxnRequest{ReadTimestamp: 1, ReadLookups: []string{read}}},
	} {
		require.Contains(t, b.all(call)[0].Error.GetMessage(), "that this node's memory allows", name)
	}
}
