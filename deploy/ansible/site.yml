---
# Installs or upgrades one machine at a time, and stops at the first that fails.

- name: Install the aggregator nodes
  hosts: sodalis_aggregators
  become: true
  serial: 1
  roles: [sodalis_aggregator]

- name: Install the gateways
  hosts: sodalis_gateways
  become: true
  serial: 1
  roles: [sodalis_gateway]

- name: Install the collectors
  hosts: sodalis_collectors
  become: true
  serial: 1
  roles: [sodalis_collector]
