package blob

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestReadThatHangsIsNotSilentlySentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		transport := newTransport(nil).(s3Replies).RoundTripper.(*http.Transport)
		transport.Proxy = nil
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			client, server := net.Pipe()
			go func() {
				for requests := bufio.NewReader(server); ; {
					request, err := http.ReadRequest(requests)
					if err != nil {
						return
					}
					if request.URL.Path == "/sound" {
						_, _ = io.WriteString(server, "HTTP/1.1 204 No Content\r\n\r\n")
					}
				}
			}()
			return impatientConn{client}, nil
		}
		get := func(path string) error {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://storage.invalid"+path, http.NoBody)
			require.NoError(t, err)
			response, err := transport.RoundTrip(request)
			if err != nil {
				return err
			}
			return response.Body.Close()
		}
		require.NoError(t, get("/sound"))
		began := time.Now()
		require.Error(t, get("/hung"))
		require.LessOrEqual(t, time.Since(began), stallLimit)
	})
}
