package serving

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhatANodeMayDo(t *testing.T) {
	muster, revert, unlisted := errors.New("muster"), errors.New("revert"), errors.New("unlisted")
	lease, run, trust := ErrNoLease, ErrNoRun, ErrUntrusted
	duties := []Duty{RunStore, HoldKeys, TrustCallers, OpenStreams, TakeClients, KeepClients, AdmitNodes, Collect}
	for name, c := range map[string]struct {
		facts Facts
		want  []error
	}{
		"sound":                    {Facts{Revocable: true}, []error{nil, nil, nil, nil, nil, nil, nil, nil}},
		"waits for survivors":      {Facts{NoStore: muster}, []error{nil, muster, nil, muster, muster, muster, muster, muster}},
		"the same, with TLS":       {Facts{NoStore: muster, Revocable: true}, []error{nil, muster, trust, muster, muster, muster, muster, muster}},
		"reverts":                  {Facts{Recovering: revert}, []error{nil, nil, nil, revert, revert, nil, revert, revert}},
		"recovers while it runs":   {Facts{Surviving: revert}, []error{nil, nil, nil, nil, nil, nil, revert, nil}},
		"has no join list":         {Facts{Unlisted: unlisted}, []error{unlisted, nil, nil, nil, nil, nil, unlisted, nil}},
		"waits for the tables":     {Facts{NoRun: true, Revocable: true}, []error{nil, run, nil, nil, run, nil, nil, nil}},
		"in a minority":            {Facts{NoLease: true, NoRun: true}, []error{nil, lease, nil, nil, lease, lease, lease, nil}},
		"in a minority, with TLS":  {Facts{NoLease: true, NoRun: true, Revocable: true}, []error{nil, lease, trust, nil, trust, lease, trust, nil}},
		"just cut off, with TLS":   {Facts{Uninformed: true, Revocable: true}, []error{nil, nil, trust, nil, trust, nil, trust, nil}},
		"just cut off":             {Facts{Uninformed: true, Stranded: true}, []error{nil, nil, nil, nil, nil, ErrStranded, nil, nil}},
		"recovers, and has no run": {Facts{Recovering: revert, NoRun: true}, []error{nil, run, nil, revert, revert, nil, revert, revert}},
	} {
		require.Len(t, c.want, int(Collect)+1)
		for i, duty := range duties {
			require.Equal(t, c.want[i], c.facts.May(duty), "%s, duty %d", name, duty)
		}
	}
}
