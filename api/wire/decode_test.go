package wire

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func commonRequests() []*Request {
	key, id := []byte("key"), &TxnID{Anchor: []byte("anchor"), Born: 1, Nonce: 2}
	txn := &Txn{
		ReadTimestamp: 3, LockOwner: 4, Claim: &Claim{Since: 5}, Reads: []*Span{{Start: key}},
		Conditions: []*Condition{{Key: key, Value: []byte("old")}},
		Writes:     []*Write{{Key: key, Value: []byte("new")}, {Key: []byte("other"), Kind: Write_DELETE}},
	}
	return []*Request{
		{Id: 1, Key: key, Get: &Get{LockOwner: 4}, TimeoutMs: 9},
		{Id: 2, Key: key, End: []byte("l"), Scan: &Scan{Limit: 5, Reverse: true}},
		{Id: 3, Key: key, Commit: &Commit{Id: id, Txn: txn, Digest: []byte("digest"), Since: 6}, Urgent: true},
		{Id: 4, Key: key, Prepare: &Prepare{Id: id, Attempt: &Attempt{Nonce: 7}, Txn: txn, Alone: true}},
	}
}

func bytesOf(tb testing.TB, m proto.Message) []byte {
	encoded, err := proto.Marshal(m)
	require.NoError(tb, err)
	return encoded
}

func TestACommonRequestTakesTwoAllocations(t *testing.T) {
	for _, req := range commonRequests() {
		encoded := bytesOf(t, req)
		require.LessOrEqual(t, testing.AllocsPerRun(20, func() { _, _ = DecodeRequest(encoded) }), 2.0, req)
	}
}

func TestAnEmptyCommitGetsNoRoom(t *testing.T) {
	req, err := decodeOperation(requestCommit, nil)
	require.NoError(t, err)
	require.Nil(t, req)
}

func FuzzDecodeRequestAgreesWithTheGeneratedDecoder(f *testing.F) {
	others := []*Request{{}, {Commit: &Commit{}}, {Prepare: &Prepare{Txn: &Txn{}}}, {Resolve: &Resolve{}}, {Key: make([]byte, compactBytes), Get: &Get{}}}
	all := slices.Concat(commonRequests(), others)
	for _, req := range all {
		// A field that comes again is merged with the first, and lists then outgrow their room.
		for _, more := range all {
			f.Add(slices.Concat(bytesOf(f, req), bytesOf(f, more), bytesOf(f, more)))
		}
	}
	for commit := bytesOf(f, all[2]); len(commit) > 0; commit = commit[:len(commit)-1] {
		f.Add(commit)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		want, frame := &Request{}, bytes.Clone(encoded)
		got, err := DecodeRequest(frame)
		clear(frame)
		if want.UnmarshalVT(encoded) != nil {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		require.True(t, proto.Equal(want, got), "%v, not %v", got, want)
	})
}
