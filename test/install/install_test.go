//go:build install

package install

import (
	"debug/elf"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const module = "github.com/tallowmere/waybill"

// shell runs commands in a directory outside the checkout.
type shell struct {
	t   *testing.T
	dir string
	env []string
}

func (s shell) run(name string, args ...string) string {
	s.t.Helper()
	var stderr strings.Builder
	cmd := exec.CommandContext(s.t.Context(), name, args...)
	cmd.Dir, cmd.Stderr = s.dir, &stderr
	cmd.Env = append(cmd.Environ(), append(s.env, "AWS_EC2_METADATA_DISABLED=true")...)
	out, err := cmd.Output()
	require.NoError(s.t, err, "%s %q\n%s%s", name, args, out, &stderr)
	return strings.TrimSpace(string(out))
}

func checkout(t *testing.T) string {
	root, err := filepath.Abs("../..")
	require.NoError(t, err)
	return root
}

// publish commits the working tree to a new repository, and returns a shell in which the module's path
// leads there. The commit depends on the files alone, so repeats share one entry in the module cache.
func publish(t *testing.T) (s shell, commit string) {
	repository := t.TempDir()
	git := shell{t, checkout(t), []string{"GIT_DIR=" + repository, "GIT_WORK_TREE=.", "GIT_CONFIG_GLOBAL=" + os.DevNull}}
	for _, role := range []string{"GIT_AUTHOR_", "GIT_COMMITTER_"} {
		git.env = append(git.env, role+"NAME=test", role+"EMAIL=test@example.invalid", role+"DATE=2020-01-01T00:00:00Z")
	}
	shell{t: t}.run("git", "init", "--bare", repository)
	git.run("git", "add", ".")
	git.run("git", "commit", "--message", "Snapshot")
	return shell{t, t.TempDir(), []string{
		"GOPRIVATE=" + module, "GONOPROXY=" + module, "GOWORK=off", "GIT_ALLOW_PROTOCOL=file",
		"GIT_CONFIG_COUNT=1", "GIT_CONFIG_KEY_0=url.file://" + repository + ".insteadOf", "GIT_CONFIG_VALUE_0=https://" + module,
	}}, git.run("git", "rev-parse", "HEAD")
}

func (s shell) requireDemoPasses(binary string) {
	require.Contains(s.t, s.run(binary, "demo", "--json"), `"violations":0`)
}

func TestGoInstallAndADependentModule(t *testing.T) {
	t.Parallel()
	s, commit := publish(t)
	s.env = append(s.env, "GOBIN="+s.dir)
	s.run("go", "install", module+"/cmd/waybill@"+commit)
	require.Contains(t, s.run("./waybill", "version"), commit[:12])
	s.requireDemoPasses("./waybill")

	require.NoError(t, os.CopyFS(s.dir, os.DirFS("testdata/app")))
	s.run("go", "mod", "init", "example.invalid/app")
	s.run("go", "get", module+"@"+commit)
	s.run("go", "mod", "tidy")
	require.NotContains(t, s.run("go", "list", "-deps"), "pebble")
	require.Equal(t, "shipment/1 = packed, loaded", s.run("go", "run", ".", servertest.Start(t, 1).Endpoints()[0]))

	s.run("go", "mod", "edit", "-replace", module+"="+checkout(t))
	s.run("go", "mod", "tidy")
	s.run("go", "vet", ".")
	s.run("go", "mod", "edit", "-dropreplace", module)
	s.run("go", "mod", "tidy")

	// A workspace brings in more of the dependencies' own requirements than a module does.
	s.env = append(s.env, "GOWORK="+filepath.Join(s.dir, "go.work"))
	s.run("go", "work", "init", ".")
	s.run("go", "vet", ".")
	s.run("go", "work", "use", checkout(t))
	s.run("go", "vet", ".")
}

func TestReleaseArchive(t *testing.T) {
	t.Parallel()
	s := shell{t: t, dir: t.TempDir()}
	archive := s.run(filepath.Join(checkout(t), "deploy/release.sh"), "out", runtime.GOOS+"/"+runtime.GOARCH)
	require.FileExists(t, filepath.Join(s.dir, "out/SHA256SUMS"))
	s.run("tar", "-xzf", archive, "--strip-components=1")
	for _, file := range []string{"LICENSE", "deploy/waybill.service", "completions/waybill.zsh", "docs/tasks/upgrade.md", "api/kv.proto", "api/error.proto"} {
		require.FileExists(t, filepath.Join(s.dir, file))
	}
	requireLinksLeadSomewhere(t, s.dir)
	s.run("bash", "-n", "completions/waybill.bash")
	if runtime.GOOS == "linux" {
		binary, err := elf.Open(filepath.Join(s.dir, "waybill"))
		require.NoError(t, err)
		defer binary.Close()
		require.Nil(t, binary.Section(".interp"), "the program must need no shared library")
	}
	s.requireDemoPasses("./waybill")
}

var relativeLink = regexp.MustCompile(`\]\(([^):#]+)[)#]`)

func requireLinksLeadSomewhere(t *testing.T, archive string) {
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md"} {
		pages, err := filepath.Glob(filepath.Join(archive, pattern))
		require.NoError(t, err)
		require.NotEmpty(t, pages)
		for _, page := range pages {
			text, err := os.ReadFile(page)
			require.NoError(t, err)
			for _, link := range relativeLink.FindAllSubmatch(text, -1) {
				_, err := os.Stat(filepath.Join(filepath.Dir(page), string(link[1])))
				require.NoError(t, err, page)
			}
		}
	}
}
