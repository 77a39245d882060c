package job

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOneFailureIsShownOnlyAfterASilence(t *testing.T) {
	tracker := newTracker()
	tracker.Failed(errors.New("no answer"))
	require.Nil(t, tracker.progress())
	tracker.moved = time.Now().Add(-silentFor)
	require.Equal(t, "no answer", tracker.progress().GetLastError().GetMessage())
}
