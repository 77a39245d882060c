package kvservice_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// stream opens a client's request stream without a router.
func (c *cluster) stream() rawStream {
	stream, err := rpc.OpenStream(c.t.Context(), address(1), rpc.ClientRequests, c.options(client))
	require.NoError(c.t, err)
	require.NoError(c.t, stream.Recv(&wire.ResponseBatch{}))
	return rawStream{stream}
}

type rawStream struct{ *rpc.Stream }

func (s rawStream) Recv() (*wire.ResponseBatch, error) {
	in := &wire.ResponseBatch{}
	return in, s.Stream.Recv(in)
}

func commitWith(edit func(*wire.Commit)) *wire.Request {
	commit := increment("a", 1)
	edit(commit)
	return &wire.Request{Key: key("a"), Commit: commit}
}

func writing(writes ...*wire.Write) *wire.Request {
	return commitWith(func(c *wire.Commit) { c.Txn.Writes = writes })
}

// txnOfSize returns a transaction whose keys and values come to size bytes.
func txnOfSize(size int) *wire.Request {
	var writes []*wire.Write
	for i := 0; size > 0; i++ {
		value := make([]byte, min(size-2, api.MaxValueBytes))
		writes = append(writes, &wire.Write{Key: key(fmt.Sprintf("%02d", i)), Value: value})
		size -= 2 + len(value)
	}
	return writing(writes...)
}

func TestMalformedRequestsNeverReachTheStore(t *testing.T) {
	unordered := rows.Append(rows.Append(nil, rows.Entry{Key: key("b")}), rows.Entry{Key: key("a")})
	ingest := func(block []byte) *wire.Request {
		return &wire.Request{Key: key("a"), End: key("z"), ImportStep: &wire.ImportStep{Import: 1, Step: wire.ImportStep_INGEST, Block: block}}
	}
	requests := map[string]*wire.Request{
		"no operation":     {Key: key("a")},
		"two operations":   {Key: key("a"), Get: &wire.Get{}, History: &wire.History{}},
		"no key":           {Get: &wire.Get{}},
		"empty key":        get(""),
		"long key":         get(string(bytes.Repeat([]byte("k"), api.MaxKeyBytes+1))),
		"get of a span":    {Key: key("a"), End: key("b"), Get: &wire.Get{}},
		"huge timestamp":   {Key: key("a"), Get: &wire.Get{Timestamp: 1 << 63}},
		"endless scan":     {Key: key("a"), Scan: &wire.Scan{}},
		"backward span":    {Key: key("b"), End: key("a"), Scan: &wire.Scan{}},
		"backward refresh": {Key: key("a"), Refresh: &wire.Refresh{From: 2, To: 1}},
		"nameless settle":  {Key: key("a"), Settle: &wire.Settle{}},
		"nameless commit":  commitWith(func(c *wire.Commit) { c.Id = nil }),
		"wrong anchor":     commitWith(func(c *wire.Commit) { c.Id.Anchor = key("b") }),
		"no transaction":   commitWith(func(c *wire.Commit) { c.Txn = nil }),
		"untimed reads":    commitWith(func(c *wire.Commit) { c.Txn.Reads = []*wire.Span{{Start: key("a")}} }),
		"keyless write":    writing(&wire.Write{}),
		"unknown write":    writing(&wire.Write{Key: key("a"), Kind: 9}),
		"written twice":    writing(&wire.Write{Key: key("b")}, &wire.Write{Key: key("a")}, &wire.Write{Key: key("b")}),
		"long value":       writing(&wire.Write{Key: key("a"), Value: make([]byte, api.MaxValueBytes+1)}),
		"long transaction": txnOfSize(api.MaxTxnBytes + 1),
		"bare prepare":     {Key: key("a"), Prepare: &wire.Prepare{}},
		"reserved ID":      {Key: key("a"), Split: &wire.Split{Range: 1}},
		"unordered block":  ingest(unordered),
		"cut-off block":    ingest(unordered[:3]),
	}
	simulate(t, func(c *cluster) {
		for name, req := range requests {
			for _, r := range []*route.Router{c.open(1), c.nodes[1].router} {
				_, err := r.Do(c.t.Context(), req)
				require.True(c.t, api.HasCode(err, api.Code_INVALID), "%s: %v", name, err)
			}
		}
		require.Zero(c.t, c.takeRequests())
		_, err := c.open(1).Do(c.t.Context(), txnOfSize(api.MaxTxnBytes))
		require.NoError(c.t, err)
	})
}

func TestClientsKeepToTheirOwnKeysAndOperations(t *testing.T) {
	system := keys.System("job", []byte("1"))
	attempt := &wire.Attempt{Nonce: 1}
	id := increment("a", 1).Id
	requests := map[string]*wire.Request{
		"system read":      {Key: system, Get: &wire.Get{}},
		"scan from below":  {Key: keys.Txns.Start, End: key("a"), Scan: &wire.Scan{}},
		"system write":     writing(&wire.Write{Key: system}),
		"system get":       commitWith(func(c *wire.Commit) { c.Txn.Gets = [][]byte{system} }),
		"system condition": commitWith(func(c *wire.Commit) { c.Txn.Conditions = []*wire.Condition{{Key: system}} }),
		"system anchor":    {Key: system, Settle: &wire.Settle{Id: &wire.TxnID{Anchor: system}}},
		"chosen timestamp": commitWith(func(c *wire.Commit) { c.MinTimestamp = 1 }),
		"attempt":          commitWith(func(c *wire.Commit) { c.Attempt = attempt }),
		"prepare":          {Key: key("a"), Prepare: &wire.Prepare{Id: id, Attempt: attempt, Txn: &wire.Txn{}}},
		"resolve":          {Key: key("a"), Resolve: &wire.Resolve{Attempt: 1}},
		"split":            {Key: key("a"), Split: &wire.Split{Range: 9}},
	}
	simulate(t, func(c *cluster) {
		stream := c.stream()
		for name, req := range requests {
			for _, batch := range []*wire.RequestBatch{{Requests: []*wire.Request{req}}, {Forwarded: []*wire.Request{req}}} {
				require.NoError(c.t, stream.Send(batch))
				in, err := stream.Recv()
				require.NoError(c.t, err)
				require.Equal(c.t, api.Code_PERMISSION_DENIED, in.Responses[0].Error.GetCode(), name)
			}
		}
		require.Zero(c.t, c.takeRequests())
	})
}
