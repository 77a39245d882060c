package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// Bug 2604.
func TestARefusalOfANewOrderNamesWhatWasAskedFor(t *testing.T) {
	require.ErrorContains(t, NeedOf(&api.CreateIndexRequest{Id: 1, Name: "a"}).Check("cluster", V6), "an index needs protocol version 7")
	require.ErrorContains(t, NeedOf(&api.StartExportRequest{Job: 1, Spec: &api.ExportSpec{Text: true}}).Check("cluster", V6), "an export to a URL needs")
}
