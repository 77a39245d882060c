package kube

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// Roll replaces the release's outdated pods one at a time, each once mayStop returns nil, and returns when none is left and it
// does so again. It keeps no state, so it may be stopped and run again. report is told of each step and each wait.
func (r *Release) Roll(ctx context.Context, mayStop func(context.Context) error, report func(string)) error {
	for last := ""; ; pace.Sleep(ctx, time.Second) {
		news, err := r.rollStep(ctx, mayStop)
		switch {
		case err == nil && news == "":
			return nil
		case ctx.Err() != nil:
			return fmt.Errorf("the pods are not all replaced: %s", last)
		case err != nil:
			news = "waiting: " + err.Error()
		}
		if news != last {
			report(news)
		}
		last = news
	}
}

// rollStep says what it has done or waits for, or nothing once the roll is over.
func (r *Release) rollStep(ctx context.Context, mayStop func(context.Context) error) (string, error) {
	sets, err := list[statefulSet](ctx, r, apps, "statefulsets")
	if err != nil {
		return "", err
	}
	pods, err := list[pod](ctx, r, core, "pods")
	if err != nil {
		return "", err
	}
	next, err := nextToReplace(sets, pods)
	if err != nil {
		return "", err
	}
	if next == nil {
		return "", mayStop(ctx)
	}
	name := next.Metadata.Name
	thatPod := map[string]any{"preconditions": map[string]string{"uid": next.Metadata.UID}}
	if !next.ready() {
		return "replacing " + name + ", which is not ready", r.call(ctx, http.MethodDelete, core, "pods/"+name, thatPod, nil)
	}
	if err := mayStop(ctx); err != nil {
		return "", err
	}
	// Unlike a deletion, this is refused if a machine's drain has just taken another pod.
	eviction := map[string]any{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": map[string]string{"name": name}, "deleteOptions": thatPod}
	return "replacing " + name, r.call(ctx, http.MethodPost, core, "pods/"+name+"/eviction", eviction, nil)
}

// nextToReplace returns an outdated pod, or what to wait for first, or neither. The cluster cannot be healthy until a bad update is
// undone, so a pod that is not ready goes at once if its loss takes no second node away: it does not run, or all others are ready.
func nextToReplace(sets []statefulSet, pods []pod) (*pod, error) {
	if len(sets) == 0 {
		return nil, errors.New("the release has no StatefulSet")
	}
	var unready []string
	var next *pod
	for _, set := range sets {
		if set.Status.ObservedGeneration < set.Metadata.Generation {
			return nil, fmt.Errorf("the change to %s is not taken in yet", set.Metadata.Name)
		}
		for _, name := range set.pods() {
			at := slices.IndexFunc(pods, func(p pod) bool { return p.Metadata.Name == name && p.Metadata.DeletionTimestamp == "" })
			if at < 0 || !pods[at].ready() {
				unready = append(unready, name)
			}
			if at < 0 || pods[at].Metadata.Labels["controller-revision-hash"] == set.Status.UpdateRevision {
				continue
			}
			if p := &pods[at]; !p.runs() {
				return p, nil
			} else if next == nil || !p.ready() {
				next = p
			}
		}
	}
	if len(unready) == 0 || len(unready) == 1 && next != nil && !next.ready() {
		return next, nil
	}
	return nil, fmt.Errorf("not ready: %s", strings.Join(unready, ", "))
}

func (p *pod) ready() bool {
	return p.runs() && slices.Contains(p.Status.Conditions, condition{"Ready", "True"})
}

func (p *pod) runs() bool {
	for _, container := range p.Status.ContainerStatuses {
		if container.Name == "waybill" && container.State.Running != nil {
			return true
		}
	}
	return false
}
