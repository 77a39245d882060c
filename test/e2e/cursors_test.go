package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

// partLine has a version's key, a cursor, or a key and the cursor after it.
type partLine struct{ Key, Cursor string }

// A partReader reads one of feedParts parts of all keys, from a cursor to the present.
type partReader func(t *testing.T, n *dev.Node, part uint32, cursor string) []partLine

const feedParts = 4

func partByGo(t *testing.T, n *dev.Node, part uint32, cursor string) (lines []partLine) {
	db, err := waybill.Open(t.Context(), []string{n.Address})
	require.NoError(t, err)
	defer db.Close()
	for event, err := range db.Feed(t.Context(), waybill.Span{}, waybill.FeedOptions{Cursor: waybill.Cursor(cursor), Part: waybill.Part{Index: part, Of: feedParts}}) {
		require.NoError(t, err)
		lines = append(lines, partLine{string(event.Key), string(event.Cursor)})
	}
	return lines
}

func partByGRPC(t *testing.T, n *dev.Node, part uint32, cursor string) (lines []partLine) {
	conn, err := grpc.NewClient(n.Address, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer conn.Close()
	stream, err := api.NewKVClient(conn).Feed(t.Context(), &api.ChangesRequest{Cursor: cursor, Part: part, Parts: feedParts})
	require.NoError(t, err)
	for {
		resp, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return lines
		}
		require.NoError(t, err)
		for _, v := range resp.Versions {
			lines = append(lines, partLine{Key: string(v.Key)})
		}
		lines = append(lines, partLine{Cursor: resp.Cursor})
	}
}

func partByHTTP(t *testing.T, n *dev.Node, part uint32, cursor string) []partLine {
	resp, err := http.Post("http://"+n.HTTP+"/v1/changes", "application/json", strings.NewReader(fmt.Sprintf(`{"cursor":%q,"part":"%d/%d"}`, cursor, part, feedParts)))
	require.NoError(t, err)
	defer resp.Body.Close()
	require.Equal(t, http.StatusOK, resp.StatusCode)
	return decodeFeed(t, resp.Body)
}

func partByCommand(t *testing.T, n *dev.Node, part uint32, cursor string) []partLine {
	p := start(t, "changes", "--endpoints", n.Address, "--json", "--cursor", cursor, "--part", fmt.Sprintf("%d/%d", part, feedParts)).requireExit(0)
	return decodeFeed(t, strings.NewReader(p.stdout.String()))
}

func decodeFeed(t *testing.T, text io.Reader) (lines []partLine) {
	for decoder := json.NewDecoder(text); decoder.More(); {
		var line partLine
		require.NoError(t, decoder.Decode(&line))
		lines = append(lines, line)
	}
	return lines
}

// Four consumers share an import, each through another interface. Each stops at its first cursor, and goes on at another node.
func TestPartsResumeWithinAnImportThroughEveryInterface(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	db, err := c.Open(t.Context())
	require.NoError(t, err)
	defer db.Close()
	var scanned partLine
	start(t, "scan", "--endpoints", c.Nodes[0].Address, "--with-cursor", "--json").requireExit(0).decode(&scanned)
	var want, got []string
	for i := range 120_000 {
		want = append(want, fmt.Sprintf("k%06d", i))
	}
	require.NoError(t, db.Split(t.Context(), []byte("k05"), []byte("k11")))
	_, err = db.ImportRows(t.Context(), func(yield func(waybill.Row, error) bool) {
		for _, key := range want {
			if !yield(waybill.Row{Key: []byte(key)}, nil) {
				return
			}
		}
	}, waybill.ImportOptions{})
	require.NoError(t, err)

	for i, read := range [feedParts]partReader{partByGo, partByGRPC, partByHTTP, partByCommand} {
		lines := read(t, c.Nodes[0], uint32(i+1), scanned.Cursor)
		stop := slices.IndexFunc(lines, func(line partLine) bool { return line.Cursor != "" })
		require.True(t, 1000 < stop && stop < len(lines)-1000, "part %d has its first cursor at line %d of %d", i+1, stop, len(lines))
		for _, line := range slices.Concat(lines[:stop+1], read(t, c.Nodes[1], uint32(i+1), lines[stop].Cursor)) {
			if line.Key != "" {
				got = append(got, line.Key)
			}
		}
	}
	slices.Sort(got)
	require.True(t, slices.Equal(want, got), "%d keys came", len(got))
}
