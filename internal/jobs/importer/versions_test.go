package importer_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/network/socket/sockettest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// P6. Every listing shows one version, and the server gives another in between.
func TestPieceOfAnotherVersionFailsTheImport(t *testing.T) {
	e := start(t, 1, func(cfg *server.Config) { cfg.Blobs = blob.Open })
	const text = "key,value\nk,v\n"
	for _, served := range []string{`"other"`, `W/"listed"`} {
		storage := sockettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Has("list-type") {
				fmt.Fprintf(w, `<ListBucketResult><Name>drop</Name><IsTruncated>false</IsTruncated>`+
					`<Contents><Key>rows.csv</Key><Size>%d</Size><ETag>"listed"</ETag></Contents></ListBucketResult>`, len(text))
				return
			}
			w.Header().Set("ETag", served)
			http.ServeContent(w, r, "", time.Now(), strings.NewReader(text))
		}))
		_, err := e.db.ImportFiles(e.ctx, []string{"s3://drop/rows.csv?endpoint=" + storage.URL}, waybill.ImportOptions{})
		storage.Close()
		if served == `"other"` {
			require.ErrorContains(t, err, "changed while it was read")
			require.Empty(t, e.state())
		} else {
			require.NoError(t, err)
		}
	}
}
