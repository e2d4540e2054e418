package console

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/internal/survey"
)

// judgedFor is how long a diagnosis serves for scrapes. They need no token, so this bounds the traffic that a stranger can cause.
const judgedFor = 2 * time.Second

var (
	alarmMetric = prometheus.NewDesc("homeward_alarm", "1 if this node's diagnosis of the cluster has an alarm with this runbook.", []string{"runbook"}, nil)
	sitesMetric = prometheus.NewDesc("homeward_diagnosis_sites", "The sites from which that diagnosis has a status.", nil, nil)
	nodesMetric = prometheus.NewDesc("homeward_diagnosis_nodes", "The nodes from which that diagnosis has a status.", nil, nil)
)

// Describe implements prometheus.Collector.
func (c *Console) Describe(out chan<- *prometheus.Desc) {
	out <- alarmMetric
	out <- sitesMetric
	out <- nodesMetric
}

// Collect gives the alerts the diagnosis that the page and homeward status show.
func (c *Console) Collect(out chan<- prometheus.Metric) {
	s := c.currentSurvey()
	diagnosis := s.Diagnose(false) // An alert's own wait allows for a change of owners.
	for _, alert := range survey.Alarms {
		raised := 0.0
		if diagnosis.Raises(alert) {
			raised = 1
		}
		out <- prometheus.MustNewConstMetric(alarmMetric, prometheus.GaugeValue, raised, alert)
	}
	sites := map[string]bool{}
	for _, n := range s.Nodes {
		if n.Answered() {
			sites[n.Site] = true
		}
	}
	out <- prometheus.MustNewConstMetric(sitesMetric, prometheus.GaugeValue, float64(len(sites)))
	out <- prometheus.MustNewConstMetric(nodesMetric, prometheus.GaugeValue, float64(s.Tally().Answered))
}

func (c *Console) currentSurvey() *survey.Survey {
	c.judging.Lock()
	defer c.judging.Unlock()
	if time.Since(c.surveyedAt) >= judgedFor {
		c.surveyed = survey.Of(c.gatherStatuses()...)
		c.surveyedAt = time.Now()
	}
	return c.surveyed
}
