package blob_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug 4082.
func TestAListingHasNoMarkersOfFolders(t *testing.T) {
	setCredentials(t, "")
	store := serve(t, func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		w.Header().Set("Content-Type", "application/xml")
		fmt.Fprint(w, "<ListBucketResult>")
		for _, key := range []string{"dir/", "dir/empty", "dir/inner/"} {
			fmt.Fprintf(w, "<Contents><Key>%s</Key><Size>0</Size></Contents>", key)
		}
		fmt.Fprint(w, "</ListBucketResult>")
	})("dir")
	var names []string
	for object, err := range store.List(t.Context(), "") {
		require.NoError(t, err)
		names = append(names, object.Name)
	}
	require.Equal(t, []string{"empty"}, names)
}
