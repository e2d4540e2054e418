package nginx

import (
	"os"
	"regexp"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/kestrel-odds/homeward/test/harness"
)

// Each file has its own list of the writes, so a new method could be left out of either.
func TestBothProxiesMarkEveryWrite(t *testing.T) {
	nginx, err := os.ReadFile(harness.Path("deploy/nginx.conf"))
	harness.Must(t, err)
	haproxy, err := os.ReadFile(harness.Path("deploy/haproxy.cfg"))
	harness.Must(t, err)
	nginxMarks := regexp.MustCompile(string(regexp.MustCompile(`~(\S+) \?1;`).FindSubmatch(nginx)[1]))
	reads := regexp.MustCompile(`^/(Get|Read|List|Check)`)
	for _, name := range []protoreflect.FullName{"homeward.v1.BetService", "homeward.v1.MarketService", "homeward.v1.AccountService"} {
		service, err := protoregistry.GlobalFiles.FindDescriptorByName(name)
		harness.Must(t, err)
		methods := service.(protoreflect.ServiceDescriptor).Methods()
		for i := range methods.Len() {
			path := "/" + string(methods.Get(i).Name())
			inNginx, inHAProxy := nginxMarks.MatchString(path), regexp.MustCompile(`Homeward-May-Be-Repeated .* `+path+` `).Match(haproxy)
			if writes := !reads.MatchString(path); inNginx != writes || inHAProxy != writes {
				t.Errorf("%s: nginx marks it: %v, and HAProxy: %v", path, inNginx, inHAProxy)
			}
		}
	}
}
