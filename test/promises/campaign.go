package main

import (
	"embed"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

//go:embed scenarios/*.txt
var scenarios embed.FS

// shortList is the scenarios that try most of the promises in a quarter of an hour.
const shortList = `one-region-after-the-other surge the-line later-lives funds funds-and-eviction funds-from-a-backup funds-from-a-store funds-resent-after-a-salvage
	limits limits-in-bursts limits-at-midnight limits-salvaged limits-and-lost-power resettle back-office small-print bad-input sdk emergency-stop health syncs
	wrong-clocks deadlines-in-a-freeze hibernations lost-power crash-points restart-during-a-cut never-standing-in full-disks
	slow-disk-then-the-other-region-dies thin-link-completes-the-majority shard-moves emptied-region witness-replaced-during-a-cut rolling-upgrade
	restart-with-a-bad-file founding floors recover-with-loss disasters-in-a-swap claims restores archive lost-volumes thin-index rot-mended-by-a-store
	rot-mended-by-a-backup postgres tokens revocations rival-operators long-cut certificates hostile-clients`

// plans gives those that the flags name: scenarios, by name or as files, and then seeds.
func plans(seeds, names string, seconds int) (all []*Plan, err error) {
	list := strings.FieldsFunc(names, func(r rune) bool { return r == ',' })
	if names == "short" {
		list = strings.Fields(shortList)
	}
	if names == "all" {
		list = nil
		files, _ := scenarios.ReadDir("scenarios")
		for _, f := range files {
			if name := strings.TrimSuffix(f.Name(), ".txt"); !strings.HasPrefix(name, "planted") {
				list = append(list, name)
			}
		}
	}
	for _, name := range list {
		text, err := scenarios.ReadFile("scenarios/" + name + ".txt")
		if err != nil {
			if text, err = os.ReadFile(name); err != nil {
				return nil, fmt.Errorf("no scenario or file %s", name)
			}
		}
		p, err := parsePlan(strings.TrimSuffix(filepath.Base(name), ".txt"), string(text))
		if err != nil {
			return nil, err
		}
		all = append(all, p)
	}
	for _, span := range strings.FieldsFunc(seeds, func(r rune) bool { return r == ',' }) {
		ends := strings.Split(span, "-")
		first, err1 := strconv.ParseUint(ends[0], 10, 32)
		last, err2 := strconv.ParseUint(ends[len(ends)-1], 10, 32)
		if err := errors.Join(err1, err2); err != nil {
			return nil, err
		}
		for seed := first; seed <= last; seed++ {
			all = append(all, planOf(seed, seconds))
		}
	}
	return all, nil
}

// Campaign plays many plans, each in a process and a folder of its own.
type Campaign struct {
	program, previous, docs, keep string
	keepAll                       bool

	mu   sync.Mutex
	runs []Run
}

func absolute(path *string) {
	if *path != "" {
		var err error
		*path, err = filepath.Abs(*path)
		must(err)
	}
}

func nemesisMain(args []string) {
	c := new(Campaign)
	flags := flag.NewFlagSet("nemesis", flag.ExitOnError)
	flags.StringVar(&c.program, "homeward", "bin/homeward", "the program to check")
	flags.StringVar(&c.previous, "previous", "", "the release before it, to upgrade from")
	flags.StringVar(&c.docs, "docs", "docs", "its documents")
	flags.StringVar(&c.keep, "keep", filepath.Join(os.TempDir(), "homeward-promises"), "the folder for runs; of those that pass, only the verdict is left there")
	flags.BoolVar(&c.keepAll, "keep-all", false, "leave those that pass too, and the nodes' data")
	seeds := flags.String("seeds", "", "seeds to play, such as 1-30,45")
	names := flags.String("scenarios", "", "named scenarios or files of plans, with commas between, or all, or short")
	fresh := flags.Int("fresh", 0, "how many fresh seeds to play of the first four families, and as many again of the rest; with none of -seeds, -scenarios and -fresh, it plays every scenario and 12")
	seconds := flags.Int("seconds", 60, "the length of a seed's load")
	volumeBytes := flags.Int("volume-bytes", 0, "end volumes at this size in every plan that names none, but for upgrades")
	repeat := flags.Int("repeat", 1, "times to play each")
	jobs := flags.Int("jobs", max(1, len(allowedCores())/5), "runs at once, each on its own share of the cores")
	show := flags.Bool("print", false, "print the plans, and play nothing")
	planting := flags.Bool("plant", false, "show that the rules of the load can fail")
	recheck := flags.String("recheck", "", "check a kept run's folder again")
	one := flags.String("one", "", "play the plan in this folder, in this process")
	must(flags.Parse(args))
	debug.SetGCPercent(100)
	for _, path := range []*string{&c.program, &c.previous, &c.docs, &c.keep, one} {
		absolute(path)
	}
	switch {
	case *one != "":
		c.playOne(*one).exit()
	case *recheck != "":
		h, err := loadHistory(filepath.Join(*recheck, "history"))
		must(err)
		judge(h).exit()
	case *planting:
		plantTrial(c.play)
	case *seeds == "" && *names == "" && *fresh == 0:
		*names = "all"
		*fresh = 12 // every family on every layout
	}
	if *fresh > 0 {
		first := firstMixedSeed + rand.IntN(1_000_000_000)
		*seeds += fmt.Sprintf(",%d-%d", first, first+*fresh-1)
		for _, later := range []int{firstHardwareSeed, firstBedlamSeed} {
			*seeds += fmt.Sprintf(",%d-%d", later+first, later+first+(*fresh-1)/2)
		}
	}
	all, err := plans(*seeds, *names, *seconds)
	must(err)
	for _, p := range all {
		if p.VolumeBytes == 0 && !p.Upgrade {
			p.VolumeBytes = *volumeBytes
		}
	}
	if *show {
		for _, p := range all {
			fmt.Printf("# %s\n%v\n", p.Name, p)
		}
		os.Exit(0)
	}
	began := time.Now()
	version, err := exec.Command(c.program, "--version").Output()
	must(err)
	fmt.Printf("Checking %s on %d cores, in %d runs.\n", strings.TrimSpace(string(version)), len(allowedCores()), len(all)**repeat)
	c.playAll(slices.Repeat(all, *repeat), *jobs)
	c.conclude(time.Since(began))
}

// playAll shares out the cores. The plans that need more than a share, and those that were starved on one, then get them all in turn.
func (c *Campaign) playAll(all []*Plan, jobs int) {
	cores := allowedCores()
	jobs = max(1, min(jobs, len(cores), len(all)))
	slices.SortStableFunc(all, func(a, b *Plan) int { return b.Seconds - a.Seconds }) // so that the jobs end together
	queue := make(chan *Plan, len(all))
	alone := make(chan *Plan, len(all))
	for _, p := range all {
		if p.Cores > len(cores)/jobs {
			alone <- p
		} else {
			queue <- p
		}
	}
	close(queue)
	var wg sync.WaitGroup
	for job := range jobs {
		share := cores[job*len(cores)/jobs : (job+1)*len(cores)/jobs]
		wg.Go(func() {
			for p := range queue {
				if c.record(p, share) == starved && jobs > 1 {
					alone <- p
				}
			}
		})
	}
	wg.Wait()
	close(alone)
	for p := range alone {
		c.record(p, cores)
	}
}

// play runs one plan on some cores. It leaves the logs in the run's folder, and no node's data unless it is asked to.
func (c *Campaign) play(p *Plan, cores []int, more ...string) (dir, output string, status int) {
	must(os.MkdirAll(c.keep, 0o755))
	dir, err := os.MkdirTemp(c.keep, p.Name+"-")
	must(err)
	must(os.WriteFile(filepath.Join(dir, "plan.txt"), []byte(p.String()), 0o644))
	self, err := os.Executable()
	must(err)
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cores), "[]"), " ", ",")
	args := []string{"-c", list, self, "nemesis", "-one", dir, "-homeward", c.program, "-previous", c.previous, "-docs", c.docs, fmt.Sprint("-keep-all=", c.keepAll)}
	cmd := exec.Command("taskset", append(args, more...)...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if p.SmallDisks || p.RealDisks {
		cmd.SysProcAttr.Unshareflags = syscall.CLONE_NEWNS
	}
	if p.Lossy {
		cmd.SysProcAttr.Unshareflags |= syscall.CLONE_NEWNET
	}
	out, err := cmd.CombinedOutput()
	status = cmd.ProcessState.ExitCode()
	switch {
	case (p.SmallDisks || p.RealDisks || p.Lossy) && errors.Is(err, syscall.EPERM):
		out = []byte("SKIPPED small or real disks and lost packets need root\n")
		status = skipped
	case cmd.ProcessState == nil:
		must(err)
	case status < 0 || status >= endings:
		status = broke
	}
	must(os.WriteFile(filepath.Join(dir, "verdict.txt"), out, 0o644))
	for _, bulk := range []string{"homeward", "export.json", "backup", "backup-*", "r[0-9]*/hosts", "r[0-9]*/cluster/*-[0-9]*", "restored", "hosts", "store-*", "cluster/*-[0-9]*", "cluster/snapshots"} {
		paths, _ := filepath.Glob(filepath.Join(dir, bulk))
		for _, path := range paths {
			if !c.keepAll {
				_ = os.RemoveAll(path) // the nodes of a run that broke may still be writing
			}
		}
	}
	return dir, string(out), status
}

// record plays a plan, prints how it ended, and returns that.
func (c *Campaign) record(p *Plan, cores []int) int {
	began := time.Now()
	dir, out, status := c.play(p, cores)
	text := fmt.Sprintf("%s, %d cores, %.0f s: %s\n", p.Name, len(cores), time.Since(began).Seconds(), lastLines(out, 1))
	for line := range strings.Lines(out) {
		if strings.HasPrefix(line, "BREACH ") || strings.HasPrefix(line, "RIG ") {
			text += "    " + line
		}
	}
	if status != passed && status != skipped || c.keepAll {
		text += "    kept in " + dir + "\n"
	} else {
		must(errors.Join(os.Rename(filepath.Join(dir, "verdict.txt"), dir+".txt"), os.RemoveAll(dir)))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Print(text)
	c.runs = append(c.runs, runOf(p.Name, status, out))
	return status
}

// conclude prints each promise's result, and exits.
func (c *Campaign) conclude(took time.Duration) {
	var ends [endings]int
	for _, run := range c.runs {
		ends[run.Status]++
	}
	fmt.Printf("\nIn %v, %d runs passed, %d failed, %d could not finish, %d were starved and %d were skipped.\n\n",
		took.Round(time.Second), ends[passed], ends[failed], ends[broke], ends[starved], ends[skipped])
	results := map[Result]int{}
	for _, p := range promises() {
		result, why := p.judge(c.runs)
		results[result]++
		fmt.Printf("%-4s %-10s %s\n", p.Number, result, why)
	}
	summary := fmt.Sprintf("%d promises held, %d broken, %d not played", results[held], results[broken], results[notPlayed])
	if ends[failed] == 0 && ends[broke] > 0 {
		must(errors.New(summary + ", and some runs could not finish"))
	}
	finish(ends[failed] == 0, summary)
}
