schema: 1
name: a6
listen: 127.203.77.6:17400
cluster_public_key: ed25519:gobqQhjBwVEMO_AM36JO2OQmGfCYSoLfYLuINIEydMY
keyring_file: keyring.yaml
acceptors:
  - 127.203.77.1:17400
  - 127.203.77.2:17400
  - 127.203.77.3:17400
  - 127.203.77.4:17400
  - 127.203.77.5:17400
  - 127.203.77.6:17400
state_directory: state/a6
