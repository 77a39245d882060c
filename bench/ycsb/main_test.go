package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestCoreWorkloads(t *testing.T) {
	ctx, endpoints := t.Context(), servertest.Start(t, 3).Endpoints()
	db, err := waybill.Open(ctx, endpoints)
	require.NoError(t, err)
	defer db.Close()
	require.NoError(t, db.Split(ctx, []byte("ycsb-E/user65")))
	o := options{workloads: "abcdef", records: 400, operations: 1000, threads: 8}
	require.NoError(t, o.run(ctx, endpoints))

	for name := range mixes {
		sum, err := db.Fingerprint(ctx, waybill.Prefix("ycsb-"+string(name)+"/"))
		require.NoError(t, err)
		if name == 'D' || name == 'E' {
			require.Greater(t, int(sum.Rows), o.records, "%c inserts", name)
		} else {
			require.Equal(t, o.records, int(sum.Rows), "%c", name)
		}
	}

	// go-ycsb checks only the records and fields that it is given, so the binding must give them all.
	o.overrides = []string{"requestdistribution=uniform"}
	b, err := o.runPhase(ctx, db, 'A', "run")
	require.NoError(t, err)
	require.EqualValues(t, o.operations, b.done.Load())
	require.Zero(t, b.unfound.Load())
	records, err := b.Scan(ctx, "ycsb-A", "", 2*o.records, nil)
	require.NoError(t, err)
	require.Len(t, records, o.records)
	for _, record := range records {
		require.Len(t, record, 10)
	}

	o.overrides = []string{"fieldlength=200000", "dataintegrity=false", "recordcount=8", "silence=true"}
	require.ErrorIs(t, o.run(ctx, endpoints), waybill.ErrInvalid, "a failed operation fails the run")
	require.ErrorContains(t, options{workloads: "AGB"}.run(ctx, endpoints), "from A to F")
}
