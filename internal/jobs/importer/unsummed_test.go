package importer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

func TestInputThatCannotBeComparedIsNotAskedForAgain(t *testing.T) {
	heir := &task{
		Service: new(Service), job: new(job.Handle), saved: &wire.ImportCheckpoint{Checksums: []uint32{0, 7}},
		spec: &api.ImportSpec{Resends: true, Inputs: []*api.ImportSpec_Input{{Streamed: true}, {Name: "s3://drop/rows.csv"}}},
	}
	_, err := heir.takeUpload(t.Context())
	require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), err)
}
