package sim

import (
	"slices"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/server/gateway"
	"github.com/kestrel-odds/homeward/internal/survey"
)

const (
	// surveyEvery is how often the operator runs homeward status, once the faults are over.
	surveyEvery = 200 * ms
	// needlessSurveys in a row fail a run. One or two may come from statuses that are out of date.
	needlessSurveys = 4
)

// advice is what the operator remembers of homeward status.
type advice struct {
	surveyedAt time.Duration
	needless   int // Surveys in a row that advised a recovery which no shard needed.
}

// judgeAdvice puts the members' statuses through the code of homeward status. With every node up, it
// must not advise a recovery while each shard could elect an owner by itself.
func (o *operator) judgeAdvice(members []*machine) {
	a := &o.advice
	since := o.now - a.surveyedAt
	if since < surveyEvery {
		return
	}
	a.surveyedAt = o.now
	if since > 2*surveyEvery {
		a.needless = 0
	}
	diagnosis := o.survey(members).Diagnose(false)
	do, advised := diagnosis.Do, diagnosis.LastResort().Action == survey.Recover || diagnosis.LastResort().Action == survey.Salvage
	if !advised || slices.ContainsFunc(o.referees, func(ref *referee) bool { return ref.wayOn() == "" }) {
		a.needless = 0
	} else if a.needless++; a.needless == needlessSurveys {
		o.fail("status advises recover only if it is needed", "%s, and yet it says: %s", o.referees[0].wayOn(), do)
	}
}

func (o *operator) survey(members []*machine) *survey.Survey {
	var statuses []*pb.GetStatusResponse
	for _, n := range members {
		st := gateway.EncodeStatus(*n.process.host.Status(), false)
		st.Node = n.id.String()
		st.NeverStandsIn = o.standInAfter == 0
		known := n.process.host.Registry()
		st.Protocol = &pb.Protocol{InForce: uint32(known.InForce())}
		if archiver := n.process.archiver; archiver != nil {
			st.Archive = gateway.EncodeArchive(archiver.Status(), o.archiveTime())
		}
		statuses = append(statuses, st)
	}
	return survey.Of(statuses...)
}
