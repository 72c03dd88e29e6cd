schema: 1
cluster_public_key: ed25519:ZR5Kd5nSY1_6tjDtFb0I8A6DPC2oYot1Hy6ra1r4Tuc
keyring_file: reader.yaml
map_file: cluster.map
acceptors:
  - 127.203.78.1:17400
  - 127.203.78.2:17400
  - 127.203.78.3:17400
  - 127.203.78.4:17400
  - 127.203.78.5:17400
  - 127.203.78.6:17400
