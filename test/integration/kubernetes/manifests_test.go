// Package kubernetes checks deploy/kubernetes without a Kubernetes: it decodes the
// manifests as an API server would, and plays the kubelet with plain processes.
package kubernetes

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/intstr"

	"github.com/kestrel-odds/homeward/test/harness"
)

const folder = "deploy/kubernetes"

func TestMain(m *testing.M) { harness.Main(m) }

// manifests is what some files declare.
type manifests struct {
	sets     []*apps.StatefulSet
	services map[string]*core.Service
	budgets  []*policy.PodDisruptionBudget
}

// decode fails on a field that is unknown, repeated or of the wrong type.
func decode(t *testing.T, files ...string) manifests {
	scheme := runtime.NewScheme()
	kinds := runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, policy.AddToScheme)
	harness.Must(t, kinds.AddToScheme(scheme))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	m := manifests{services: map[string]*core.Service{}}
	for _, file := range files {
		for document := range strings.SplitSeq(read(t, file), "\n---\n") {
			object, _, err := decoder.Decode([]byte(document), nil, nil)
			if err != nil {
				t.Fatalf("%s: %v", file, err)
			}
			switch o := object.(type) {
			case *apps.StatefulSet:
				m.sets = append(m.sets, o)
			case *core.Service:
				m.services[o.Name] = o
			case *policy.PodDisruptionBudget:
				m.budgets = append(m.budgets, o)
			}
		}
	}
	return m
}

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(harness.Path(folder, file))
	harness.Must(t, err)
	return string(text)
}

// pod is one of a StatefulSet's.
type pod struct {
	name string
	set  *apps.StatefulSet
}

func (m manifests) pods() (pods []pod) {
	for _, set := range m.sets {
		for i := range *set.Spec.Replicas {
			pods = append(pods, pod{fmt.Sprint(set.Name, "-", set.Spec.Ordinals.Start+i), set})
		}
	}
	return pods
}

func (p pod) container() core.Container { return p.set.Spec.Template.Spec.Containers[0] }

func (p pod) host() string {
	return strings.Join([]string{p.name, p.set.Spec.ServiceName, p.set.Namespace, "svc.cluster.local"}, ".")
}

// port returns zero for a name that the container lacks.
func (p pod) port(name intstr.IntOrString) int32 {
	ports := p.container().Ports
	if i := slices.IndexFunc(ports, func(port core.ContainerPort) bool { return port.Name == name.StrVal }); i >= 0 {
		return ports[i].ContainerPort
	}
	return name.IntVal
}

func TestEverySelectorFindsItsPodsAndNothingRollsThem(t *testing.T) {
	m := decode(t, "budget.yaml", "north.yaml", "south.yaml", "witness.yaml")
	if len(m.sets) != 3 || len(m.budgets) != 1 || m.budgets[0].Spec.MaxUnavailable.IntValue() != 1 {
		t.Fatalf("got %d sets and the budgets %v; want three sets, and one budget for one pod", len(m.sets), m.budgets)
	}
	for _, set := range m.sets {
		service, budget := m.services[set.Spec.ServiceName], m.budgets[0]
		selects := func(selector map[string]string) bool {
			return len(selector) > 0 && labels.SelectorFromSet(selector).Matches(labels.Set(set.Spec.Template.Labels))
		}
		for what, holds := range map[string]bool{
			"selects its own pods":                 selects(set.Spec.Selector.MatchLabels),
			"is selected by its service":           selects(service.Spec.Selector) && service.Namespace == set.Namespace,
			"is under the budget":                  selects(budget.Spec.Selector.MatchLabels) && budget.Namespace == set.Namespace,
			"has names before its pods are ready":  service.Spec.ClusterIP == core.ClusterIPNone && service.Spec.PublishNotReadyAddresses,
			"starts its pods together":             set.Spec.PodManagementPolicy == apps.ParallelPodManagement,
			"leaves each restart to the operator":  set.Spec.UpdateStrategy.Type == apps.OnDeleteStatefulSetStrategyType,
			"runs on the machines of its own site": set.Spec.Template.Spec.NodeSelector["homeward/site"] == set.Name,
		} {
			if !holds {
				t.Errorf("it is not true that %s %s", set.Name, what)
			}
		}
	}
}
