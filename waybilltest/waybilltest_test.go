package waybilltest_test

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/waybilltest"
)

func TestEachClusterIsWholeAndItsOwn(t *testing.T) {
	c, other := waybilltest.Start(t), waybilltest.Start(t)
	file := filepath.Join(t.TempDir(), "events.csv")
	require.NoError(t, os.WriteFile(file, []byte("customer,seq\nacme/uk Ø+,10\n"), 0o600))
	_, err := c.DB.ImportFiles(t.Context(), []string{file}, waybill.ImportOptions{KeyTemplate: "ev/{customer:url}/{seq:020d}"})
	require.NoError(t, err)

	// An import's template makes the keys that a program does.
	key := waybill.NewKey("ev").Text("acme/uk Ø+").Number(10)
	_, err = c.DB.Get(t.Context(), key)
	require.NoError(t, err)
	_, err = other.DB.Get(t.Context(), key)
	require.ErrorIs(t, err, waybill.ErrNotFound)

	req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+c.HTTP+"/v1/count", strings.NewReader("{}"))
	require.NoError(t, err)
	resp, err := http.DefaultClient.Do(req)
	require.NoError(t, err)
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	require.NoError(t, err)
	require.JSONEq(t, `{"rows":1}`, string(answer))
}
