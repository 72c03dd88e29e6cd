package containers

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
	"golang.org/x/sys/unix"

	"github.com/jinhae-cloud/volease/internal/testsupport/testenv"
)

const testTimeout = time.Minute

// podSpec has the fields of a Kubernetes PodSpec that determine how its process runs.
type podSpec struct {
	Containers []struct {
		Args []string
		Env  []struct {
			Name      string
			ValueFrom struct{ FieldRef struct{ FieldPath string } }
		}
		Ports []struct {
			Name, Protocol string
			ContainerPort  int
		}
		LivenessProbe, ReadinessProbe probe
		VolumeMounts                  []struct {
			Name, MountPath string
			ReadOnly        bool
		}
	}
	Volumes []volume
}

type probe struct{ HTTPGet struct{ Path, Port string } }

type volume struct {
	Name      string
	HostPath  *struct{ Path string }
	Projected *struct {
		Sources []struct{ ConfigMap, Secret struct{ Name string } }
	}
}

// node is a Kubernetes node. directory stands for its root file system.
type node struct{ name, ip, directory string }

// pod is a pod with one container.
type pod struct {
	*testenv.Process
	spec podSpec
	node node
	root string
	// projections maps the directory of each projected volume to its definition.
	projections map[string]volume
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func readProjectFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(testenv.FindModuleRoot(t), path))
	requireNoError(t, err)
	return string(content)
}

// findInContainerfile returns the first group of pattern.
func findInContainerfile(t *testing.T, pattern string) string {
	t.Helper()
	match := regexp.MustCompile("(?m)^" + pattern + "$").FindStringSubmatch(readProjectFile(t, "deploy/Containerfile"))
	if match == nil {
		t.Fatalf("the Containerfile has no line %s", pattern)
	}
	return match[1]
}

func loadPodSpec(t *testing.T, role string) podSpec {
	t.Helper()
	var document any
	requireNoError(t, yaml.Unmarshal([]byte(readProjectFile(t, "deploy/kubernetes/"+role+".yaml")), &document))
	encoded, err := json.Marshal(document)
	requireNoError(t, err)
	var workload struct {
		Spec struct{ Template struct{ Spec podSpec } }
	}
	requireNoError(t, json.Unmarshal(encoded, &workload))
	return workload.Spec.Template.Spec
}

func mountDirectory(t *testing.T, source, target string, isReadOnly bool) {
	t.Helper()
	requireNoError(t, os.MkdirAll(target, 0o755))
	requireNoError(t, unix.Mount(source, target, "", unix.MS_BIND|unix.MS_REC, ""))
	t.Cleanup(func() { requireNoError(t, unix.Unmount(target, unix.MNT_DETACH)) })
	if isReadOnly {
		setReadOnly(t, target)
	}
}

func setReadOnly(t *testing.T, mountPoint string) {
	t.Helper()
	requireNoError(t, unix.MountSetattr(unix.AT_FDCWD, mountPoint, 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}))
}

func startPod(t *testing.T, role string, on node) *pod {
	t.Helper()
	p := &pod{spec: loadPodSpec(t, role), node: on, root: t.TempDir(), projections: map[string]volume{}}
	mountDirectory(t, p.root, p.root, false)
	binary := filepath.Join(p.root, findInContainerfile(t, `COPY volease (\S+)`))
	requireNoError(t, os.MkdirAll(filepath.Dir(binary), 0o755))
	requireNoError(t, os.WriteFile(binary, nil, 0o755))
	requireNoError(t, unix.Mount(testenv.BuildBinary(t, "cmd/volease"), binary, "", unix.MS_BIND, ""))
	for _, path := range []string{"/proc", "/lib", "/lib64"} { // Unlike that of "make build", the tests' binary is not static.
		if _, err := os.Stat(path); err == nil {
			mountDirectory(t, path, p.root+path, false)
		}
	}
	for _, mount := range p.spec.Containers[0].VolumeMounts {
		source := p.spec.Volumes[slices.IndexFunc(p.spec.Volumes, func(v volume) bool { return v.Name == mount.Name })]
		directory := t.TempDir()
		if source.HostPath != nil {
			directory = on.directory + source.HostPath.Path
			requireNoError(t, os.MkdirAll(directory, 0o755))
		} else if source.Projected != nil {
			p.projections[directory] = source
		}
		mountDirectory(t, directory, p.root+mount.MountPath, mount.ReadOnly)
	}
	setReadOnly(t, p.root)
	p.projectObjects(t)
	p.Process = testenv.StartProcess(t, p.buildCommand(t, p.spec.Containers[0].Args...))
	return p
}

// projectObjects updates the projected volumes as the kubelet does: each file is a link through "..data", which it replaces.
func (p *pod) projectObjects(t *testing.T) {
	t.Helper()
	for directory, definition := range p.projections {
		data, err := os.MkdirTemp(directory, "..") //nolint:usetesting // It must be inside the volume.
		requireNoError(t, err)
		for _, source := range definition.Projected.Sources {
			requireNoError(t, os.CopyFS(data, os.DirFS(filepath.Join("objects", source.ConfigMap.Name+source.Secret.Name))))
		}
		requireNoError(t, os.Symlink(filepath.Base(data), directory+"/..data_tmp"))
		requireNoError(t, os.Rename(directory+"/..data_tmp", directory+"/..data"))
		files, err := os.ReadDir(data)
		requireNoError(t, err)
		for _, file := range files {
			if err := os.Symlink("..data/"+file.Name(), filepath.Join(directory, file.Name())); !os.IsExist(err) {
				requireNoError(t, err)
			}
		}
	}
}

// buildCommand returns the image's entry point with arguments, in the container.
func (p *pod) buildCommand(t *testing.T, arguments ...string) *exec.Cmd {
	t.Helper()
	entryPoint := findInContainerfile(t, `ENTRYPOINT \["(\S+)"\]`)
	command := &exec.Cmd{Path: entryPoint, Args: append([]string{entryPoint}, arguments...), Dir: "/", SysProcAttr: &syscall.SysProcAttr{Chroot: p.root}}
	command.Env = []string{findInContainerfile(t, `ENV (\S+)`)}
	fields := map[string]string{"spec.nodeName": p.node.name, "status.hostIP": p.node.ip, "status.podIP": p.node.ip}
	for _, variable := range p.spec.Containers[0].Env {
		value := fields[variable.ValueFrom.FieldRef.FieldPath]
		command.Env = append(command.Env, variable.Name+"="+value)
		for i, argument := range command.Args {
			command.Args[i] = strings.ReplaceAll(argument, "$("+variable.Name+")", value)
		}
	}
	return command
}

func (p *pod) runProbe(check probe) bool {
	for _, port := range p.spec.Containers[0].Ports {
		if port.Name == check.HTTPGet.Port {
			response, err := http.Get(fmt.Sprintf("http://%s:%d%s", p.node.ip, port.ContainerPort, check.HTTPGet.Path))
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		}
	}
	return false
}

func (p *pod) isLive() bool  { return p.runProbe(p.spec.Containers[0].LivenessProbe) }
func (p *pod) isReady() bool { return p.runProbe(p.spec.Containers[0].ReadinessProbe) }

func (p *pod) waitUntilReady(t *testing.T) {
	t.Helper()
	testenv.WaitUntil(t, testTimeout, "the pod on "+p.node.name+" is live and ready", func() bool { return p.isLive() && p.isReady() })
	sockets := testenv.RunCommand(t, testTimeout, exec.Command(testenv.RequireProgram(t, "ss"), "--listening", "--numeric", "--tcp", "--udp"))
	for _, port := range p.spec.Containers[0].Ports {
		if !regexp.MustCompile(fmt.Sprintf(`(?mi)^%s .* %s:%d `, port.Protocol, p.node.ip, port.ContainerPort)).MatchString(sockets) {
			t.Errorf("the pod on %s does not listen on its port %+v:\n%s", p.node.name, port, sockets)
		}
	}
}

func (p *pod) terminate(t *testing.T) {
	t.Helper()
	p.Signal(syscall.SIGTERM)
	if code := p.WaitForExit(testTimeout); code != 0 {
		t.Fatalf("the pod on %s exited with code %d, expected 0", p.node.name, code)
	}
}
