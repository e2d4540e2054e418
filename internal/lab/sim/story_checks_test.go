package sim

import (
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// requireOwner requires that the story's shard soon takes bets.
func (s *story) requireOwner() {
	s.Helper()
	what := s.c.await(patience, func() (what string) {
		for _, n := range s.c.where((*machine).up) {
			st := statusOf(n)
			if st.Role == shard.Owning {
				return ""
			}
			what += "\n\t" + n.id.String() + " is " + st.Role.String() + ", with entries up to " + strconv.FormatUint(st.Last, 10) + ": " + st.Waiting
		}
		return what
	})
	if s.c.violation != nil {
		s.Fatal(s.c.violation)
	}
	if what != "" {
		s.Fatalf("after %v, the shard takes no bets:%s", patience, what)
	}
}

// requireBets requires that a new bet is accepted at a node, and otherwise says for whom the shard waits.
func (s *story) requireBets(at string) {
	s.Helper()
	if got := s.play("bet fresh at " + at); !strings.Contains(got, "accepted") || s.c.violation != nil {
		s.Fatalf("%s%s, and the violation is %v", got, s.play("members "+at+"\nwaiting "+at), s.c.violation)
	}
}

func (s *story) requireKept(at string) {
	s.Helper()
	s.requireOwner()
	if said := s.play("run 1s \n resolve kept at " + at); !strings.Contains(said, "accepted") {
		s.Error(said)
	}
}

func (s *story) survey() *survey.Survey { return s.c.operator.survey(s.c.where((*machine).up)) }

func (s *story) requireAdvice(words string) {
	s.Helper()
	if do := s.survey().Diagnose(false).Do.String(); !strings.Contains(do, words) {
		s.Fatalf("status says %q", do)
	}
}

// recoverAsAdvised requires that homeward status offers a recovery, and runs it.
func (s *story) recoverAsAdvised() {
	s.Helper()
	seen := s.survey()
	if remedy := seen.Remedy(); remedy.Action != survey.Recover {
		s.Fatalf("status says %q", seen.Diagnose(false).Do)
	}
	s.c.operator.recoverAsAdvised(seen, seen.Remedy().Nodes)
}
