---
- name: Require the package and the process's directory
  ansible.builtin.assert:
    that:
      - sodalis_package is defined
      - sodalis_directory is defined
      - (sodalis_directory ~ '/keys/tls.key') is file
      - (sodalis_directory ~ '/keys/public.toml') is not file
    fail_msg: >-
      Set sodalis_package to the Debian package, and sodalis_directory to the directory with
      {{ sodalis_common_role }}.toml and the keys of this process. The party's own key directory,
      which has public.toml, must stay on the administration machine.
    quiet: true

- name: Copy the package
  ansible.builtin.copy:
    src: "{{ sodalis_package }}"
    dest: /var/cache/sodalis.deb
    mode: "0644"

- name: Install the package
  ansible.builtin.apt:
    deb: /var/cache/sodalis.deb
    allow_downgrade: true
  register: sodalis_common_package

# The marker makes the next run restart the service if this one fails before it has done so.
- name: Mark the service as outdated by the package  # noqa: no-handler
  ansible.builtin.file:
    path: "{{ sodalis_common_outdated_marker }}"
    state: touch
    mode: "0600"
  when: sodalis_common_package is changed

- name: Create the key directory
  ansible.builtin.file:
    path: /etc/sodalis/keys
    state: directory
    owner: root
    group: sodalis
    mode: "0750"

- name: Copy the keys
  ansible.builtin.copy:
    src: "{{ item }}"
    dest: /etc/sodalis/keys/
    owner: root
    group: sodalis
    mode: "0440"
  with_fileglob: "{{ sodalis_directory }}/keys/*"
  diff: false
  register: sodalis_common_keys

- name: Mark a collector as outdated by its keys, which only the other roles reload
  ansible.builtin.file:
    path: "{{ sodalis_common_outdated_marker }}"
    state: touch
    mode: "0600"
  when:
    - sodalis_common_role == 'collector'
    - sodalis_common_keys is changed

# The process reads this file again by itself. It has the consortium's secret layout key.
- name: Copy the consortium's configuration
  ansible.builtin.copy:
    src: "{{ sodalis_directory }}/consortium.toml"
    dest: /etc/sodalis/consortium.toml
    owner: root
    group: sodalis
    mode: "0640"
  diff: false

# The `validate` option would check a copy in another directory, where relative paths are wrong.
- name: Stage the process's configuration
  ansible.builtin.copy:
    src: "{{ sodalis_directory }}/{{ sodalis_common_role }}.toml"
    dest: /etc/sodalis/{{ sodalis_common_role }}.toml.staged
    owner: root
    group: sodalis
    mode: "0640"
  diff: false

# A gateway's outputs may be in this directory, which systemd creates only at the first start.
- name: Create the runtime directory
  ansible.builtin.file:
    path: /run/sodalis-{{ sodalis_common_role }}
    state: directory
    owner: sodalis
    group: sodalis
    mode: "0755"

- name: Check the staged configuration
  ansible.builtin.command: /usr/bin/sodalis config check /etc/sodalis/{{ sodalis_common_role }}.toml.staged
  changed_when: false

- name: Install the process's configuration
  ansible.builtin.copy:
    src: /etc/sodalis/{{ sodalis_common_role }}.toml.staged
    remote_src: true
    dest: /etc/sodalis/{{ sodalis_common_role }}.toml
    owner: root
    group: sodalis
    mode: "0640"
  diff: false
  register: sodalis_common_config

- name: Mark the service as outdated by its configuration  # noqa: no-handler
  ansible.builtin.file:
    path: "{{ sodalis_common_outdated_marker }}"
    state: touch
    mode: "0600"
  when: sodalis_common_config is changed

- name: Start or restart the service
  ansible.builtin.import_tasks: service.yml
