package route

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALateAnswerIsNotTakenForThePlacesNextRequest(t *testing.T) {
	var u unanswered
	first, second := &waiter{}, &waiter{}
	givenUp := u.add(first)
	require.Same(t, first, u.take(givenUp))
	id := u.add(second)
	require.Len(t, u.places, 1)
	for _, other := range []uint64{givenUp, 0, id + 1} {
		require.Nil(t, u.take(other))
	}
	require.Equal(t, 1, u.count())
	require.Same(t, second, u.take(id))
	require.Nil(t, u.take(0), "a free place has no request")
	require.Zero(t, u.count())
}
