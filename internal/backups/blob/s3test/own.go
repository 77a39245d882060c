//go:build !versitygw

package s3test

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/backups/blob/blobserver"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/network/socket/sockettest"
)

// Stride is how far a test that makes requests for each byte of a file should step.
const Stride = 1

// Start returns an empty server that ignores a URL's endpoint.
func Start(testing.TB) *blobtest.Faulty { return blobtest.NewMemory().Faulty }

// Serve starts an S3 server on loopback, which keeps BUCKET/PATH in that file under dir.
func Serve(t testing.TB) (endpoint, dir string) {
	setCredentials()
	dir = t.TempDir()
	blobs, err := blobserver.Open(dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	server := sockettest.NewServer(t, blobs)
	t.Cleanup(func() {
		server.Close()
		blobs.Close()
	})
	return server.URL, dir
}
