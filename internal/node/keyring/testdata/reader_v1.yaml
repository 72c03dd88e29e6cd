schema: 1
cluster_id: 0102030405060708090a0b0c0d0e0f10
reader_id: 8220173406120861293
primary_key_id: 2
keys:
  - id: 1
    secret: lVaB/oAT30hk2gw/daghKiIUQcpPpdBMvDsyMZf/FCg=
  - id: 2
    secret: A7W10rH28T9tRWi7NVgwCtJqOOAxQ3qYJqXv4Dl5i6A=
