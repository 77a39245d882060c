package cli_test

import (
	"encoding/json"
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
		Version: 2, Store: 1, Members: []wire.StoreID{1, 2, 3}, Replicas: []*rescue.Replica{{Store: 1, Descriptors: []*wire.Descriptor{own}}},
	})
	require.NoError(t, err)
	file := filepath.Join(t.TempDir(), "survey.json")
	require.NoError(t, os.WriteFile(file, survey, 0o600))
	preview := func(flags ...string) []string {
		return append([]string{"recover", "apply", file, "--store", t.TempDir(), "--lost", "2,3"}, flags...)
	}

	s := silentShell(t)
	require.Contains(t, s.fails(1, "refused", preview("--keep-partial")...), "--allow-repeats")
	_, said := s.run(0, preview("--keep-partial", "--allow-repeats")...)
	require.Contains(t, said, "nothing was changed")
	_, said = s.run(2, preview("--whole", "--allow-repeats")...)
	require.Contains(t, said, "allow-repeats")
}
