package cores

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyALongCollectionThatIsNearIsDue(t *testing.T) {
	var m marking
	due := func(live, used, scanned uint64) bool {
		return m.due(heap{live << 20, used << 20, 5 * live << 20, scanned << 20})
	}
	assert.False(t, due(100, 100, 80))
	assert.False(t, due(100, 400, 300))
	assert.True(t, due(100, 450, 350))

	assert.False(t, due(101, 490, 80))
	assert.False(t, due(101, 480, 80), "it has yet to be swept")

	assert.False(t, due(102, 102, 10))
	assert.False(t, due(102, 490, 350), "only the garbage has pointers")
}
