package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallThatHangsInAHealthyClusterIsAViolation(t *testing.T) {
	const s = time.Second
	calm := Calm{Period: Period{From: 100 * s, To: 200 * s}, Bound: 30 * s}
	for name, c := range map[string]struct {
		from, to time.Duration
		hangs    bool
	}{
		"within the bound":                  {110 * s, 140 * s, false},
		"over the bound":                    {110 * s, 141 * s, true},
		"during faults":                     {0, 99 * s, false},
		"ends soon after the faults":        {0, 129 * s, false},
		"outlasts the faults":               {99 * s, 131 * s, true},
		"meets the next fault":              {171 * s, 300 * s, false},
		"had hung before it meets the next": {169 * s, 300 * s, true},
	} {
		t.Run(name, func(t *testing.T) {
			wait := Wait{Name: "step", Period: Period{From: c.from, To: c.to}}
			err := Check(&Record{Calms: []Calm{calm}, Waits: []Wait{wait}}).Err()
			if c.hangs {
				require.ErrorContains(t, err, "P10 (hang): the call in step")
			} else {
				require.NoError(t, err)
			}
		})
	}
}
