package sim

import "testing"

func TestANodeWhoseDiskAndClockAreBehindTakesALaterBoot(t *testing.T) {
	for _, fault := range []string{"wipe", "restore"} {
		s := &story{T: t}
		s.play("cluster 1+1+1 \n backup witness \n skew witness by 1h \n crash witness \n start witness \n run 2s")
		n := s.nodes("witness")[0]
		before := n.boot()
		s.play("skew witness by 0s \n" + fault + " witness \n start witness")
		if !n.boot().Before(before) {
			t.Fatal("its first boot is late enough, so this shows nothing")
		}
		if s.play("run 8s"); !before.Before(n.boot()) {
			t.Errorf("after a %s it runs as boot %x, and its peers know %x", fault, n.boot(), before)
		}
		s.play("rest")
	}
}
