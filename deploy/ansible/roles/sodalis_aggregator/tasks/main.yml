---
- name: Install an aggregator node
  ansible.builtin.include_role:
    name: sodalis_common
  vars:
    sodalis_common_role: aggregator
    sodalis_common_health_url: "{{ sodalis_health_url | default('http://127.0.0.1:7401/healthz') }}"
