package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// With nodes 4 and 5 down, each of the others has every acknowledged write.
func TestRangeOfFiveIsRecoveredFromTwoAndGetsItsVotersBack(t *testing.T) {
	c := start(t, 5)
	require.NoError(t, c.db.SetReplicas(c.ctx, waybill.Span{}, 5))
	c.awaitHealth()
	c.Stop(3)
	c.Stop(4)
	for i := range 20 {
		c.put(key(i), "v")
	}
	want := c.sum()
	require.NotEmpty(t, c.rescue(3, 4, 5).Changes)
	require.Equal(t, want, c.sum())
	for i := 2; i < 5; i++ {
		c.Wipe(i)
	}
	c.Admit(2, 3, 4)
	for i := 2; i < 5; i++ {
		c.AwaitReady(i)
	}
	c.awaitHealth()
	c.Stop(0)
	c.Stop(1)
	require.Equal(t, want, c.sum())
}
