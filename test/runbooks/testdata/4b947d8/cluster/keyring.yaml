schema: 1
cluster_id: 8e7774b08f1196751e55e3dff1c1062f
primary_key_id: 2
keys:
  - id: 1
    secret: +19QjNt7IaVdrEd5gsW7CCAfOFW7k1Q8FcaoL4k/jiM=
  - id: 2
    secret: +4LppEe8qLBOd9OKG+hVj5dR6MAiJ2hQT9Xjlw5avF8=
