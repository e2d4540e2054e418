package sim

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	rewrite = flag.Bool("rewrite", false, "replace the outcomes in testdata with what happens; read the diff")
	traced  = flag.Bool("trace-scripts", false, "print every step of each script")
	deal    = flag.Uint64("dice", 1, "the seed of every story's chances; a story should hold with any")
)

// TestScripts plays each story in testdata. A story is a series of paragraphs:
// commands, a line of four dashes, and the outcomes that they print. The referee
// watches throughout. The commands are in story_test.go and story_funds_test.go.
func TestScripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	if err != nil || len(paths) == 0 {
		t.Fatalf("no scripts: %v", err)
	}
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			playScript(t, path)
		})
	}
}

func playScript(t *testing.T, path string) {
	script, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	s := &story{T: t}
	var played []string
	for paragraph := range strings.SplitSeq(strings.TrimSpace(string(script)), "\n\n") {
		commands, _, _ := strings.Cut(paragraph, "\n----")
		got := commands + s.play(commands)
		if matches(got, paragraph) {
			got = paragraph
		}
		if played = append(played, got); got != paragraph && !*rewrite {
			t.Fatalf("got:\n%s\n\nwant:\n%s", got, paragraph)
		}
	}
	if *rewrite {
		if err := os.WriteFile(path, []byte(strings.Join(played, "\n\n")+"\n"), 0o644); err != nil {
			t.Fatal(err)
		}
	}
}

// matches lets a line give each of the outcomes of a race, with " | " between them.
func matches(got, want string) bool {
	return slices.EqualFunc(strings.Split(got, "\n"), strings.Split(want, "\n"), func(got, want string) bool {
		return got == want || slices.Contains(strings.Split(want, " | "), got)
	})
}

// play runs a paragraph's commands, and returns the rest of the paragraph.
func (s *story) play(commands string) string {
	s.said = nil
	for line := range strings.Lines(commands) {
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		if s.do(words[0], words[1:]); s.c.violation != nil {
			s.Fatalf("%s: %v", strings.TrimSpace(line), s.c.violation)
		}
	}
	if len(s.said) == 0 {
		return ""
	}
	return "\n----\n" + strings.Join(s.said, "\n")
}

func (s *story) say(format string, args ...any) {
	s.said = append(s.said, fmt.Sprintf(format, args...))
}
