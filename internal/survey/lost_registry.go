package survey

import "fmt"

// lostRegistry reports whether the node trusts no token, and so obeys neither a recovery nor a salvage.
func (n *Node) lostRegistry() bool { return n.status.GetRegistryLost() }

// RegistryCure says how to have the nodes that have lost their registries take part. It is empty if there are none.
func (s *Survey) RegistryCure() string {
	lost := s.where((*Node).lostRegistry)
	if len(lost) == 0 {
		return ""
	}
	return fmt.Sprintf("%s, and will obey no token. If the others are not enough, remove homeward.registry and homeward.amended from the data folder of %v, "+
		"and restart there. Any token that no peer knows to be revoked is then trusted.", lost.saying("has lost its registry", "have lost their registries"), lost)
}

// mindingRegistries adds RegistryCure to advice which needs the nodes to obey.
func (s *Survey) mindingRegistries(do Answer, remedy Remedy) Answer {
	if cure := s.RegistryCure(); cure != "" && (remedy.Action == Recover || remedy.Action == Salvage) {
		do.Detail += " But " + cure
	}
	return do
}
