package blob_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob"
)

func TestDeleteUsesBatchesAndTakesNoWordButTheServersForThem(t *testing.T) {
	setCredentials(t, "")
	for name, c := range map[string]struct {
		status   int
		answer   string
		requests int32
	}{
		"batches":         {0, "", 1},
		"no batches":      {http.StatusNotImplemented, "<Error><Code>NotImplemented</Code></Error>", 4},
		"an empty answer": {http.StatusOK, "<DeleteResult/>", 4},
	} {
		t.Run(name, func(t *testing.T) {
			var requests atomic.Int32
			store := serve(t, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				if r.Method == http.MethodPost || r.Method == http.MethodDelete {
					requests.Add(1)
				}
				if r.Method != http.MethodPost || c.status == 0 {
					next.ServeHTTP(w, r)
					return
				}
				w.WriteHeader(c.status)
				fmt.Fprint(w, c.answer)
			})("dir")
			for _, name := range []string{"a/<&>", "b/1", "kept"} {
				require.NoError(t, store.Put(t.Context(), name, nil))
			}
			doomed := []string{"a/<&>", "b/0", "b/1"}
			for c.status == 0 && len(doomed) < blob.DeleteBatch {
				doomed = append(doomed, fmt.Sprint("absent/", len(doomed)))
			}
			require.NoError(t, store.Delete(t.Context(), doomed...))
			require.Equal(t, []string{"kept"}, names(t, store, ""))
			require.Equal(t, c.requests, requests.Load())
		})
	}
}

func TestRefusalWithinABatchFailsTheDelete(t *testing.T) {
	setCredentials(t, "")
	store := serve(t, func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.Method == http.MethodDelete {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		fmt.Fprint(w, "<DeleteResult><Deleted><Key>dir/a</Key></Deleted><Error><Key>dir/b</Key><Code>AccessDenied</Code></Error></DeleteResult>")
	})("dir")
	requireCode(t, api.Code_PERMISSION_DENIED, store.Delete(t.Context(), "a", "b"))
}
