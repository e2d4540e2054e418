// Package install runs the pages' commands outside the checkout, against a git repository with no tag.
package install

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestTheProgramAndEachSDKInstallFromGitAndPlaceABet(t *testing.T) {
	home := t.TempDir()
	env := []string{
		"GIT_CONFIG_GLOBAL=" + filepath.Join(home, "gitconfig"), "GIT_ALLOW_PROTOCOL=file", "GIT_URL=file://" + publish(t),
		"GOENV=" + filepath.Join(home, "goenv"), "GOBIN=" + filepath.Join(home, "bin"),
		"GOPRIVATE=", "GONOPROXY=", "GOPROXY=" + goEnv(t, "GOPROXY"), "GOSUMDB=" + goEnv(t, "GOSUMDB"),
	}
	fromGit := blocks(t, "docs/installing.md", "From git")
	install, redirect := fromGit[0], fromGit[1]
	bash(t, home, env, redirect+install)

	program := filepath.Join(home, "bin/homeward")
	c := harness.Start(t, rig.Options{Binary: program, TLS: true})
	harness.Run(t, exec.Command(program, "market", "create", "north.final", "--selections", "3", "--dir", c.Dir))
	placed := harness.Run(t, exec.Command(program, "bet", "place", "north.final", "ana",
		"--selection", "1", "--side", "back", "--price", "250", "--stake", "1000", "--dir", c.Dir))
	harness.Must(t, harness.Mentions(placed, "accepted"))

	// This repository's modules must not get into the real cache. The others need not be fetched again.
	env = append(env, "GOMODCACHE="+filepath.Join(home, "modules"), "GOFLAGS=-modcacherw",
		"GOPROXY=file://"+goEnv(t, "GOMODCACHE")+"/cache/download,"+goEnv(t, "GOPROXY"))
	for _, language := range []string{"Go", "TypeScript", "Java"} {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			dir, section := t.TempDir(), blocks(t, "docs/sdks.md", language)
			commands, example := section[0], section[1]
			name := strings.Fields(example)[1]
			harness.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(example), 0o644))
			harness.Must(t, os.Symlink(c.File(), filepath.Join(dir, "cluster.json")))

			// On a busy machine the example may rightly run out of patience, and abort its bet. Its last command then runs again.
			last := commands[strings.LastIndex(strings.TrimSpace(commands), "\n"):]
			out := bash(t, dir, env, commands)
			harness.Await(t, "a bet to be accepted", func() error {
				if strings.Contains(out, "ABORTED 0") {
					out = bash(t, dir, env, "rm -rf homeward"+last)
				}
				return harness.Mentions(out, "ACCEPTED 1000")
			})
		})
	}
}

// publish returns a repository whose only commit has the source as it is now.
func publish(t *testing.T) string {
	repository := harness.CopySource(t)
	noSettings := []string{"GIT_CONFIG_GLOBAL=" + os.DevNull}
	bash(t, repository, noSettings, "git init -q -b main; git add -A; git -c user.name=test -c user.email=test@example.com commit -qm Homeward")
	return repository
}

// blocks returns the fenced code under one heading of a page.
func blocks(t *testing.T, page, heading string) (found []string) {
	text, err := os.ReadFile(harness.Path(page))
	harness.Must(t, err)
	_, section, _ := strings.Cut(string(text), "\n## "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindAllStringSubmatch(section, -1) {
		found = append(found, match[1])
	}
	if len(found) != 2 {
		t.Fatalf("%s has %d blocks of code under %q, want 2", page, len(found), heading)
	}
	return found
}

func bash(t *testing.T, dir string, env []string, script string) string {
	t.Helper()
	cmd := exec.Command("bash", "-e", "-c", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	return harness.Run(t, cmd)
}

func goEnv(t *testing.T, name string) string {
	return strings.TrimSpace(harness.Run(t, exec.Command("go", "env", name)))
}
