package sim

import "testing"

// The witness dies with entries that it does not know to be committed, and the shard leaves it meanwhile. No owner will ever tell it.
func TestTheLastEntriesOfAFormerSeatSpendNoBudget(t *testing.T) {
	s := &story{T: t}
	s.play("cluster 1+1+1 \n add witness-2 \n run 4s \n drop Ack from all to north \n drop Report from all to north")
	north, witness := s.nodes("north-1")[0], s.c.node(s.c.referees[0].rank[2])
	written := s.writeLongBets(north, 100)
	s.play("crash " + witness.id.String() + "\n stop holding \n run 4s \n drain " + witness.id.String() + "\n run 8s")
	s.c.witnessBudget = int64(written / 3)
	s.play("start all \n run 8s")

	kept := 0
	for _, e := range witness.replicas[0].synced.entries {
		kept += len(e.Data)
	}
	if int64(kept) < s.c.witnessBudget {
		t.Fatalf("it keeps only %d bytes, so this shows nothing", kept)
	}
	if disk := witness.process.host.Status().Disk; disk.Full || s.survey().Diagnose(false).Raises("HomewardWitnessFillingUp") {
		t.Errorf("its disk is %+v", disk)
	}
}
