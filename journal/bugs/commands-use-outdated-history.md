# Commands on an administration machine used version 1

- **Found by** an independent model that tested configuration changes.
- **Symptom:** after two groups had moved, `export` wrote version 1, and `propose` created a proposal that no ledger could record. After a fourth group, `group maintenance start` still counted three.
- **Cause:** the commands fetched versions only if two groups reported one, counted a group without an answer as up to date, and asked only once. `sodalis group` and `config check` fetched nothing.
- **Fix:** a command takes recorded versions from any group, and repeats the query at the new addresses. It warns unless two groups confirm the result, and `export` fails unless one does. `config check` asks the groups before it refuses a node's address.
- **Cost:** one more round of status calls for `sodalis group`. A group that claims a version which it cannot serve delays a command by 3 s.
- **Test:** `crates/sodalis/tests/cluster/deployment/administration.rs`. The guide's other tests now also run without the nodes' data directories.
