package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
)

func TestOnlyALongScanHoldsItsPagesAsBulkWork(t *testing.T) {
	budget := admission.NewController(admission.Cost{})
	handler, _, _ := startWithRows(t, 600, budget)
	for request, class := range map[string]admission.Class{`{"prefix":"000"}`: admission.New, `{}`: admission.Bulk} {
		var most [admission.Classes]int64
		w := hookedWriter{httptest.NewRecorder(), func() {
			for class, usage := range budget.Usage() {
				most[class] = max(most[class], usage.Held.Bytes)
			}
		}}
		handler.ServeHTTP(w, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/scan", strings.NewReader(request)))
		require.Contains(t, w.Body.String(), `"done":true`)
		require.Positive(t, most[class], request)
		require.Equal(t, class == admission.Bulk, most[admission.Bulk] > 0, request)
	}
}
