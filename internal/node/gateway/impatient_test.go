package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// Bug 1547.
func TestNodeThatReachesNoHolderHandsTheCallBack(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, 3)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := c.KV(0).Put(ctx, keys.User([]byte("a")), nil)
	require.NoError(t, err)
	c.Stop(1)
	c.Stop(2)
	handler := gateway.Handler(c.KV(0), admission.NewController(admission.Cost{}), gateway.Local{})
	for answer := ""; !strings.Contains(answer, `"unavailable"`); { // It may serve until its lease ends.
		req, got := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v1/get", strings.NewReader(`{"key":"a"}`)), httptest.NewRecorder()
		req.Header.Set("Waybill-Beats", "1")
		handler.ServeHTTP(got, req)
		require.NoError(t, ctx.Err())
		answer = got.Body.String()
	}
}
