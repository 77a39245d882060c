package rescue

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// M2: the lost nodes are most members, so only their doubt keeps them from serving after a restart.
func TestTwoOfTheTablesFiveVotersMustSurvive(t *testing.T) {
	withFive := func(first, _ *Survey) {
		d := first.Replicas[0].Range()
		d.Replicas = append(d.Replicas, &wire.Replica{Store: 2, Serial: 2}, &wire.Replica{Store: 3, Serial: 3})
	}
	_, err := NewPlan(amongFive(1, withFive))
	require.ErrorContains(t, err, "four of the five replicas")
	_, err = NewPlan(amongFive(2, withFive))
	require.NoError(t, err)
}
