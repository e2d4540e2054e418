package sdks

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// sdk is the command that runs one SDK's driver.
type sdk []string

var scenarios = []struct {
	name string
	play func(*testing.T, sdk)
}{
	{"FinalAnswers", finalAnswers},
	{"Doubt", doubt},
	{"LaterLife", laterLife},
	{"Funds", funds},
	{"OneNodeIsEnough", oneNodeIsEnough},
	{"RegionLoss", regionLoss},
	{"NodesStop", nodesStop},
	{"EveryWriteInDoubt", everyWriteInDoubt},
	{"Backlog", backlog},
	{"SplitBooks", splitBooks},
	{"Hedge", hedge},
	{"Entrances", entrances},
	{"LongLine", longLine},
	{"LateRegion", lateRegion},
	{"Pushback", pushback},
	{"DeniedRetry", deniedRetry},
	{"MidUpgrade", midUpgrade},
	{"NoTokenForAStranger", noTokenForAStranger},
	{"NoTokenWithoutProof", noTokenWithoutProof},
	{"StopsGoFirst", stopsGoFirst},
	{"PausedReader", pausedReader},
	{"ThinLink", thinLink},
	{"ReaderOutlivesItsList", readerOutlivesItsList},
	{"FarAway", farAway},
	{"BusyProgram", busyProgram},
	{"BesideAProxy", besideAProxy},
	{"RemovedNodes", removedNodes},
	{"EveryHostOfInit", everyHostOfInit},
}

func TestSDKs(t *testing.T) {
	for name, build := range map[string]func(*testing.T) sdk{"Go": buildGo, "TypeScript": buildTypeScript, "Java": buildJava} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sdk := build(t)
			for _, scenario := range scenarios {
				t.Run(scenario.name, func(t *testing.T) { scenario.play(t, sdk) })
			}
		})
	}
}

func buildGo(t *testing.T) sdk {
	program := filepath.Join(t.TempDir(), "driver")
	harness.Run(t, exec.Command("go", "build", "-o", program, "./driver"))
	return sdk{program}
}

// buildTypeScript also runs the linter, on the example too, the type checker, and the tests that only this SDK needs.
func buildTypeScript(t *testing.T) sdk {
	node, npm := harness.Need(t, "node", "nodejs"), harness.Need(t, "npm", "npm")
	dir := filepath.Join(harness.CopySource(t, "proto", "sdk/typescript", "examples/typescript"), "sdk/typescript")
	harness.Run(t, exec.Command(npm, "--prefix", dir, "ci", "--no-audit"))
	harness.Run(t, exec.Command(npm, "--prefix", dir, "run", "build"))
	harness.Run(t, exec.Command(npm, "--prefix", dir, "run", "lint"))
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience/2) // One of them fails by hanging, and grows meanwhile.
	defer cancel()
	harness.Run(t, exec.CommandContext(ctx, node, filepath.Join(dir, "test/dist/goaway.js")))
	harness.Run(t, exec.Command(node, filepath.Join(dir, "test/dist/wire.js")))
	return sdk{node, filepath.Join(dir, "test/dist/driver.js")}
}

// buildJava also runs Checkstyle, the compiler with every warning as an error, and the tests that only this SDK needs.
func buildJava(t *testing.T) sdk {
	java := harness.Need(t, "java", "default-jdk-headless")
	harness.Need(t, "grpc_java_plugin", "protobuf-compiler-grpc-java-plugin")
	harness.Need(t, "checkstyle", "checkstyle")
	dir := filepath.Join(harness.CopySource(t, "proto", "sdk/java"), "sdk/java")
	harness.Run(t, exec.Command("make", "-C", dir, "lint"))
	classes := filepath.Join(dir, "build/homeward.jar") + ":" + filepath.Join(dir, "build/test")
	harness.Run(t, exec.Command(java, "-cp", classes, "com.kestrelodds.homeward.Parts"))
	return sdk{java, "-cp", classes, "Driver"}
}
