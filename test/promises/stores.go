package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"time"
)

// store is the folder that holds a region's archive.
func (r *Rig) store(region string) string { return filepath.Join(r.work, "store-"+region) }

// storageFlags are for dev and for init. It makes the stores that they name.
func (r *Rig) storageFlags(s Setup) (flags []string) {
	if s.VolumeBytes > 0 {
		flags = append(flags, "--volume-bytes", strconv.Itoa(s.VolumeBytes))
	}
	if s.Archive {
		must(errors.Join(os.Mkdir(r.store("north"), 0o755), os.Mkdir(r.store("south"), 0o755)))
		flags = append(flags, "--archive", fmt.Sprintf("north=file://%s,south=file://%s", r.store("north"), r.store("south")))
	}
	if s.KeepLocal > 0 {
		flags = append(flags, fmt.Sprintf("--keep-local=%ds", s.KeepLocal))
	}
	return flags
}

// unmountStore takes a store away, as when its share is not mounted, until remount is called.
func (c *Case) unmountStore(region string) (remount func()) {
	c.say("STEP unmount the store of %s", region)
	path := c.store(region)
	must(os.Rename(path, path+"-away"))
	return func() {
		c.say("STEP mount the store of %s", region)
		c.expect("missing-store-is-not-made", !exists(path), "the nodes made %s again", path)
		must(errors.Join(os.RemoveAll(path), os.Rename(path+"-away", path)))
	}
}

// harmStores takes both stores away across a restart, or destroys one, perhaps with its region's disks.
func (c *Case) harmStores() {
	home := c.dice.IntN(2)
	region, other := sites[home], sites[1-home]
	if c.dice.IntN(2) == 0 {
		defer c.unmountStore(region)()
		defer c.unmountStore(other)()
		c.faults("kill "+region, "start "+region)
		time.Sleep(5 * time.Second)
		return
	}
	c.whole()
	c.archived(other, time.Now().Add(-15*time.Second))
	c.emptyStore(region)
	c.faults([]string{"kill ", "wipe "}[c.dice.IntN(2)]+region, "start "+region)
	c.archived(region, time.Now())
	c.whole()
}

func (c *Case) emptyStore(region string) {
	c.say("STEP empty the store of %s", region)
	clusters, _ := filepath.Glob(filepath.Join(c.store(region), "*"))
	must(os.Rename(clusters[0], c.store("emptied-"+c.newID())))
}

var printedThrough = regexp.MustCompile(`is good.* through (\S+ \S+) UTC`)

// verified runs verify on a backup or a store, and gives the time through which it calls that whole.
func (c *Case) verified(source string) (through time.Time, ok bool) {
	out, ok := c.try("verify " + source)
	if found := printedThrough.FindStringSubmatch(out); ok && found != nil {
		through, err := time.Parse(time.DateTime, found[1])
		return through, err == nil
	}
	return through, false
}

// archived waits for a store to be whole through some moment, and gives the time through which it then is.
func (c *Case) archived(region string, moment time.Time) (through time.Time) {
	ok := within(3*mendLimit, func() bool {
		if through, _ = c.verified("file://" + c.store(region)); !through.After(moment) {
			time.Sleep(3 * time.Second)
		}
		return through.After(moment)
	})
	if !c.expect("store-catches-up", ok, "the store of %s is whole through %v, and not yet through %v", region, through, moment) {
		c.abandon(errors.New("a store stands still"))
	}
	return through
}
