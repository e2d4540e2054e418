package kubernetes

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestThePagesCommandsStartAClusterOnEmptyVolumes(t *testing.T) {
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(t, "README.md"), -1)
	k := &kubelet{t: t, dir: t.TempDir(), sources: map[string]string{}, addresses: map[string]string{}}
	pods := decode(t, k.obey(k.bash(blocks[0][1]))...).pods()
	k.moveToLoopback(pods)

	stop := map[string]func(){}
	for _, p := range pods {
		stop[p.name] = k.start(p)
	}
	for _, p := range pods {
		k.awaitProbe(p, p.container().StartupProbe)
		k.awaitProbe(p, p.container().LivenessProbe)
		if k.probe(p, p.container().ReadinessProbe) == nil {
			t.Errorf("%s is ready with no ledger", p.name)
		}
	}
	found, status, _ := strings.Cut(blocks[1][1], "\n")
	k.bash(found)
	awaitEveryCopy := func() {
		for _, p := range pods {
			k.awaitProbe(p, p.container().ReadinessProbe)
		}
		harness.Await(t, "every shard to have every copy", func() error {
			out, _ := k.command(status).CombinedOutput()
			return harness.Mentions(string(out), fmt.Sprint(2*config.DefaultShards(3), " have every copy"))
		})
	}
	awaitEveryCopy()
	k.bash("homeward market create north.final --selections 3")
	const bet = "homeward bet place north.final ana b1 --selection 1 --price 250 --stake 1000 --timeout 1m"
	harness.Must(t, harness.Mentions(k.bash(bet), "accepted"))

	// One pod is deleted, and comes back to its volume. Another comes back to a new one.
	for _, p := range pods[:2] {
		stop[p.name]()
		if kept := filesUnder(t, k.claim(p, "data")); len(kept) <= 2 {
			t.Fatalf("%s has left nothing on its volume: %q", p.name, kept)
		}
		if p == pods[1] {
			harness.Must(t, os.RemoveAll(k.claim(p, "data")))
		}
		k.start(p)
		awaitEveryCopy()
	}
	harness.Must(t, harness.Mentions(k.bash("homeward market read north.final --timeout 1m"), "escrow 1000 at position 2"))
}

// kubelet runs pods as processes. Each gets a folder as its root, in which its mounts are links.
type kubelet struct {
	t         *testing.T
	dir       string
	sources   map[string]string // What each Secret and ConfigMap was made from, by kind and name.
	addresses map[string]string // Of each pod's API.
	http      *http.Client
}

// command runs the page's script with a kubectl that only repeats its arguments.
func (k *kubelet) command(script string) *exec.Cmd {
	cmd := exec.Command("bash", "-e", "-c", `kubectl() { echo "kubectl $*"; }`+"\n"+script)
	cmd.Dir, cmd.Env = k.dir, append(os.Environ(), "PATH="+filepath.Dir(harness.Binary(k.t))+":"+os.Getenv("PATH"))
	return cmd
}

func (k *kubelet) bash(script string) string {
	k.t.Helper()
	return harness.Run(k.t, k.command(script))
}

// obey notes what kubectl was asked to create, and returns the files that it was asked to apply.
func (k *kubelet) obey(output string) (files []string) {
	for _, m := range regexp.MustCompile(`kubectl -n homeward create (configmap|secret)(?: generic)? (\S+) --from-file=(\S+)`).FindAllStringSubmatch(output, -1) {
		k.sources[m[1]+" "+m[2]] = filepath.Join(k.dir, m[3])
	}
	for _, m := range regexp.MustCompile(` -f (\S+)`).FindAllStringSubmatch(output, -1) {
		files = append(files, m[1])
	}
	return files
}

// moveToLoopback requires that init gave each node its pod's name and ports. No such name
// resolves here, so it then gives each a free address, and a certificate for that.
func (k *kubelet) moveToLoopback(pods []pod) {
	t, dir := k.t, filepath.Join(k.dir, "homeward-cluster")
	c, err := config.Load(filepath.Join(dir, bootstrap.ConfigFile))
	harness.Must(t, err)
	clusterFile := filepath.Join(dir, bootstrap.ClientFile)
	cluster, err := client.LoadCluster(clusterFile)
	harness.Must(t, err)
	if len(c.Nodes) != len(pods) {
		t.Fatalf("there are %d nodes and %d pods", len(c.Nodes), len(pods))
	}
	for i, p := range pods {
		n := &c.Nodes[i]
		at := func(host, port string) string {
			return net.JoinHostPort(host, fmt.Sprint(p.port(intstr.FromString(port))))
		}
		got := []string{n.ID.String(), n.URL, n.PeerAddress, n.APIListen, n.PeerListen}
		want := []string{p.name, "https://" + at(p.host(), "api"), at(p.host(), "peer"), at("0.0.0.0", "api"), at("0.0.0.0", "peer")}
		if !slices.Equal(got, want) {
			t.Fatalf("init wrote %q, but the pod has %q", got, want)
		}
		n.APIListen, n.PeerListen = harness.FreeAddress(t), harness.FreeAddress(t)
		n.URL, n.PeerAddress = "https://"+n.APIListen, n.PeerListen
		cluster.Nodes[i].URL, k.addresses[p.name] = n.URL, n.APIListen
		harness.Must(t, bootstrap.Issue(dir, c, *n, bootstrap.DefaultLifetime))
	}
	harness.Must(t, bootstrap.SaveConfig(dir, c))
	harness.Must(t, bootstrap.SaveSecret(clusterFile, cluster))
	k.http = &http.Client{Timeout: harness.Patience, Transport: &http.Transport{TLSClientConfig: cluster.TLS(), DisableKeepAlives: true}}
}

// start returns what ends the pod as a deletion would. The test fails if it wrote anywhere but to its volume.
func (k *kubelet) start(p pod) (stop func()) {
	t, root, container := k.t, k.t.TempDir(), p.container()
	for _, mount := range container.VolumeMounts {
		path := filepath.Join(root, mount.MountPath)
		harness.Must(t, os.MkdirAll(filepath.Dir(path), 0o755))
		harness.Must(t, os.Symlink(k.volume(p, mount), path))
	}
	mounted := filesUnder(t, root)

	var args []string
	for _, arg := range container.Args {
		for _, variable := range container.Env {
			if variable.ValueFrom.FieldRef.FieldPath == "metadata.name" {
				arg = strings.ReplaceAll(arg, "$("+variable.Name+")", p.name)
			}
		}
		if filepath.IsAbs(arg) {
			arg = filepath.Join(root, arg)
		}
		args = append(args, arg)
	}
	cmd := exec.Command(harness.Binary(t), args...)
	cmd.Dir, cmd.Env = root, []string{"TMPDIR=" + filepath.Join(root, "no-such-folder")}
	harness.Serve(t, cmd)
	return func() {
		harness.Must(t, cmd.Process.Signal(syscall.SIGTERM))
		harness.Must(t, cmd.Wait())
		if now := filesUnder(t, root); !slices.Equal(now, mounted) {
			t.Errorf("the root is read-only, but it had %q and now has %q", mounted, now)
		}
	}
}

// volume returns what a mount shows.
func (k *kubelet) volume(p pod, mount core.VolumeMount) (path string) {
	for _, claim := range p.set.Spec.VolumeClaimTemplates {
		if claim.Name == mount.Name {
			path = k.claim(p, claim.Name)
			harness.Must(k.t, os.MkdirAll(filepath.Join(path, "lost+found"), 0o755)) // As on a new ext4.
		}
	}
	for _, volume := range p.set.Spec.Template.Spec.Volumes {
		switch {
		case volume.Name != mount.Name:
		case volume.Secret != nil:
			path = k.sources["secret "+volume.Secret.SecretName]
		case volume.ConfigMap != nil && filepath.Base(k.sources["configmap "+volume.ConfigMap.Name]) == mount.SubPath:
			path = k.sources["configmap "+volume.ConfigMap.Name]
		}
	}
	if path == "" {
		k.t.Fatalf("%s mounts %s, which nothing has made", p.name, mount.Name)
	}
	return path
}

func (k *kubelet) claim(p pod, name string) string { return filepath.Join(k.dir, name+"-"+p.name) }

func (k *kubelet) probe(p pod, probe *core.Probe) error {
	get := probe.HTTPGet
	if p.port(get.Port) != p.port(intstr.FromString("api")) {
		k.t.Fatalf("%s is probed on the port %v", p.name, get.Port)
	}
	response, err := k.http.Get(strings.ToLower(string(get.Scheme)) + "://" + k.addresses[p.name] + get.Path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return harness.Expect(response.StatusCode == http.StatusOK, "%s", response.Status)
}

func (k *kubelet) awaitProbe(p pod, probe *core.Probe) {
	harness.Await(k.t, p.name+" to pass "+probe.HTTPGet.Path, func() error { return k.probe(p, probe) })
}

// filesUnder does not follow links.
func filesUnder(t *testing.T, root string) (paths []string) {
	harness.Must(t, filepath.WalkDir(root, func(path string, _ os.DirEntry, err error) error {
		paths = append(paths, path)
		return err
	}))
	return paths
}
