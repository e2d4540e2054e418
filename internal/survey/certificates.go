package survey

import "fmt"

// certificatesRefused is for nodes whose clocks are past the end of another's certificate. Only the operator can
// tell whether such a clock is wrong, so it gives both dates.
func (e examination) certificatesRefused() []Trouble {
	refuses := func(judge, holder *Node) bool {
		at, ends := judge.status.GetJudgesCertificatesAt(), holder.status.GetCertificateEnds()
		return judge != holder && at != nil && ends != nil && at.AsTime().After(ends.AsTime())
	}
	refusedBy := func(judge *Node) nodes { return e.where(func(n *Node) bool { return refuses(judge, n) }) }
	judges := e.where(func(n *Node) bool { return len(refusedBy(n)) > 0 })
	if len(judges) == 0 {
		return nil
	}
	judge, holder := judges[0], refusedBy(judges[0])[0]
	t := Trouble{
		Level: Warning,
		Happened: Answer{
			judges.saying("refuses a certificate as expired", "refuse certificates as expired"),
			fmt.Sprintf("The clock of %s says %s, and the certificate of %s ends at %s. Such nodes cannot connect, however good their links are.",
				judge.Name, clock(judge.status.JudgesCertificatesAt), holder.Name, clock(holder.status.CertificateEnds)),
		},
		Do:    Answer{"Check the time on " + judges.String(), "Setting a clock needs no restart. If the time is right, run homeward certificate renew."},
		Alert: "HomewardCertificateExpiring",
	}
	if len(e.Waiting()) > 0 {
		t.Level = Alarm
	}
	return []Trouble{t}
}
