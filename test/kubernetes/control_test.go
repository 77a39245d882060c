//go:build kubernetes

package kubernetes

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const apiPort = "6443" // The test has a network of its own.

// control is a control plane with no scheduler and no machines.
type control struct {
	t   *testing.T
	dir string
}

func startControl(t *testing.T) control {
	c := control{t, t.TempDir()}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	der, err := x509.MarshalECPrivateKey(key)
	require.NoError(t, err)
	token := rand.Text()
	accountKey := c.write("account.key", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})))
	t.Setenv("HOME", c.dir)
	t.Setenv("KUBECONFIG", c.write("config", fmt.Sprintf(`{"apiVersion":"v1","kind":"Config","current-context":"test",
		"clusters":[{"name":"test","cluster":{"server":"https://127.0.0.1:%s","certificate-authority":%q}}],
		"users":[{"name":"test","user":{"token":%q}}],"contexts":[{"name":"test","context":{"cluster":"test","user":"test"}}]}`, apiPort, c.authority(), token)))

	c.daemon("etcd", "--data-dir", c.path("etcd"))
	c.daemon("kube-apiserver", "--etcd-servers=http://127.0.0.1:2379", "--cert-dir", c.dir, "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1",
		"--secure-port", apiPort, "--endpoint-reconciler-type=none", "--authorization-mode=RBAC", "--service-cluster-ip-range=10.0.0.0/24",
		"--token-auth-file", c.write("tokens", token+",test,test,system:masters\n"), "--service-account-issuer=test",
		"--service-account-key-file", accountKey, "--service-account-signing-key-file", accountKey)
	c.await("the API server", "kubectl", "get", "--raw", "/readyz")
	c.daemon("kube-controller-manager", "--kubeconfig", c.path("config"), "--leader-elect=false", "--secure-port=0",
		"--controllers=statefulset,job,disruption,serviceaccount,garbagecollector,pvc-protection")
	c.await("the controllers", "kubectl", "get", "serviceaccount", "default")
	c.run("kubectl", "label", "namespace", "default", "pod-security.kubernetes.io/enforce=restricted")
	return c
}

func (c control) path(name string) string { return filepath.Join(c.dir, name) }

func (c control) authority() string { return c.path("apiserver.crt") }

func (c control) write(name, text string) string {
	require.NoError(c.t, os.WriteFile(c.path(name), []byte(text), 0o600))
	return c.path(name)
}

func (c control) daemon(name string, args ...string) {
	log, err := os.Create(c.path(filepath.Base(name) + ".log"))
	require.NoError(c.t, err)
	defer log.Close()
	cmd := exec.Command(name, args...)
	cmd.Stdout, cmd.Stderr = log, log
	require.NoError(c.t, cmd.Start())
	c.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

func try(ctx context.Context, input string, command ...string) (string, error) {
	var complaint strings.Builder
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(input), &complaint
	output, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w: %s", command, err, &complaint)
	}
	return string(output), err
}

func (c control) run(command ...string) string {
	c.t.Helper()
	output, err := try(c.t.Context(), "", command...)
	require.NoError(c.t, err)
	return output
}

func (c control) await(what string, command ...string) {
	c.t.Helper()
	for began := time.Now(); ; time.Sleep(300 * time.Millisecond) {
		output, err := try(c.t.Context(), "", command...)
		if err == nil {
			return
		}
		require.Less(c.t, time.Since(began), 3*time.Minute, "waiting for %s: %v\n%s", what, err, output)
	}
}

func (c control) evict(pod string) error {
	eviction := fmt.Sprintf(`{"apiVersion":"policy/v1","kind":"Eviction","metadata":{"name":%q}}`, pod)
	_, err := try(c.t.Context(), eviction, "kubectl", "create", "--raw", "/api/v1/namespaces/default/pods/"+pod+"/eviction", "-f", "-")
	return err
}
