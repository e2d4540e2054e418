package sdks

import (
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// Like a node of protocol 13, a puppet answers as if these requests had none of the later fields.
func midUpgrade(t *testing.T, s sdk) {
	const ana = "/north.ana/x"
	cluster := puppets(t, acceptAll)
	setProtocol := func(version uint32) {
		for _, p := range cluster {
			p.protocol.Store(version)
		}
	}
	setProtocol(13)
	d := startBeside(t, s, cluster)
	d.want(command("exclude-until", ana, 0, harness.Patience), "error invalid")
	d.want(command("newest", ana, 0, harness.Patience), "error invalid")
	d.want(command("remaining", puppetKey, 0, harness.Patience), "error invalid")
	d.want(command("exclude", ana, 0, harness.Patience), "entry "+ana)

	setProtocol(14)
	d.want(command("exclude-until", ana, 0, harness.Patience), "entry "+ana)
}
