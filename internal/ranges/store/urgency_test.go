package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUrgencyFollowsTheLoadAndNotABurst(t *testing.T) {
	var u urgency
	after := func(urgentInTen int) bool {
		for range countedEntries {
			u.count(10, urgentInTen)
		}
		return u.prevails
	}
	u.count(100, 100)
	require.False(t, u.prevails)
	require.True(t, after(5))
	require.False(t, after(1))
}
