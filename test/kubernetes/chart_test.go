//go:build kubernetes

package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const chart = "../../deploy/chart"

var required = []string{"--set", "image=waybill:1,zones={a,b,c}"}

func TestChartRefusesWhatItWouldHaveToGuess(t *testing.T) {
	for values, want := range map[string]string{
		"nodesPerZone=1":                         "set one of these",
		"tls.nodeSecret=n":                       "set one of these",
		"tls.insecure=true,tls.issuer.name=ca":   "set one of these",
		"tls.insecure=true,zones={a,b}":          "3 or more",
		"tls.insecure=true,nodePerZone=2":        "nodePerZone",
		"tls.insecure=true,nodesPerZone=0":       "nodesPerZone",
		"tls.insecure=true,zones={east,West,no}": "zones",
	} {
		_, err := try(t.Context(), "", append(append([]string{"helm", "template", chart}, required...), "--set", values)...)
		require.ErrorContains(t, err, want, values)
	}
	for _, values := range []string{"tls.insecure=true", "tls.issuer.name=ca,backup.url=s3://b/p,backup.keep=720h"} {
		_, err := try(t.Context(), "", append(append([]string{"helm", "lint", "--strict", chart}, required...), "--set", values)...)
		require.NoError(t, err)
	}
}

func TestNoRequestFailsThroughTheLifeOfARelease(t *testing.T) {
	c := startControl(t)
	r := release{startKubelet(c, os.Getenv("WAYBILL_PROGRAM"))}
	t.Cleanup(r.showLogs)
	r.makeSecrets()
	c.daemon(r.program, "blob", "serve", "--dir", c.path("blobs"), "--listen", "127.0.0.1:9000")

	r.helm("install", append(required, "--wait", "--wait-for-jobs", "--set", "tls.nodeSecret=node,tls.adminSecret=admin",
		"--set-literal", "backup.url=s3://backups/ledger?endpoint=http://127.0.0.1:9000")...)
	r.awaitHealth(3)
	require.Contains(t, r.waybill("backup", "schedule", "list"), "s3://backups/ledger")
	r.waybill("put", "kept", "since the first start")

	r.underLoad("a rolling update", func() {
		r.helm("upgrade", "--reuse-values", "--set", "image=waybill:2")
		require.Equal(t, "waybill:2 waybill:2 waybill:2", r.nodes("spec.containers[0].image"))
		require.Equal(t, 1, r.takeMostAway())
	})
	r.underLoad("a bad update, and its rollback", func() {
		_, err := try(t.Context(), "", "helm", "upgrade", "ledger", chart, "--reuse-values", "--timeout=25s", "--set", "env[0].name=WAYBILL_CLUSTER,env[0].value=wrong")
		require.Error(t, err)
		c.run("helm", "rollback", "ledger", "--timeout=5m")
		require.Equal(t, 1, r.takeMostAway())
	})
	r.underLoad("an eviction", func() {
		require.NoError(t, c.evict("ledger-a-0"))
		require.ErrorContains(t, c.evict("ledger-b-0"), "disruption budget")
		r.awaitHealth(3)
	})
	r.underLoad("a lost volume", func() {
		c.run("kubectl", "delete", "pvc", "data-ledger-b-0", "--wait=false")
		c.run("kubectl", "delete", "pod", "ledger-b-0")
		r.awaitHealth(3)
		require.Contains(t, r.waybill("node", "list", "--json"), `"life":1`)
	})
	for _, perZone := range []int{2, 1, 2} {
		r.underLoad(fmt.Sprint(perZone, " for each zone"), func() {
			r.helm("upgrade", "--reuse-values", "--set", fmt.Sprint("nodesPerZone=", perZone))
			r.awaitHealth(3 * perZone)
		})
	}
	r.underLoad("scaling by hand, with the old volume", func() {
		members := r.waybill("node", "list", "--json")
		c.run("kubectl", "scale", "statefulset", "ledger-c", "--replicas=1")
		c.run("kubectl", "wait", "--for=delete", "pod", "ledger-c-1", "--timeout=2m")
		c.run("kubectl", "scale", "statefulset", "ledger-c", "--replicas=2")
		r.awaitHealth(6)
		require.Equal(t, strings.Count(members, `"life":0`), strings.Count(r.waybill("node", "list", "--json"), `"life":0`))
	})

	values := c.write("values.json", c.run("helm", "get", "values", "ledger", "-o", "json"))
	c.run("helm", "uninstall", "ledger", "--wait", "--cascade=foreground")
	r.helm("install", "-f", values, "--wait", "--wait-for-jobs")
	r.awaitHealth(6)
	require.Contains(t, r.waybill("get", "kept"), "since the first start")
}

type release struct{ *kubelet }

// makeSecrets names the files as cert-manager does.
func (r release) makeSecrets() {
	certs := r.path("certs")
	r.run(r.program, "cert", "create", "--certs-dir", certs)
	for secret, pair := range map[string]string{"node": certs + "/node", "admin": certs + "/client"} {
		r.run("kubectl", "create", "secret", "generic", secret, "--from-file="+certs+"/ca.crt", "--from-file=tls.crt="+pair+".crt", "--from-file=tls.key="+pair+".key")
	}
}

func (r release) helm(verb string, args ...string) {
	r.t.Helper()
	r.run(append([]string{"helm", verb, "ledger", chart, "--timeout=5m"}, args...)...)
}

func (r release) nodes(field string) string {
	return r.run("kubectl", "get", "pods", "-l", "app.kubernetes.io/component=node", "-o", "jsonpath={.items[*]."+field+"}")
}

// client runs a command where the nodes' names resolve.
func (r release) client(args ...string) []string {
	const script = `mount --bind "$0"/hosts /etc/hosts && mount --bind "$0"/nsswitch.conf /etc/nsswitch.conf && exec "$@"`
	return append([]string{
		"unshare", "--mount", "sh", "-c", script, r.dir, r.program, "--certs-dir", r.path("certs"), "--endpoints", "ledger-nodes.default.svc:7400",
	}, args...)
}

func (r release) waybill(args ...string) string {
	r.t.Helper()
	return r.run(r.client(args...)...)
}

func (r release) awaitHealth(nodes int) {
	r.t.Helper()
	r.await("the pods", "sh", "-c", fmt.Sprintf(`test "$(kubectl get pods -l app.kubernetes.io/component=node --no-headers | grep -c Running)" = %d &&
		kubectl wait --for=condition=Ready pods -l app.kubernetes.io/component=node --timeout=0`, nodes))
	r.await("health", r.client("status")...)
	require.Equal(r.t, nodes, strings.Count(r.waybill("node", "list", "--json"), "\n"))
}

// underLoad plays a scene beside runs of the ledger, which check every answer.
func (r release) underLoad(scene string, play func()) {
	r.t.Log(scene)
	r.takeMostAway()
	playing, played := context.WithCancel(r.t.Context())
	loaded := make(chan struct{})
	go func() {
		defer close(loaded)
		for playing.Err() == nil {
			output, err := try(r.t.Context(), "", r.client("workload", "ledger", "--quiet", "--json", "--shipments=500", "--ranges=6", "--rate=300", "--handles=2", "--duration=15s")...)
			var report struct{ Misses *int }
			if assert.NoError(r.t, err, scene) && assert.NoError(r.t, json.Unmarshal([]byte(output), &report)) {
				assert.Equal(r.t, new(0), report.Misses, "%s: %s", scene, output)
			}
		}
	}()
	defer func() {
		played()
		<-loaded
	}()
	play()
}

func (r release) showLogs() {
	logs, _ := filepath.Glob(r.path("*.pod"))
	for _, log := range logs {
		if text, err := os.ReadFile(log); err == nil && r.t.Failed() {
			r.t.Logf("%s:\n%s", filepath.Base(log), text[max(len(text)-2000, 0):])
		}
	}
}
