rule_files: [../../../deploy/prometheus/alerts.yaml]

tests:
  - name: a holder of 4 leases crashes without a standby and without a controller
    interval: 15s
    input_series:
      - {series: 'volease_acceptor_cell_failed_leases_total{job="volease", instance="a", cell="0", size="3"}', values: 0x7 4x20}
      - {series: 'volease_acceptor_cell_leases{job="volease", instance="a", cell="0", size="3", state="renewed"}', values: 20x7 16x20}
      - {series: 'volease_inventory_checked{job="volease", instance="a"}', values: 0x28}
    promql_expr_test:
      - eval_time: 4m
        expr: group(ALERTS{severity="critical", alertstate="firing"})
        exp_samples: [{labels: "{}", value: 1}]
