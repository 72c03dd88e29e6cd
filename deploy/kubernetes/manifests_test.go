// Package kubernetes checks the manifests against the Kubernetes API types. It is in a module of its own, so that
// volease does not depend on them. test/containers runs the manifests.
package kubernetes

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	policyv1 "k8s.io/api/policy/v1"
	schedulingv1 "k8s.io/api/scheduling/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apimachinery/pkg/util/validation"
)

// decodeObjects refuses unknown kinds, unknown or duplicate fields and values of the wrong type.
func decodeObjects(content []byte) (objects []runtime.Object, err error) {
	scheme := runtime.NewScheme()
	builder := runtime.NewSchemeBuilder(corev1.AddToScheme, appsv1.AddToScheme, policyv1.AddToScheme, schedulingv1.AddToScheme)
	if err := builder.AddToScheme(scheme); err != nil {
		return nil, err
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range bytes.SplitSeq(content, []byte("\n---\n")) {
		object, _, err := decoder.Decode(document, nil, nil)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func loadManifests(t *testing.T) (objects []runtime.Object) {
	t.Helper()
	paths, _ := filepath.Glob("*.yaml") // The pattern is valid.
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return path == "kustomization.yaml" }) {
		if !bytes.Contains(readFile(t, "kustomization.yaml"), []byte(path)) {
			t.Errorf("kustomization.yaml does not list %s", path)
		}
		decoded, err := decodeObjects(readFile(t, path))
		if err != nil {
			t.Fatalf("%s: %v", path, err)
		}
		objects = append(objects, decoded...)
	}
	return objects
}

func findObject[T runtime.Object](t *testing.T, objects []runtime.Object) T {
	t.Helper()
	index := slices.IndexFunc(objects, func(object runtime.Object) bool { _, hasType := object.(T); return hasType })
	if index < 0 {
		t.Fatalf("the manifests have no %T", *new(T))
	}
	return objects[index].(T)
}

func expectSelection(t *testing.T, selector *metav1.LabelSelector, template corev1.PodTemplateSpec, expected bool) {
	t.Helper()
	parsed, err := metav1.LabelSelectorAsSelector(selector)
	if err != nil {
		t.Fatal(err)
	}
	if isSelected := parsed.Matches(labels.Set(template.Labels)); isSelected != expected {
		t.Errorf("selector %s matches %v: %t, expected %t", parsed, template.Labels, isSelected, expected)
	}
}

func TestSelectorsAndPods(t *testing.T) {
	objects := loadManifests(t)
	acceptor, agent := findObject[*appsv1.StatefulSet](t, objects).Spec, findObject[*appsv1.DaemonSet](t, objects).Spec
	controller := findObject[*appsv1.Deployment](t, objects).Spec
	budget, service := findObject[*policyv1.PodDisruptionBudget](t, objects).Spec, findObject[*corev1.Service](t, objects).Spec
	for role, template := range map[string]corev1.PodTemplateSpec{"acceptor": acceptor.Template, "agent": agent.Template, "controller": controller.Template} {
		expectSelection(t, acceptor.Selector, template, role == "acceptor")
		expectSelection(t, budget.Selector, template, role == "acceptor")
		expectSelection(t, &metav1.LabelSelector{MatchLabels: service.Selector}, template, role == "acceptor")
		expectSelection(t, agent.Selector, template, role == "agent")
		expectSelection(t, controller.Selector, template, role == "controller")
		if name := template.Spec.PriorityClassName; name != "" && name != findObject[*schedulingv1.PriorityClass](t, objects).Name {
			t.Errorf("%s names the unknown PriorityClass %s", role, name)
		}
		checkPod(t, role, template.Spec)
	}
	if acceptor.UpdateStrategy.Type != appsv1.OnDeleteStatefulSetStrategyType || agent.UpdateStrategy.Type != appsv1.OnDeleteDaemonSetStrategyType {
		t.Errorf("the update strategies are %q and %q, expected OnDelete", acceptor.UpdateStrategy.Type, agent.UpdateStrategy.Type)
	}
	if acceptor.PodManagementPolicy != appsv1.ParallelPodManagement || budget.MaxUnavailable.IntValue() != 1 {
		t.Errorf("podManagementPolicy is %q and maxUnavailable %v, expected Parallel and 1", acceptor.PodManagementPolicy, budget.MaxUnavailable)
	}
}

// checkPod applies rules of the API server that the types do not express, and those of docs/guides/kubernetes.md.
func checkPod(t *testing.T, role string, pod corev1.PodSpec) {
	t.Helper()
	container := pod.Containers[0]
	for _, port := range container.Ports {
		if problems := validation.IsValidPortName(port.Name); len(problems) > 0 || pod.HostNetwork != (port.HostPort == port.ContainerPort) {
			t.Errorf("%s has the invalid port %+v: %v", role, port, problems)
		}
	}
	for _, mount := range container.VolumeMounts {
		if mount.SubPath+mount.SubPathExpr != "" || !slices.ContainsFunc(pod.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name }) {
			t.Errorf("%s has the mount %+v, expected a whole volume of the pod", role, mount)
		}
	}
	for _, volume := range pod.Volumes {
		if volume.Projected != nil && *volume.Projected.DefaultMode&^0o440 != 0 {
			t.Errorf("%s has keys with the mode %#o, expected at most 0440", role, *volume.Projected.DefaultMode)
		}
	}
	if limit, isLimited := container.Resources.Limits[corev1.ResourceCPU]; isLimited {
		t.Errorf("%s has the CPU limit %s, expected none", role, &limit)
	}
}

func TestDecodingRefusesMistakes(t *testing.T) {
	for original, mistake := range map[string]string{
		"hostNetwork: true":     "hostnetwork: true",
		"replicas: 6":           "replicas: six",
		"policy/v1":             "policy/v1beta1",
		"serviceName: acceptor": "serviceName: a\n  serviceName: b",
	} {
		if _, err := decodeObjects([]byte(strings.Replace(string(readFile(t, "acceptor.yaml")), original, mistake, 1))); err == nil {
			t.Errorf("a manifest with %q in place of %q was accepted", mistake, original)
		}
	}
}
