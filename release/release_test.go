package main

import (
	"archive/tar"
	"bytes"
	"debug/elf"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/v1/mutate"
	layers "github.com/google/go-containerregistry/pkg/v1/tarball"
)

// The tests open what `make release` wrote, with the tools that an operator would use.
const dist = "../dist"

func TestACommitAfterATagIsANewerVersion(t *testing.T) {
	ascending := []string{"v0.0.0-9-gfffffff", "v0.0.0-10-g0000000", "v1.2.0-rc.1", "v1.2.0-rc.1-2-gabc1234", "v1.2.0", "v1.2.0-3-gabc1234", "v1.2.1"}
	var before string
	for _, described := range ascending {
		src, err := describe("..", semanticOf(described, false))
		must(t, err)
		version := strings.Replace(src.version, "-", "~", 1) // As nfpm spells a pre-release.
		if before != "" {
			run(t, "", "dpkg", "--compare-versions", before, "lt", version)
		}
		before = version
	}
}

func TestEveryFileHasItsChecksum(t *testing.T) {
	checked := strings.Count(run(t, dist, "sha256sum", "--check", "--strict", checksumsFile), ": OK")
	if want := len(architectures) * len(formats); checked != want {
		t.Errorf("checked %d files, want %d", checked, want)
	}
}

func TestEveryFormatHoldsTheSameStaticProgram(t *testing.T) {
	for arch, machine := range map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64} {
		program := read(t, filepath.Join(unpackArchive(t, arch), "bin/homeward"))
		header, err := elf.NewFile(bytes.NewReader(program))
		must(t, err)
		if libraries, _ := header.ImportedLibraries(); header.Machine != machine || len(libraries) > 0 {
			t.Errorf("%s: it is for %v, and needs %v", arch, header.Machine, libraries)
		}
		if !bytes.Equal(program, read(t, filepath.Join(unpackPackage(t, arch), "usr/bin/homeward"))) {
			t.Errorf("%s: the package has another program", arch)
		}
		if !bytes.Equal(program, programInImage(t, arch)) {
			t.Errorf("%s: the image has another program", arch)
		}
	}
}

func TestThePackagesUnitRunsThePackagesProgram(t *testing.T) {
	root := unpackPackage(t, "amd64")
	unit := read(t, filepath.Join(root, "lib/systemd/system/homeward@.service"))
	if !bytes.Contains(unit, []byte("\nExecStart=/usr/bin/homeward serve ")) {
		t.Errorf("got:\n%s", unit)
	}
	for _, script := range []string{"postinst", "prerm", "postrm"} {
		run(t, root, "sh", "-n", filepath.Join("DEBIAN", script))
	}
}

// programInImage also requires that the image runs it, and not as root.
func programInImage(t *testing.T, arch string) []byte {
	image, err := layers.ImageFromPath(released(t, "image_"+arch+".tar"), nil)
	must(t, err)
	file, err := image.ConfigFile()
	must(t, err)
	if !regexp.MustCompile(`^[1-9]\d*:[1-9]\d*$`).MatchString(file.Config.User) || file.Architecture != arch {
		t.Errorf("the image for %s runs as %q on %s", arch, file.Config.User, file.Architecture)
	}
	content := mutate.Extract(image)
	defer content.Close()
	for files := tar.NewReader(content); ; {
		header, err := files.Next()
		must(t, err)
		if "/"+header.Name == file.Config.Entrypoint[0] && header.Mode&0o005 == 0o005 {
			program, err := io.ReadAll(files)
			must(t, err)
			return program
		}
	}
}

func TestAnOrdinaryUserRunsTheFirstBetFromTheArchiveAlone(t *testing.T) {
	home := unpackArchive(t, strings.TrimSpace(run(t, "", "go", "env", "GOARCH")))
	script := exec.Command("bash", "-c", firstBet(t, string(read(t, filepath.Join(home, "README.md")))))
	script.Dir = home
	script.Env = []string{"PATH=" + folderWithOnly(t, "curl", "sed", "sleep"), "HOME=" + home}
	if os.Getuid() == 0 {
		const nobody = 65534
		run(t, "", "chown", "-R", fmt.Sprint(nobody), home)
		script.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	out, err := script.CombinedOutput()
	answers := regexp.MustCompile(`\{"record":.*?"OUTCOME_ACCEPTED".*?"decidedAt":\s*"[^"]*"`).FindAllString(string(out), -1)
	if err != nil || len(answers) != 2 || answers[0] != answers[1] {
		t.Errorf("want the same record through both regions, got %v:\n%s", err, out)
	}
}

// firstBet returns the README's commands, on free ports, which stop waiting if the cluster exits.
func firstBet(t *testing.T, readme string) string {
	_, section, _ := strings.Cut(readme, "\n## A first bet\n")
	section, _, _ = strings.Cut(section, "\n## ")
	var commands string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		commands += block[1]
	}
	port := freePorts(t, 7)
	start := fmt.Sprintf("bin/homeward dev --port %d &", port)
	return strings.NewReplacer("bin/homeward dev &", start, "sleep 1", "kill -0 $! || exit; sleep 1", "7401", fmt.Sprint(port), "7404", fmt.Sprint(port+3)).Replace(commands) + "wait\n"
}

// freePorts returns the first of a run of them, below those that the kernel gives to outgoing connections.
func freePorts(t *testing.T, count int) int {
	free := 0
	for port := 9001; port < 10000; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			free = 0
			continue
		}
		listener.Close()
		if free++; free == count {
			return port - count + 1
		}
	}
	t.Fatal("found no free ports")
	return 0
}

func folderWithOnly(t *testing.T, programs ...string) string {
	dir := openFolder(t)
	for _, program := range programs {
		path, err := exec.LookPath(program)
		must(t, err)
		must(t, os.Symlink(path, filepath.Join(dir, program)))
	}
	return dir
}

func unpackArchive(t *testing.T, arch string) string {
	dir := openFolder(t)
	run(t, "", "tar", "--extract", "--strip-components", "1", "--directory", dir, "--file", released(t, "linux_"+arch+".tar.gz"))
	return dir
}

func unpackPackage(t *testing.T, arch string) string {
	dir := openFolder(t)
	run(t, "", "dpkg-deb", "--raw-extract", released(t, arch+".deb"), dir)
	return dir
}

// openFolder is t.TempDir for a folder that another user can enter.
func openFolder(t *testing.T) string {
	dir, err := os.MkdirTemp("", "homeward-release-test-")
	must(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must(t, os.Chmod(dir, 0o755))
	return dir
}

func released(t *testing.T, ending string) string {
	found, _ := filepath.Glob(filepath.Join(dist, "homeward_*_"+ending))
	if len(found) != 1 {
		t.Fatalf("found %v for %s: run make release", found, ending)
	}
	return found[0]
}

func run(t *testing.T, dir, program string, args ...string) string {
	t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return string(out)
}

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	must(t, err)
	return content
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
