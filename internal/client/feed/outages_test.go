package feed

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Each letter is a node, from number 1: Up, Down, Added since, Wiped since, silent (?) or removed (-).
func TestAPositionIsJudgedByTheStoresThatMayHaveServed(t *testing.T) {
	states := map[rune]*wire.Outage{'U': {State: wire.Outage_UP}, 'D': {State: wire.Outage_DOWN}, 'A': {State: wire.Outage_NEW}, 'W': {State: wire.Outage_NEW}}
	for want, clusters := range map[api.Code][]string{
		api.Code_NOT_COVERED: {"DDD", "DD?", "DDW", "DDDAA", "DA", "DDWAAA", "DD-AA", "--DDD", "DDDWW", "DDD--AA", "DD---"},
		api.Code_UNAVAILABLE: {"D?W", "DDD??", "D??AA", "DDWW?"},
		0:                    {"DDU", "D?U", "DWW", "D--AA", "-AA", "-DA", "DWW??", "???"},
	} {
		for _, nodes := range clusters {
			var stores []wire.StoreID
			var answers []*wire.Outage
			for i, letter := range nodes {
				store := wire.NewStoreID(uint32(i+1), 0)
				if letter == 'W' {
					store = wire.NewStoreID(uint32(i+1), 1)
				}
				if letter != '-' {
					stores, answers = append(stores, store), append(answers, states[letter])
				}
			}
			if _, err := judgeOutage(1, stores, answers); want == 0 {
				require.NoError(t, err, nodes)
			} else {
				require.True(t, api.HasCode(err, want), "%s: %v", nodes, err)
			}
		}
	}
}
