package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// U3. Bug 2115.
func TestKeyFormatsOnAURLNeedVersion7(t *testing.T) {
	check := func(template string, streamed bool) error {
		spec := &api.ImportSpec{Inputs: []*api.ImportSpec_Input{{Streamed: true}, {Streamed: streamed}}, Format: &api.ImportFormat{KeyTemplate: template}}
		return NeedOf(&api.RunImportRequest{Start: &api.RunImportRequest_Start{Spec: spec}}).Check("cluster", V6)
	}
	for _, template := range []string{"c/{a:url}", "c/{a}/{ b:raw }", "c/{seq:08d}"} {
		require.ErrorContains(t, check(template, false), "needs protocol version 7", template)
		require.NoError(t, check(template, true), template)
	}
	require.NoError(t, check("c:{dc:title}:url{a}", false))
}
