// Package kube does what the Helm chart cannot leave to Kubernetes, which does not know when a node may be taken away.
package kube

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"time"
)

// AccountDir is where Kubernetes gives a pod its account.
const AccountDir = "/var/run/secrets/kubernetes.io/serviceaccount/"

// A Release is one install of the chart. Its few calls are made directly, so that users of this module do not depend on Kubernetes' client.
type Release struct {
	name, namespace, server string
	client                  *http.Client
}

// FromPod returns a release in the namespace of the pod that this process runs in.
func FromPod(name string) (*Release, error) {
	host := os.Getenv("KUBERNETES_SERVICE_HOST")
	namespace, noNamespace := os.ReadFile(AccountDir + "namespace")
	authority, noAuthority := os.ReadFile(AccountDir + "ca.crt")
	roots := x509.NewCertPool()
	if host == "" || errors.Join(noNamespace, noAuthority) != nil || !roots.AppendCertsFromPEM(authority) {
		return nil, errors.New("this command runs only in a pod that has a service account")
	}
	return &Release{
		name: name, namespace: string(namespace), server: "https://" + net.JoinHostPort(host, os.Getenv("KUBERNETES_SERVICE_PORT")),
		client: &http.Client{Timeout: 30 * time.Second, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}},
	}, nil
}

type metadata struct {
	Name, UID, DeletionTimestamp string
	Generation                   int
	Labels                       map[string]string
}

type statefulSet struct {
	Metadata metadata
	Spec     struct{ Replicas int }
	Status   struct {
		ObservedGeneration int
		UpdateRevision     string
	}
}

func (s *statefulSet) pods() (names []string) {
	for i := range s.Spec.Replicas {
		names = append(names, fmt.Sprint(s.Metadata.Name, "-", i))
	}
	return names
}

type pod struct {
	Metadata metadata
	Status   struct {
		Conditions        []condition
		ContainerStatuses []struct {
			Name  string
			State struct{ Running *struct{} }
		}
	}
}

type condition struct{ Type, Status string }

// list returns the release's nodes' objects of one kind.
func list[T any](ctx context.Context, r *Release, group, kind string) ([]T, error) {
	var found struct{ Items []T }
	selector := "app.kubernetes.io/name=waybill,app.kubernetes.io/component=node,app.kubernetes.io/instance=" + r.name
	err := r.call(ctx, http.MethodGet, group, kind+"?labelSelector="+url.QueryEscape(selector), nil, &found)
	return found.Items, err
}

const core, apps = "api/v1", "apis/apps/v1"

func (r *Release) call(ctx context.Context, method, group, path string, body map[string]any, answer any) error {
	token, err := os.ReadFile(AccountDir + "token") // It is replaced within the hour.
	if err != nil {
		return err
	}
	var sent []byte
	if body != nil {
		if sent, err = json.Marshal(body); err != nil {
			return err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("%s/%s/namespaces/%s/%s", r.server, group, r.namespace, path), bytes.NewReader(sent))
	if err != nil {
		return err
	}
	req.Header.Set("Authorization", "Bearer "+string(token))
	req.Header.Set("Content-Type", "application/json")
	resp, err := r.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode >= http.StatusMultipleChoices {
		refusal := struct{ Message string }{resp.Status}
		_ = json.NewDecoder(io.LimitReader(resp.Body, 1<<16)).Decode(&refusal) // A proxy's refusal may be no JSON.
		return fmt.Errorf("the API server refused: %s", refusal.Message)
	}
	if answer == nil {
		return nil
	}
	return json.NewDecoder(resp.Body).Decode(answer)
}
