//go:build kubernetes

package kubernetes

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/kube"
)

type pod struct {
	Metadata struct{ Name, UID, DeletionTimestamp string }
	Spec     struct {
		Hostname, Subdomain, RestartPolicy, ServiceAccountName string
		SecurityContext                                        struct{ RunAsUser uint32 }
		InitContainers, Containers                             []container
		Volumes                                                []struct {
			Name                  string
			Secret                struct{ SecretName string }
			PersistentVolumeClaim struct{ ClaimName string }
			Projected             *struct{}
		}
	}
}

type container struct {
	Name string
	Args []string
	Env  []struct {
		Name, Value string
		ValueFrom   struct{ FieldRef struct{ FieldPath string } }
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	LivenessProbe, ReadinessProbe *probe
}

type probe struct{ HTTPGet struct{ Path, Scheme string } }

// kubelet runs each pod as the image would: the one program, as the pod's user, in a root directory that it cannot write to.
// Every pod gets a new address, and a shared hosts file stands in for the headless service.
type kubelet struct {
	control
	program string

	mu    sync.Mutex
	ends  map[string]context.CancelFunc // by the pod's UID
	names map[string]string             // by address
	away  map[string]bool               // by name, of the nodes that have been ready
	// mostAway is the greatest number of those that were not ready together.
	mostAway int
}

func startKubelet(c control, program string) *kubelet {
	k := &kubelet{control: c, program: program, ends: map[string]context.CancelFunc{}, names: map[string]string{}, away: map[string]bool{}}
	require.NoError(c.t, errors.Join(os.Chmod(c.write("hosts", ""), 0o644), os.Chmod(c.write("nsswitch.conf", "hosts: files\n"), 0o644)))
	var pods sync.WaitGroup
	c.t.Cleanup(pods.Wait)
	pods.Go(func() {
		for ctx := c.t.Context(); ctx.Err() == nil; pace.Sleep(ctx, 300*time.Millisecond) {
			var found struct{ Items []pod }
			k.check(k.get(&found, "pods"))
			for _, p := range found.Items {
				if k.ends[p.Metadata.UID] == nil {
					life, end := context.WithCancel(ctx)
					k.ends[p.Metadata.UID] = end
					address := fmt.Sprintf("127.7.%d.%d", len(k.ends)/250, 1+len(k.ends)%250)
					pods.Go(func() { k.check(k.runPod(life, p, address)) })
				}
				if p.Metadata.DeletionTimestamp != "" {
					k.ends[p.Metadata.UID]()
				}
			}
		}
	})
	return k
}

func (k *kubelet) check(err error) {
	if k.t.Context().Err() == nil {
		assert.NoError(k.t, err)
	}
}

func (k *kubelet) get(into any, what ...string) error {
	output, err := try(k.t.Context(), "", slices.Concat([]string{"kubectl", "get", "-o", "json"}, what)...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(output), into)
}

func (k *kubelet) runPod(life context.Context, p pod, address string) error {
	ctx, name, root := k.t.Context(), p.Metadata.Name, k.path(p.Metadata.UID)
	binding := fmt.Sprintf(`{"apiVersion":"v1","kind":"Binding","metadata":{"name":%q},"target":{"name":"machine"}}`, name)
	if _, err := try(ctx, binding, "kubectl", "create", "--raw", "/api/v1/namespaces/default/pods/"+name+"/binding", "-f", "-"); err != nil {
		return err
	}
	unmount, err := k.mount(p, root)
	if err != nil {
		return errors.Join(err, unmount())
	}
	if p.Spec.Subdomain != "" {
		domain := p.Spec.Subdomain + ".default.svc"
		k.publish(address, p.Spec.Hostname+"."+domain+" "+domain)
	}
	for _, c := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		if err = k.runContainer(life, p, c, root, address); err != nil {
			break
		}
	}
	for p.Spec.RestartPolicy == "Always" && pace.Sleep(life, 2*time.Second) {
		err = k.runContainer(life, p, p.Spec.Containers[0], root, address)
	}
	k.publish(address, "")
	k.setStatus(name, map[bool]string{true: "Succeeded", false: "Failed"}[err == nil], "terminated", false)
	if err := unmount(); err != nil {
		return err
	}
	<-life.Done()
	if ctx.Err() == nil {
		// A pod that has ended goes without this, and its name may be another's by then.
		_, _ = try(ctx, "", "kubectl", "delete", "pods", "--field-selector=status.phase!=Running,status.phase!=Pending,metadata.name="+name, "--force", "--wait=false")
	}
	return nil
}

func (k *kubelet) mount(p pod, root string) (unmount func() error, err error) {
	var mounted []string
	unmount = func() (err error) {
		for _, at := range mounted {
			err = errors.Join(err, syscall.Unmount(at, syscall.MNT_DETACH))
		}
		return err
	}
	do := func(failure error) { err = errors.Join(err, failure) }
	attach := func(from, at, kind string, flags uintptr) {
		do(os.MkdirAll(at, 0o755))
		do(syscall.Mount(from, at, kind, flags, ""))
		mounted = append(mounted, at)
	}
	put := func(path string, data []byte) {
		do(os.MkdirAll(filepath.Dir(root+path), 0o755))
		do(os.WriteFile(root+path, data, 0o644))
	}
	attach("proc", root+"/proc", "proc", 0)
	do(os.Mkdir(root+"/etc", 0o755))
	do(os.Link(k.program, root+"/waybill"))
	do(os.Link(k.path("hosts"), root+"/etc/hosts"))
	do(os.Link(k.path("nsswitch.conf"), root+"/etc/nsswitch.conf"))
	for _, mount := range p.Spec.Containers[0].VolumeMounts {
		for _, volume := range p.Spec.Volumes {
			switch {
			case volume.Name != mount.Name:
			case volume.Secret.SecretName != "":
				var secret struct{ Data map[string][]byte }
				do(k.get(&secret, "secret", volume.Secret.SecretName))
				for name, data := range secret.Data {
					put(mount.MountPath+"/"+name, data)
				}
			case volume.Projected != nil:
				token, noToken := try(k.t.Context(), "", "kubectl", "create", "token", p.Spec.ServiceAccountName)
				authority, noAuthority := os.ReadFile(k.authority())
				do(errors.Join(noToken, noAuthority))
				put(kube.AccountDir+"token", []byte(strings.TrimSpace(token)))
				put(kube.AccountDir+"ca.crt", authority)
				put(kube.AccountDir+"namespace", []byte("default"))
			default:
				var claim struct{ Metadata struct{ UID string } }
				do(k.get(&claim, "pvc", volume.PersistentVolumeClaim.ClaimName))
				dir := k.path("volume-" + claim.Metadata.UID)
				do(os.MkdirAll(dir, 0o755))
				do(os.Chown(dir, int(p.Spec.SecurityContext.RunAsUser), -1))
				attach(dir, root+mount.MountPath, "", syscall.MS_BIND)
			}
		}
	}
	return unmount, err
}

func (k *kubelet) runContainer(life context.Context, p pod, c container, root, address string) error {
	env := []string{"KUBERNETES_SERVICE_HOST=127.0.0.1", "KUBERNETES_SERVICE_PORT=" + apiPort, "AWS_EC2_METADATA_DISABLED=true"}
	args := slices.Clone(c.Args)
	for _, v := range c.Env {
		value := v.Value + map[string]string{"metadata.name": p.Metadata.Name, "status.podIP": address}[v.ValueFrom.FieldRef.FieldPath]
		env = append(env, v.Name+"="+value)
		for i := range args {
			args[i] = strings.ReplaceAll(args[i], "$("+v.Name+")", value)
		}
	}
	log, err := os.OpenFile(k.path(p.Metadata.Name+".pod"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	user := p.Spec.SecurityContext.RunAsUser
	cmd := exec.CommandContext(life, "/waybill", args...)
	cmd.Env, cmd.Dir, cmd.Stdout, cmd.Stderr = env, "/", log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: root, Credential: &syscall.Credential{Uid: user, Gid: user}}
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Minute
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	k.setStatus(p.Metadata.Name, "Running", "running", false)
	for wasReady := false; ; {
		select {
		case err := <-ended:
			k.setStatus(p.Metadata.Name, "Running", "waiting", false)
			return err
		case <-time.After(300 * time.Millisecond):
		}
		if ready := life.Err() == nil && c.LivenessProbe.passes(address) && c.ReadinessProbe.passes(address); ready != wasReady {
			k.setStatus(p.Metadata.Name, "Running", "running", ready)
			wasReady = ready
		}
	}
}

// As Kubernetes' probes do, this shows no certificate and checks none.
var prober = http.Client{Timeout: 5 * time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}

func (p *probe) passes(address string) bool {
	if p == nil {
		return false
	}
	resp, err := prober.Get(p.HTTPGet.Scheme + "://" + address + ":8400" + p.HTTPGet.Path)
	if err != nil {
		return false
	}
	defer resp.Body.Close()
	return resp.StatusCode == http.StatusOK
}

func (k *kubelet) setStatus(name, phase, state string, ready bool) {
	k.mu.Lock()
	if _, known := k.away[name]; known || ready {
		k.away[name] = !ready
	}
	away := 0
	for _, is := range k.away {
		if is {
			away++
		}
	}
	k.mostAway = max(k.mostAway, away)
	k.mu.Unlock()
	status := fmt.Sprintf(`{"status":{"phase":%q,"conditions":[{"type":"Ready","status":%q}],"containerStatuses":[{"name":"waybill","state":{%q:{}}}]}}`,
		phase, map[bool]string{true: "True", false: "False"}[ready], state)
	_, err := try(k.t.Context(), "", "kubectl", "patch", "pod", name, "--subresource=status", "--type=merge", "-p", status)
	k.check(err)
}

func (k *kubelet) publish(address, names string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.names[address] = names
	var hosts []byte
	for address, names := range k.names {
		hosts = fmt.Appendln(hosts, address, names)
	}
	// In place and no shorter than before, so that a reader never finds the file empty.
	file, err := os.OpenFile(k.path("hosts"), os.O_WRONLY, 0)
	if err == nil {
		_, err = fmt.Fprintf(file, "%-8192s\n", hosts)
		err = errors.Join(err, file.Close())
	}
	k.check(err)
}

// takeMostAway also starts the count again, over the nodes that are ready now.
func (k *kubelet) takeMostAway() int {
	k.mu.Lock()
	defer k.mu.Unlock()
	most := k.mostAway
	k.mostAway = 0
	for name, away := range k.away {
		if away {
			delete(k.away, name)
		}
	}
	return most
}
