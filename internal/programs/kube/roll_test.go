package kube

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoPodIsReplacedWhileAnotherIsAway(t *testing.T) {
	// Each word is a pod of another zone: its revision, and whether it is ready, running, crashed, ending or absent.
	for states, want := range map[string]string{
		"old/ready old/ready old/ready":     "a-0",
		"new/ready old/ready old/ready":     "b-0",
		"new/ready new/ready new/ready":     "",
		"new/running old/ready old/ready":   "not ready: a-0",
		"old/ending old/ready old/ready":    "not ready: a-0",
		"old/ready new/absent old/ready":    "not ready: b-0",
		"new/ready new/ready new/crashed":   "not ready: c-0",
		"old/ready old/running old/ready":   "b-0",
		"old/running old/running old/ready": "not ready: a-0, b-0",
		"new/running old/running old/ready": "not ready: a-0, b-0",
		"new/crashed old/ready old/crashed": "c-0",
	} {
		var sets []statefulSet
		var pods []pod
		for i, word := range strings.Fields(states) {
			revision, state, _ := strings.Cut(word, "/")
			set := statefulSet{Metadata: metadata{Name: "abc"[i : i+1]}}
			set.Spec.Replicas, set.Status.UpdateRevision = 1, "new"
			sets = append(sets, set)
			p := pod{Metadata: metadata{Name: set.Metadata.Name + "-0", Labels: map[string]string{"controller-revision-hash": revision}}}
			ready, container := "True", "running"
			switch state {
			case "absent":
				continue
			case "ending":
				p.Metadata.DeletionTimestamp = "2027-01-01T00:00:00Z"
			case "running":
				ready = "False"
			case "crashed":
				ready, container = "False", "waiting"
			}
			status := fmt.Sprintf(`{"conditions":[{"type":"Ready","status":%q}],"containerStatuses":[{"name":"waybill","state":{%q:{}}}]}`, ready, container)
			require.NoError(t, json.Unmarshal([]byte(status), &p.Status))
			pods = append(pods, p)
		}
		var got string
		if next, wait := nextToReplace(sets, pods); wait != nil {
			got = wait.Error()
		} else if next != nil {
			got = next.Metadata.Name
		}
		require.Equal(t, want, got, states)

		sets[2].Metadata.Generation++
		_, wait := nextToReplace(sets, pods[:0])
		require.ErrorContains(t, wait, "not taken in yet")
	}
}
