package gateway_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// P10: a caller takes a silent node for dead, and would begin the same long stretch again at another.
func TestStreamsShowThatTheyAreGettingOnPastHiddenVersions(t *testing.T) {
	t.Parallel()
	db := servertest.Start(t, 1, func(c *server.Config) { c.Limits.PageScanned = 3 }).KV(0)
	seen, err := db.Put(t.Context(), keys.User([]byte("a")), nil)
	require.NoError(t, err)
	_, err = db.Update(t.Context(), func(tx *kv.Tx) (err error) {
		for i := 0; i < 50 && err == nil; i++ {
			err = tx.Put(keys.User(fmt.Append(nil, "hidden/", i)), nil)
		}
		return err
	})
	require.NoError(t, err)
	handler := gateway.Handler(db, admission.NewController(admission.Cost{}), gateway.Local{})
	for path, request := range map[string]string{
		"/v1/scan":    fmt.Sprintf(`{"as_of":"%d"}`, seen),
		"/v1/changes": fmt.Sprintf(`{"since":"%d","until":"%d"}`, seen-1, seen),
	} {
		w := hookedWriter{httptest.NewRecorder(), sync.OnceFunc(func() { time.Sleep(1100 * time.Millisecond) })}
		handler.ServeHTTP(w, httptest.NewRequest(http.MethodPost, path, strings.NewReader(request)))
		require.Regexp(t, `^ *\{"key":"a".*\}\n +\{"(done|resolved)"`, w.Body.String(), path)
	}
}
