package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsAreBoundedByTheHeapToo(t *testing.T) {
	require.Equal(t, min(2560, mostConnections()), placesWithin(200<<20)())
}
