package sdks

import (
	"testing"

	"github.com/kestrel-odds/homeward/test/harness"
)

// Like a node of protocol 13, a puppet answers as if these requests had none of the later fields.
func midUpgrade(t *testing.T, s sdk) {
	const ana = "/north.ana/x"
	cluster := puppets(t, acceptAll)
	for _, p := range cluster {
		p.protocol.Store(13)
	}
	d := startBeside(t, s, cluster)
	d.want(command("exclude-until", ana, 0, harness.Patience), "error invalid")
	d.want(command("newest", ana, 0, harness.Patience), "error invalid")
	d.want(command("remaining", puppetKey, 0, harness.Patience), "error invalid")
	d.want(command("exclude", ana, 0, harness.Patience), "entry "+ana)

	other := startBeside(t, s, cluster)
	other.want(command("exclude-until", ana, 0, harness.Patience), "error invalid")

	// North has not heard that the upgrade has ended. On a slow machine, a hedge may have it answer for both regions.
	cluster[1].protocol.Store(14)
	harness.Await(t, "the word of the other region", func() error {
		return harness.Mentions(d.ask(command("exclude-until", ana, 0, harness.Patience)), "entry "+ana)
	})

	// Once every node has heard, an earlier refusal costs no call.
	cluster[0].protocol.Store(14)
	other.want(command("exclude-until", ana, 0, harness.Patience), "entry "+ana)
}
