package survey

import "slices"

// forked returns the nodes that told a peer, as they stopped, that an owner had contradicted their committed entries.
func (s *Survey) forked() nodes {
	return s.where(func(n *Node) bool {
		return !n.Answered() && slices.ContainsFunc(s.Nodes, func(other Node) bool { return other.peer(n.Name).GetMetSecondLedger() })
	})
}

func (e examination) ledgerForked() []Trouble {
	forked := e.forked()
	if len(forked) == 0 {
		return nil
	}
	return []Trouble{{
		Level:    Alarm,
		Happened: Answer{"The ledger has forked", forked.saying("has", "have") + " stopped, to keep committed records that an owner contradicts."},
		Do:       Answer{"Stop your clients and every node, and erase no disk", "Copy every data folder, and then find out which ledger is the true one."},
		Alert:    "HomewardTwoLedgers",
	}}
}
