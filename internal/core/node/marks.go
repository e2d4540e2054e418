package node

// SavedMarks decodes what a node has saved of how far its peers' disks have come. It is for the simulator's referee.
func SavedMarks(marks []byte) (seen []Sender) {
	var saved neighbors
	saved.recallMarks(marks)
	for _, nb := range saved.all {
		for _, d := range nb.disks {
			seen = append(seen, Sender{Node: nb.id, Boot: d.latest.boot, Incarnation: d.latest.incarnation, Mark: d.latest.mark})
		}
	}
	return seen
}
