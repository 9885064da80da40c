#!/usr/bin/env bash
# Runs the restart steps of the Ansible roles on two machines that are directories, with a mock of systemctl.
set -euo pipefail
export ANSIBLE_ROLES_PATH=$PWD/deploy/ansible/roles LC_ALL=C.UTF-8
directory=$(mktemp -d)
cd "$directory"
export ANSIBLE_HOME=$directory/home ANSIBLE_REMOTE_TMP=$directory/remote
python3 -u -m http.server --bind 127.0.0.1 0 &>server.log &
trap 'kill $!; rm -rf "$directory"' EXIT
until port=$(grep -soP 'port \K[0-9]+' server.log); do kill -0 $! && sleep 0.1; done

mkdir bin
cat >bin/systemctl <<'END'
#!/bin/sh
case "$*" in
    *is-enabled*) echo enabled ;;
    *show*) printf 'LoadState=loaded\nActiveState=%s\n' "$(cat "$MACHINE/state")" ;;
    *restart*) touch "$MACHINE/has-restarted" ;;
esac
END
chmod +x bin/systemctl
cat >play.yml <<END
- hosts: all
  connection: local
  gather_facts: false
  serial: 1
  environment: {PATH: "$directory/bin:$PATH", MACHINE: "$directory/{{ inventory_hostname }}"}
  vars:
    ansible_python_interpreter: "{{ ansible_playbook_python }}"
    ansible_pipelining: true
    sodalis_common_role: aggregator
    sodalis_common_health_url: "http://127.0.0.1:$port/{{ inventory_hostname }}/healthz"
    sodalis_common_health_retries: 1
    sodalis_common_outdated_marker: "$directory/{{ inventory_hostname }}/outdated"
    sodalis_common_restart_marker: "$directory/{{ inventory_hostname }}/restarted"
  tasks:
    - ansible.builtin.include_role: {name: sodalis_common, tasks_from: service}
END

# Both machines get new files, with which only a2 is healthy. $1 is the state of a2's unit.
reset_machines() {
    rm -rf a1 a2 && mkdir a1 a2 && touch {a1,a2}/outdated a2/healthz
    echo "$1" >a2/state
}

# Usage: check_run DESCRIPTION STATE_OF_A1 EXPECTED_OUTCOME [OPTION...]
check_run() {
    local outcome=passed
    echo "$2" >a1/state
    ansible-playbook --inventory a1,a2 play.yml "${@:4}" </dev/null &>play.log || outcome=failed
    [[ ! -e a2/has-restarted ]] || outcome+=", a2 restarted"
    echo "$1: $outcome"
    [[ $outcome == "$3" ]] || { cat play.log && echo "expected: $3" && return 1; } >&2
}

reset_machines active
check_run "a1 stays unhealthy" active failed
check_run "a1 restarts in a loop" activating failed
check_run "a1 was stopped, and is the only machine of the run" inactive failed --limit a1
touch a1/healthz
check_run "a1 has recovered" active "passed, a2 restarted"
reset_machines active
check_run "a1 was stopped before the change" inactive failed
reset_machines inactive
check_run "both start for the first time" inactive passed
