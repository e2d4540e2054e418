package haproxy

import (
	"os"
	"regexp"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-odds/homeward/test/harness"
)

func TestTheLastResortLimitsTheWaitOfEveryStream(t *testing.T) {
	config, err := os.ReadFile(harness.Path("deploy/haproxy.cfg"))
	harness.Must(t, err)
	streams := 0
	protoregistry.GlobalFiles.RangeFilesByPackage("homeward.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				if m := methods.Get(j); m.IsStreamingServer() {
					streams++
					if !regexp.MustCompile(`set-timeout server 3s if .* /` + string(m.Name()) + ` `).Match(config) {
						t.Errorf("%s has no limit", m.Name())
					}
				}
			}
		}
		return true
	})
	if streams == 0 {
		t.Error("the API has no streams")
	}
}
