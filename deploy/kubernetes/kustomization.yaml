apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [namespace.yaml, acceptor.yaml, controller.yaml, agent.yaml]
images:
  - {name: volease, newName: registry.example.com/volease, newTag: replace-me}
replicas:
  # The number of acceptors in the topology.
  - {name: acceptor, count: 6}
