schema: 1
cluster_id: 41cc391ebdb6049818982b704e1e43b2
reader_id: 2999871622539126592
primary_key_id: 2
keys:
  - id: 1
    secret: r80G/xb3dhiRg2O4y+YxucQVAdNWi9ACj+MnzTGebGY=
  - id: 2
    secret: 9SpKIKtPw0IO6oZ8/7nqDLZupBoB2hFT7PsGJwXb96Q=
