package main

import (
	_ "embed"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

//go:embed PROMISES.md
var promisesPage string

// Promise is a row of PROMISES.md, which is the only place that says what tests it.
type Promise struct {
	Number string
	Rules  []string
	When   []string // a run counts only if it met one of these, if there are any
}

var (
	promiseRow = regexp.MustCompile(`(?m)^\| (P\d+) \|.*\|(.*)\|(.*)\|.*\|$`)
	codeSpan   = regexp.MustCompile("`([^`]+)`")
)

func promises() (all []Promise) {
	spans := func(cell string) (found []string) {
		for _, m := range codeSpan.FindAllStringSubmatch(cell, -1) {
			found = append(found, m[1])
		}
		return found
	}
	for _, row := range promiseRow.FindAllStringSubmatch(promisesPage, -1) {
		all = append(all, Promise{Number: row[1], Rules: spans(row[2]), When: spans(row[3])})
	}
	return all
}

// Run is a Verdict as the campaign reads it back.
type Run struct {
	Name                                    string
	Status                                  int
	Tried, Met, Breached, Starved, ByDesign []string
}

func runOf(name string, status int, output string) Run {
	r := Run{Name: name, Status: status}
	for line := range strings.Lines(output) {
		words := strings.Fields(line)
		if len(words) < 2 {
			continue
		}
		switch words[0] {
		case "TRIED":
			r.Tried = words[1:]
		case "MET":
			r.Met = words[1:]
		case "BREACH":
			r.Breached = append(r.Breached, words[1])
		case "DESIGN":
			r.ByDesign = append(r.ByDesign, words[1])
		case "RIG":
			r.Starved = append(r.Starved, words[1])
		}
	}
	return r
}

// Result is what a campaign found of a promise.
type Result string

const (
	held      Result = "held"
	broken    Result = "broken"
	notPlayed Result = "not played"
)

func common(a, b []string) []string {
	return slices.DeleteFunc(slices.Clone(a), func(s string) bool { return !slices.Contains(b, s) })
}

// judge calls a promise broken if any run that counts breached one of its rules. A run that was starved in one of them says nothing for it.
func (p Promise) judge(runs []Run) (Result, string) {
	var breaches []string
	untried := map[string]bool{}
	for _, rule := range p.Rules {
		untried[rule] = true
	}
	played, byDesign := 0, 0
	for _, r := range runs {
		if len(p.When) > 0 && len(common(p.When, r.Met)) == 0 {
			continue
		}
		byDesign += count(len(common(p.Rules, r.ByDesign)) > 0)
		tried := common(p.Rules, r.Tried)
		if rules := common(p.Rules, r.Breached); len(rules) > 0 {
			breaches = append(breaches, fmt.Sprint(r.Name, " ", rules))
		} else if len(tried) > 0 && len(common(p.Rules, r.Starved)) == 0 {
			played++
			maps.DeleteFunc(untried, func(rule string, _ bool) bool { return slices.Contains(tried, rule) })
		}
	}
	switch {
	case len(breaches) > 0:
		return broken, "in " + strings.Join(breaches, ", ")
	case byDesign > 0:
		return broken, fmt.Sprintf("by design, in %d of the runs; what the documents promise instead held", byDesign)
	case len(p.Rules) == 0:
		return notPlayed, "nothing here checks it"
	case played == 0:
		return notPlayed, "no run tried it"
	case len(untried) > 0:
		return held, fmt.Sprintf("in %d of the runs, but none tried %v", played, slices.Sorted(maps.Keys(untried)))
	}
	return held, fmt.Sprintf("in %d of the runs", played)
}
