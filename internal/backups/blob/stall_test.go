package blob

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/test/bubble"
)

// hungTransport leads to a server that answers only for the path /sound.
func hungTransport() *http.Transport {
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
	return transport
}

func TestReadThatHangsIsNotSilentlySentAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		transport := hungTransport()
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

func TestCallThatHangsIsGivenUpAfterOneRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		store := storeAt(t, "http://storage.invalid", false).(*s3Store)
		var err error
		store.client, err = minio.NewCore("storage.invalid", &minio.Options{Creds: store.credentials, Region: store.region, Transport: hungTransport(), MaxRetries: 1})
		require.NoError(t, err)
		store.answered.Store(true)
		began := time.Now()
		_, err = store.GetRange(t.Context(), "x", 0, 1)
		require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), err)
		require.Less(t, time.Since(began), AnswerWithin+time.Second)
	})
}
