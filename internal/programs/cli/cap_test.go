package cli

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCapLeavesRoomForTheStacksOfManyCores(t *testing.T) {
	const mib = 1 << 20
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, 8*mib, 4))
	assert.EqualValues(t, 576*mib, capWithin(1024*mib, 8*mib, 32))
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, mib, 32))
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, math.MaxUint64, 32))
	assert.EqualValues(t, 384*mib, capWithin(1024*mib, 8*mib, 256))
}
