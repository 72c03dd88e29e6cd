schema: 1
cluster_id: 8e7774b08f1196751e55e3dff1c1062f
reader_id: 2999871622539126592
primary_key_id: 2
keys:
  - id: 1
    secret: HUlgXGiC2F1m+bIQhT5Mn9woVtr80OiZVwewPiwi1vo=
  - id: 2
    secret: BBct63A5zMDe9dFSLyl5xecMwQyVRw7krob+ENrDLjI=
