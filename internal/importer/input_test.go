package importer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSamplesStayFewAndFollowTheData(t *testing.T) {
	const rows, rowBytes = 500_000, 100
	var s sampler
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(rows) {
		s.add(fmt.Appendf(nil, "%06d", i), rowBytes)
	}
	samples := s.sorted()
	require.Less(t, len(samples), maxSamples)
	var total, firstFifth uint64
	for _, sample := range samples {
		total += sample.Bytes
		if bytes.Compare(sample.Key, []byte("100000")) < 0 {
			firstFifth += sample.Bytes
		}
	}
	require.InEpsilon(t, rows*rowBytes, total, 0.01)
	require.InEpsilon(t, total/5, firstFifth, 0.1)
}
