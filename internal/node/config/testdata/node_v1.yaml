schema: 1
name: server-1
location: a/p0/r3
listen: 10.0.3.7:7410
cluster_public_key: ed25519:O2onvM62pC1io6jQKm8Nc2UyFXcd4kOmOsBIoYtZ2ik
keyring_file: keyring.yaml
map_file: /var/lib/volease/cluster.map
acceptors:
  - 10.0.1.1:7400
  - acceptor-2.example:7400
state_directory: state
metrics_listen: :9400
signing_key_file: ../signing.key
topology_file: topology.yaml
map_store:
  etcd:
    endpoints:
      - https://10.0.0.9:2379
    prefix: /volease
    ca_file: ca.pem
