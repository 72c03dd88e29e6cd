schema: 1
cluster_id: 0102030405060708090a0b0c0d0e0f10
primary_key_id: 2
keys:
  - id: 1
    secret: AQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQEBAQE=
  - id: 2
    secret: AgICAgICAgICAgICAgICAgICAgICAgICAgICAgICAgI=
