schema: 1
cluster_id: 41cc391ebdb6049818982b704e1e43b2
primary_key_id: 2
keys:
  - id: 1
    secret: 4b4/NNNzq4MzLL2/maKatRWcMXPeEUhckbQ447PfOqo=
  - id: 2
    secret: aR1JaK+TjVuNH0LZyF7tLikAQHLYFys/YW8aZDLOhwo=
