#!/usr/bin/env bash
# Acts as the operators and members of a new consortium. It changes the whole system, so only
# check-package.sh runs it.
set -euo pipefail
[[ $$ == 1 ]] || { echo "run check-package.sh instead" >&2 && exit 2; }
cd /root
ip link set lo up
package=$(realpath ./*.deb)
export EXCHANGE=/root/exchange MEMBER=m5 ROUTERS=127.0.0.1
export ADDRESS_SPACE=10.0.0.0/8,100.64.0.0/10,172.16.0.0/12 UNUSED_SPACE=10.0.0.0/8
mkdir "$EXCHANGE"

# The commands of the guide, up to its section on faults.
# shellcheck disable=SC2016
mapfile -t join_commands < <(sed '/^## Find a fault/q' join.md | sed -z 's/\\\n//g' |
    sed -n '/^```\(sh\|console\)$/,/^```$/{/^```/!{s/^# //;p}}')
((${#join_commands[@]} == 5))

run_join_command() {
    echo "== ${join_commands[$1]}"
    local command=${join_commands[$1]/sodalis_*.deb/$(basename "$package")}
    # No systemd runs here.
    eval "${command/enable --now/enable}"
}

# Usage: run_as PARTY ARGUMENT...
run_as() (
    mkdir -p "$1" && cd "$1" && sodalis "${@:2}"
)

create_group() {
    local group=$1 network=127.0.$2 number
    run_as "$group" keys create --group "$group" --network "$network.0/24" \
        --endpoint="$network".{1,2,3}:7400
    for number in 1 2 3; do
        run_as "$group" keys issue "$group$number" --output "$group$number/keys"
        cat >"$group/$group$number/aggregator.toml" <<END
group = "$group"
name = "$group$number"
listen = "$network.$number:7400"
address = "$network.$number:7400"
http_listen = "$network.$number:7401"
consortium = "consortium.toml"
key_directory = "keys"
data_directory = "/var/tmp/$group$number"
voters = { ${group}1 = "$network.1:7400", ${group}2 = "$network.2:7400", ${group}3 = "$network.3:7400" }
END
    done
}

# Founds a consortium of three groups, four other members and $MEMBER, and starts all but $MEMBER.
found_consortium() {
    local party node number
    create_group a 1 && create_group b 2 && create_group c 3
    for number in 1 2 3 4; do
        run_as "m$number" keys create --member "m$number"
    done
    FINGERPRINT=$(run_as a consortium propose /root/{a,b,c,m?,.}/keys/public.toml --start-in 5s \
        --output "$EXCHANGE/proposal.toml" | sed -n 's/^fingerprint //p')
    for party in a b c; do
        run_as $party consortium sign "$EXCHANGE/proposal.toml" --output "$EXCHANGE/$party.signature"
    done
    run_as a consortium assemble "$EXCHANGE/proposal.toml" "$EXCHANGE"/*.signature \
        --output "$EXCHANGE/consortium.toml"
    for node in {a/a,b/b,c/c}{1,2,3}; do
        cp "$EXCHANGE/consortium.toml" "$node"
        sodalis aggregator --config "$node/aggregator.toml" 2>"$node.log" &
    done
    for node in a/a1 b/b1 c/c1; do
        sodalis group init --config "$node/aggregator.toml"
    done
    for number in 1 2 3 4; do
        run_as "m$number" join "$EXCHANGE/consortium.toml" --fingerprint "$FINGERPRINT" \
            --address-space "$ADDRESS_SPACE" --unused-space "$UNUSED_SPACE" --routers "$ROUTERS" \
            --output gateway --data-directory "/var/tmp/m$number" \
            --listen "127.0.4.$number:2056" --http-listen "127.0.4.$number:7481"
        sodalis gateway --config "m$number/gateway/gateway.toml" 2>"m$number/log" &
        sodalis generate --udp "127.0.4.$number:2056" --records-per-second 1000 --epochs 100 &
    done
}

# Prints the number of tasks that the playbook has changed for the inventory group $1.
count_changes() {
    printf '[%s]\nlocalhost ansible_connection=local ansible_become=false\n' "$1" >inventory
    ansible-playbook --inventory inventory --extra-vars "sodalis_package=$package sodalis_directory=$2" \
        ansible/site.yml </dev/null &>ansible.log || { cat ansible.log >&2 && return 1; }
    sed -n 's/^localhost .* changed=\([0-9]*\) .*/\1/p' ansible.log
}

# Usage: check_role ROLE DIRECTORY
check_role() {
    apt-get purge --yes sodalis >/dev/null
    rm -rf /etc/sodalis /var/lib/sodalis /etc/systemd/system/multi-user.target.wants/sodalis@*
    first_count=$(count_changes "sodalis_${1}s" "$2")
    second_count=$(count_changes "sodalis_${1}s" "$2")
    echo "== the role of the $1 changed $first_count tasks, and then $second_count"
    ((first_count > 0 && second_count == 0))
    systemctl is-enabled "sodalis@$1"
    runuser -u sodalis -- sodalis config check "/etc/sodalis/$1.toml"
}

run_join_command 0
man --where sodalis-join sodalis-consortium-propose
test -s /usr/share/bash-completion/completions/sodalis -a -s /usr/share/sodalis/alerts.yml
systemd-analyze verify sodalis@{aggregator,collector,gateway}.service
run_join_command 1
found_consortium >/dev/null
run_join_command 2
run_join_command 3
systemctl is-enabled sodalis@gateway
start_command=$(sed -n 's/%i/gateway/g;s/^ExecStart=//p' /usr/lib/systemd/system/sodalis@.service)
runuser -u sodalis -- sh -c "exec $start_command" 2>gateway.log &
sodalis generate --udp 127.0.0.1:2055 --records-per-second 1000 --epochs 100 >/dev/null &
run_join_command 4 || { tail gateway.log && exit 1; }
sodalis status
mapfile -t process_ids < <(jobs -pr)
kill "${process_ids[@]}"
wait

echo "== the demo, as an ordinary user"
(cd /tmp && runuser -u nobody -- sodalis demo --members 5 --epochs 2 --output results.jsonl)
grep -q '"status":"published".*"prefix"' /tmp/results.jsonl

run_as m1 keys issue edge1 --collector --output edge1/keys
cp "$EXCHANGE/consortium.toml" m1/edge1/
sed -n '/^cat > edge1\/collector.toml/,/^END/p' join.md | (cd m1 && GATEWAY=127.0.0.1 ROUTER=$ROUTERS sh -u)
check_role aggregator /root/a/a1
check_role gateway /root/m1/gateway
check_role collector /root/m1/edge1
echo "a member has joined with five commands, the demo has run, and each role is idempotent"
