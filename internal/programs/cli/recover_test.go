package cli_test

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/rescue"
)

// The own IDs have lost their majority, and the users' keys will have to be restored.
func TestRecoveryRisksRepeatsOnlyIfAllowed(t *testing.T) {
	own := &wire.Descriptor{Id: 1, Generation: 1, Start: keys.All.Start, End: keys.Users.Start, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}
	survey, err := json.Marshal(&rescue.Survey{
		Version: 4, Store: 1, Members: []wire.StoreID{1, 2, 3}, Replicas: []*rescue.Replica{{Store: 1, Descriptors: []*wire.Descriptor{own}}},
	})
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "survey.json")
	require.NoError(t, os.WriteFile(file, survey, 0o600))
	off := hangingUp(t)
	preview := func(flags ...string) []string {
		return append([]string{"recover", "apply", file, "--store", t.TempDir(), "--lost", "2,3", "--lost-at", "2=" + off + ",3=" + off}, flags...)
	}

	s := silentShell(t)
	require.Contains(t, s.fails(1, "refused", preview("--keep-partial")...), "--allow-repeats")
	_, said := s.run(0, preview("--keep-partial", "--allow-repeats")...)
	require.Contains(t, said, "nothing was changed")
	require.Contains(t, said, "--lost-are-off")
	require.Contains(t, s.fails(1, "refused", preview("--keep-partial", "--allow-repeats", "--yes")...), "add --lost-are-off")
}

// hangingUp returns an address with no program behind it.
func hangingUp(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
		}
	}()
	return listener.Addr().String()
}
