package main

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc/codes"
)

// trial holds what the nemesis saw against the final ledger.
func (c *checker) trial() {
	for _, tap := range c.Trial.Taps {
		c.tap(tap)
	}
	c.backups()
	c.blankets()
	c.deadlines()
}

// deadlines goes by the client's clock, which is the machine's, and not by decidedAt, which is the owner's word.
func (c *checker) deadlines() {
	shardOf := shardsOf(c.marketNames(), c.Shards)
	owners := map[[2]uint64]uint16{} // by shard and epoch, a bit for the node
	for _, s := range c.Sightings {
		if i := slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == s.Owner }); i >= 0 {
			owners[[2]uint64{uint64(s.Shard), s.Epoch}] |= 1 << i
		}
	}
	for a := range c.Answers.all() {
		b := c.Bets[a.Bet]
		grace, timed := c.grace(a.Bet)
		if !timed {
			continue
		}
		shard := shardOf[b.Market]
		slack, promised := c.Trial.clockSlack(shard, owners[[2]uint64{uint64(shard), uint64(a.Epoch)}], b.Sent, a.At)
		if !promised {
			continue
		}
		earliest := b.Sent // at which it can have been decided
		for _, freeze := range c.Trial.Freezes {
			if freeze[0] < b.Sent && b.Sent < freeze[1] {
				earliest = freeze[1]
			}
		}
		after := func(t Tick) time.Duration { return time.Duration(int64(t)-int64(b.Due))*time.Microsecond - grace }
		if a.Outcome == accepted && after(earliest) > slack {
			c.add("deadlines-hold", "bet %d was accepted %v or more after its notAfter: %+v", a.Bet, after(earliest), *a)
		}
		if a.Reason == tooLate && after(a.At) < -slack {
			c.add("deadlines-hold", "bet %d was called too late %v before its notAfter: %+v", a.Bet, -after(a.At), *a)
		}
	}
}

// clockSlack returns by how much an owner may misjudge a deadline in a span. If its epoch was never seen, owner is zero, and it may be any voter.
// docs/promises.md allows 250 ms, and the delay of the messages that compared the clocks. Only an owner whose own clock is wrong
// can use that delay, so only then does a long path or a late rig count. Nothing is promised if half of the voters may be wrong with it.
func (t *Trial) clockSlack(shard int, owner uint16, from, to Tick) (slack time.Duration, promised bool) {
	const tolerance, usualDelay = 250 * time.Millisecond, 50 * time.Millisecond
	var lag Tick
	ownerWrong := false
	for _, f := range t.frames(from-min(from, second/2), to) { // The clocks were compared a little earlier.
		lag = max(lag, f.Lags[1], f.Late)
		if f.WrongClocks&cmp.Or(owner, f.Voters[shard]) == 0 {
			continue
		}
		ownerWrong = true
		if 2*bits.OnesCount16(f.WrongClocks&f.Voters[shard]) >= bits.OnesCount16(f.Voters[shard]) {
			return 0, false
		}
	}
	if !ownerWrong {
		return tolerance + usualDelay, true
	}
	return tolerance + max(usualDelay, time.Duration(max(t.RTT, t.WitnessRTT))*time.Millisecond) + time.Duration(lag)*time.Microsecond, true
}

// ackedBefore counts a market's records up to the last that had been acknowledged by then.
func (c *checker) ackedBefore(m uint32, at Tick) int {
	count, _ := slices.BinarySearch(c.acked[c.truth.Offsets[m]:c.truth.Offsets[m+1]], at)
	return count
}

func (c *checker) tap(t *Tap) {
	for _, text := range t.Errors {
		c.add("cursor-is-honoured", "%s: %s", t.Name, text)
	}
	for _, text := range t.Quits {
		c.add("export-keeps-going", "%s", text)
	}
	have, ends := make([]uint32, len(c.names)), t.Ends
	for i := 0; ; i++ {
		for ; len(ends) > 0 && ends[0].Records == i; ends = ends[1:] {
			for m := range uint32(len(have)) {
				if want := c.ackedBefore(m, ends[0].Sent); int(have[m]) < want {
					c.add("feed-is-whole", "%s, asked at %s s, ended with %s at %d of %d", t.Name, secs(ends[0].Sent), c.names[m], have[m], want)
				}
			}
		}
		if i == len(t.Records) {
			return
		}
		r := t.Records[i]
		if int(r.Market) >= len(have) || !c.holds(r.Market, r.Entry) {
			c.add("feed-matches-ledger", "%s gave %+v", t.Name, r)
			continue
		}
		if r.Position != have[r.Market]+1 {
			c.add("feed-has-no-gap", "%s gave %s at %d after %d", t.Name, c.names[r.Market], r.Position, have[r.Market])
		}
		have[r.Market] = r.Position
	}
}

func (c *checker) backups() {
	shardOf, last := shardsOf(c.names, c.Shards), Backup{}
	for _, b := range c.Trial.Backups {
		if b.Spoilt != "" || b.Before < last.Before || len(b.Records) != 2*c.Shards {
			c.add("backup-stays-good", "%+v", b)
			continue
		}
		want := make([]int, len(b.Records))
		for m, shard := range shardOf {
			want[shard] += c.ackedBefore(uint32(m), b.Before)
		}
		for shard := range want {
			if b.Records[shard] < want[shard] {
				c.add("backup-is-whole", "that of %s s has %d of %s's %d", secs(b.Before), b.Records[shard], shardName(shard, c.Shards), want[shard])
			}
		}
		last = b
	}
	if c.Trial.Restored != nil {
		maps.Copy(c.Breaches, checkRestored(c.History, []Ledger{*c.Trial.Restored}, last.Before))
	}
}

// blankets looks at the markets that no trader touches, between one of suspend --all and reopen --all and the next.
func (c *checker) blankets() {
	runs := slices.DeleteFunc(slices.Clone(c.Trial.Commands), func(r Command) bool { return !strings.HasSuffix(r.Name, "-all") || strings.Contains(r.Name, " ") })
	for i, run := range runs {
		if !run.OK {
			return // some of its changes may yet arrive
		}
		until := never
		if i+1 < len(runs) {
			until = runs[i+1].Began
		}
		for a := range c.Answers.all() {
			if b := c.Bets[a.Bet]; b.Market < suspended || c.late(b.Market) || b.Sent < run.Ended || a.At > until {
				continue
			} else if run.Name == "suspend-all" && a.Outcome == accepted {
				c.add("blanket-holds", "%s: %+v", c.names[b.Market], *a)
			} else if run.Name == "reopen-all" && a.Reason == uint8(pb.Reason_REASON_MARKET_SUSPENDED) {
				c.add("blanket-is-lifted", "%s: %+v", c.names[b.Market], *a)
			}
		}
	}
}

// Liveness holds the times at which shards took bets against what the model says that they could do. It needs no ledger.
type Liveness struct {
	*History
	Breaches
	Starved  Breaches // what would be breaches, had the rig itself not been late
	shardOf  []int
	answered []Tick            // by bet
	took     [][]Tick          // by shard: when it first answered a bet, other than as aborted
	decided  map[[2]Tick]int64 // by shard and time of such an answer, if recover was ever advised: the latest decision in it
	Longest  [3]Tick           // by chance: the longest that a shard went without doing so, from the last fault that touched it
	KeptUp   []string          // for each span that keepsUp judged: the answers that named the witness, out of all
	Tested   [3]int            // by chance: the times that a fault was left in place long enough for that to fail
}

const (
	rigLimit    = 200 * ms  // a lease
	clientPause = 1500 * ms // the longest that the client leaves a key in doubt unsent
)

func checkLiveness(h *History) *Liveness {
	l := &Liveness{History: h, Breaches: Breaches{}, Starved: Breaches{}, shardOf: shardsOf(h.marketNames(), h.Shards),
		answered: slices.Repeat([]Tick{never}, len(h.Bets)), took: make([][]Tick, 2*h.Shards)}
	real := make([]bool, len(h.Bets))
	for a := range h.Answers.all() {
		l.answered[a.Bet], real[a.Bet] = min(l.answered[a.Bet], a.At), a.Outcome != aborted
	}
	l.decided = map[[2]Tick]int64{}
	for a := range h.Answers.all() {
		if len(h.Trial.Advice) > 0 && a.At == l.answered[a.Bet] {
			key := [2]Tick{Tick(l.shardOf[h.Bets[a.Bet].Market]), a.At}
			l.decided[key] = max(l.decided[key], a.DecidedAt, h.Start.UnixMicro()+int64(h.Bets[a.Bet].Sent)) // A slow clock cannot make a new bet pass for a retry.
		}
	}
	for bet, at := range l.answered {
		if shard := l.shardOf[h.Bets[bet].Market]; real[bet] {
			l.took[shard] = append(l.took[shard], at)
		}
	}
	for shard := range l.took {
		slices.Sort(l.took[shard])
		l.stalls(shard)
	}
	l.doubts()
	l.statuses()
	t := h.Trial
	if t.Lossy {
		l.keepsUp()
	}
	for _, text := range t.Exits {
		l.add("no-node-exits", "%s", text)
	}
	for _, text := range t.Shrunk {
		l.add("voters-never-shrink", "%s", text)
	}
	if t.Unmended != "" {
		l.add("cluster-mends-itself", "%v after the last fault ended, status says %s", mendLimit, t.Unmended)
	}
	for _, c := range t.Commands {
		if t.Upgrade && c.Name == "node restart --all" && !c.OK {
			l.add("upgrade-completes", "%s", c.Says)
		}
		if c.Hung {
			l.add("change-completes", "%s, begun at %s s: %s", c.Name, secs(c.Began), c.Says)
		}
	}
	return l
}

// frames covers a span, with a frame to spare at each end.
func (t *Trial) frames(from, to Tick) []Frame {
	at := func(at Tick) int {
		i, _ := slices.BinarySearchFunc(t.Frames, at, func(f Frame, at Tick) int { return int(f.At) - int(at) })
		return i
	}
	return t.Frames[max(at(from)-1, 0):min(at(to)+1, len(t.Frames))]
}

func (l *Liveness) always(from, to Tick, holds func(Frame) bool) bool {
	return !slices.ContainsFunc(l.Trial.frames(from, to), func(f Frame) bool { return !holds(f) })
}

// blame is for rules of time. The rig is at fault if the client, the relay or the machine's disk was a lease late for a tenth of the span.
func (l *Liveness) blame(rule string, from, to Tick, format string, args ...any) {
	var worst [3]Tick
	var late, turns Tick
	for _, f := range l.Trial.frames(from, to) {
		for i := range worst {
			worst[i] = max(worst[i], f.Lags[i])
		}
		if turns = max(turns, f.Late); slices.Max(f.Lags[:]) > rigLimit {
			late += slices.Max(f.Lags[:])
		}
	}
	to, into := max(to, from+second), l.Breaches
	if late > (to-from)/10 {
		into = l.Starved
	}
	into.add(rule, "%s (worst lags: client %v, relay %v, disk %v, unslowed nodes %v ms)", fmt.Sprintf(format, args...), worst[0], worst[1], worst[2], turns)
}

// spans gives the times through which a shard had at least some chance, and no new fault touched its voters.
func (l *Liveness) spans(shard int, least Chance) (spans [][2]Tick) {
	from, played := never, l.Trial.Played
	for _, f := range l.Trial.Frames {
		hit := false
		for ; len(played) > 0 && played[0].At <= f.At; played = played[1:] {
			hit = hit || played[0].Harms&f.Voters[shard] != 0
		}
		if hit || f.Chances[shard] < least {
			from = never
		}
		if f.Chances[shard] < least {
			continue
		} else if from == never {
			from, spans = f.At, append(spans, [2]Tick{f.At, f.At})
		}
		spans[len(spans)-1][1] = f.At
	}
	return spans
}

// quiet gives the longest part of a span in which a shard took no bet.
func (l *Liveness) quiet(shard int, from, to Tick) (longest [2]Tick) {
	i, _ := slices.BinarySearch(l.took[shard], from)
	for ; from < to; i++ {
		next := to
		if i < len(l.took[shard]) {
			next = min(to, l.took[shard][i])
		}
		if next-from > longest[1]-longest[0] {
			longest = [2]Tick{from, next}
		}
		from = next
	}
	return longest
}

func (l *Liveness) stalls(shard int) {
	for chance, rule := range map[Chance]string{majority: "bets-go-on", slowly: "bets-go-on-slowly"} {
		for _, span := range l.spans(shard, chance) {
			gap := l.quiet(shard, span[0], min(span[1], l.Length))
			slowIn := func(span [2]Tick) bool { // for more than a moment
				return len(slices.DeleteFunc(slices.Clone(l.Trial.frames(span[0], span[1])), func(f Frame) bool { return f.Chances[shard] != slowly })) > 2
			}
			l.Tested[chance] += count(shard == 0 && min(span[1], l.Length) > span[0]+doubtLimit && (chance == majority || slowIn(span)))
			if chance == slowly && !slowIn(gap) {
				continue
			}
			l.Longest[chance] = max(l.Longest[chance], gap[1]-gap[0])
			if gap[1]-gap[0] > doubtLimit {
				l.blame(rule, gap[0], gap[1], "%s took no bet from %s to %s s", shardName(shard, l.Shards), secs(gap[0]), secs(gap[1]))
			}
		}
	}
}

func (l *Liveness) doubts() {
	spans := make([][][2]Tick, len(l.took))
	for shard := range spans {
		spans[shard] = l.spans(shard, majority)
	}
	seen := map[[2]Tick]bool{}
	for bet, b := range l.Bets {
		if at := l.answered[bet]; b.Sent == never || at-b.Sent < doubtLimit {
			continue
		} else if at == never {
			l.add("every-key-resolves", "bet %d, sent at %s s", bet, secs(b.Sent))
		}
		shard := l.shardOf[b.Market]
		for _, span := range spans[shard] {
			if from, to := max(span[0], b.Sent), min(span[1], l.answered[bet]); to > from+doubtLimit+clientPause && !seen[span] {
				seen[span] = true
				l.blame("doubt-ends-in-10s", from, to, "a key of %s was in doubt from %s to %s s: %s", shardName(shard, l.Shards), secs(from), secs(to), l.attempts(uint32(bet)))
			}
		}
	}
}

// attempts counts where a key was sent again, and the errors that came back.
func (l *Liveness) attempts(bet uint32) string {
	sent, errors := map[string]int{}, map[string]int{}
	for a := range l.Retries.all() {
		if a.Bet == bet {
			sent[l.Nodes[a.Node].Name]++
		}
	}
	for e := range l.Errors.all() {
		if e.Bet == bet {
			errors[fmt.Sprint(l.Nodes[e.Node].Name, " ", codes.Code(e.Code))]++
		}
	}
	return strings.ReplaceAll(fmt.Sprintf("sent again to %v, and refused by %v", sent, errors), "map[", "[")
}

func (l *Liveness) statuses() {
	ago := func(at, by Tick) Tick { return at - min(at, by) }
	for _, s := range l.Trial.Statuses {
		for shard := range l.took {
			name, from, to := shardName(shard, l.Shards), ago(s.Began, 5*second), s.Ended+second
			if gap := l.quiet(shard, from, to); (s.OK || s.Level == "well") && from > 0 && to < l.Length && gap == [2]Tick{from, to} {
				l.blame("status-tells-of-stops", from, to, "at %s s it said %q and exited 0=%v, while %s took no bet from %s to %s s at least: %s", secs(s.Began), s.Level, s.OK, name, secs(from), secs(to), s.Says)
			}
			if shard < len(s.Whole) && s.Whole[shard] && l.always(ago(s.Began, second), s.Ended, func(f Frame) bool {
				return f.Voters[shard]&f.Dead&l.Trial.frames(s.Ended, s.Ended)[0].Dead != 0 && !l.termed(f.Voters[shard]&f.Dead, f.At)
			}) {
				l.add("status-counts-copies", "at %s s %s had every copy, and a dead voter", secs(s.Began), name)
			}
		}
	}
	for _, a := range l.Trial.Advice {
		var resumed Tick // when the last of its shards took bets again, and could have done since before the advice
		able := true
		for shard, took := range l.took {
			if !slices.Contains(strings.Fields(a.Shard), shardName(shard, l.Shards)) {
				continue
			}
			i, _ := slices.BinarySearch(took, a.Ended+clientPause/5)
			for i < len(took) && l.decided[[2]Tick{Tick(shard), took[i]}] < l.Start.UnixMicro()+int64(a.Began) {
				i++ // a replica with no owner still answers a retry from the records that it has
			}
			if resumed = max(resumed, append(took[i:len(took):len(took)], never)[0]); !l.always(ago(a.Began, second), a.Ended, func(f Frame) bool { return f.Chances[shard] > none }) {
				able = false
			}
		}
		helped := slices.ContainsFunc(l.Trial.Commands, func(c Command) bool { return c.Name == "recover" && c.Began < resumed && c.Ended+second > a.Began })
		if resumed == 0 || resumed == never || helped {
			continue
		}
		if l.always(ago(a.Began, second/2), a.Ended, func(f Frame) bool { return f.AllUp }) {
			l.add("recover-only-if-needed", "at %s s every node was up, and by %s s bets went on unaided, but %s", secs(a.Began), secs(resumed), a.Says)
		} else if able {
			l.blame("recover-not-offered-with-a-majority", a.Began, a.Ended, "at %s s there was a safe majority, but %s", secs(a.Began), a.Says)
		}
	}
}

// termed says whether one of some nodes may still be stopping, after SIGTERM.
func (l *Liveness) termed(nodes uint16, at Tick) bool {
	return slices.ContainsFunc(l.Trial.Played, func(p Played) bool {
		return strings.HasPrefix(p.Words, "term") && p.Harms&nodes != 0 && p.At <= at && at < p.At+7*second
	})
}

// story has a line for each step, command and change of status, and one for each second.
func (l *Liveness) story() string {
	type line struct {
		at   Tick
		text string
	}
	var lines []line
	t, said := l.Trial, ""
	for _, p := range t.Played {
		lines = append(lines, line{p.At, strings.TrimSpace("STEP " + p.Words + "  " + p.Note)})
	}
	for _, c := range t.Commands {
		lines = append(lines, line{c.Ended, fmt.Sprintf("DONE %s, begun at %s, ok=%v: %s", c.Name, secs(c.Began), c.OK, c.Says)})
	}
	for _, s := range t.Statuses {
		if says := fmt.Sprintf("status ok=%v %s %s", s.OK, s.Level, s.Says); says != said {
			lines, said = append(lines, line{s.Ended, says}), says
		}
	}
	for at := Tick(0); len(t.Frames) > 0 && at < t.Frames[len(t.Frames)-1].At; at += second {
		frames, bets, lags := l.Trial.frames(at, at+second), 0, [3]Tick{}
		var shards []byte // a letter for each: Majority, Slow or None, in lower case if it took no bet
		for shard, took := range l.took {
			from, _ := slices.BinarySearch(took, at)
			to, _ := slices.BinarySearch(took, at+second)
			bets, shards = bets+to-from, append(shards, "nsmNSM"[int(frames[len(frames)/2].Chances[shard])+3*count(to > from)])
		}
		for _, f := range frames {
			lags = [3]Tick{max(lags[0], f.Lags[0]), max(lags[1], f.Lags[1]), max(lags[2], f.Lags[2])}
		}
		lines = append(lines, line{at + second, fmt.Sprintf("  %s %6d bets, lags %v", shards, bets, lags)})
	}
	slices.SortStableFunc(lines, func(a, b line) int { return int(a.at) - int(b.at) })
	var text strings.Builder
	for _, line := range lines {
		fmt.Fprintf(&text, "%6s %s\n", secs(line.at), line.text)
	}
	return text.String()
}
