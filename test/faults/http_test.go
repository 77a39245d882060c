package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

func TestOnlyItsLastLineEndsAScan(t *testing.T) {
	const row = `{"key":"k","value":"v"}` + "\n"
	for body, whole := range map[string]bool{"": false, row: false, row + `{"done":true}`: true} {
		node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if _, _ = io.Copy(io.Discard, r.Body); body == "" {
				panic(http.ErrAbortHandler)
			}
			_, _ = io.WriteString(w, body)
		}))
		t.Cleanup(node.Close)
		scan, err := httpStub{address: node.Listener.Addr().String()}.Scan(t.Context(), &api.ScanRequest{})
		for err == nil {
			_, err = scan.Recv()
		}
		if whole {
			require.ErrorIs(t, err, io.EOF)
		} else {
			require.NotErrorIs(t, err, io.EOF, body)
		}
	}
}
