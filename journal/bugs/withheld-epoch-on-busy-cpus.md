# An epoch was withheld without most members on busy CPUs

**Reproduced as abstentions of starved gateways. One other way to that result was found by reading, and is fixed.**

- **Found by** one run of the script for [dropped large packets](large-packet-drop-keeps-shards.md), on a machine whose other load delayed results by up to 13 s. The epoch was withheld 8.1 s after its close, without five of six members. Its logs were not kept.
- **By the code,** a seal that would withhold an epoch waits 10 s for every expected member. So those five had abstained, or were not expected.
- **Runs** with the same set-up on four CPUs:

| Busy loops | Epochs | Result |
| ---: | ---: | --- |
| None, beside simulations | 51 with dropped packets | All complete |
| 40 | 41, 12 of them with dropped packets | All complete, in up to 17 s |
| 130 | 26 | Three were withheld, after 8.1, 8.0 and 9.2 s. Two of them closed before any packet was dropped. |

- **Cause in those three:** exactly the absent members had abstained, because their sketches were not ready in any slot. The gateways shared the busy CPUs, so they were not healthy, and the dropped packets played no part.
  The slots are fixed because a later upload would show how much traffic a member has. The late slot then doubles, which `late_slot_doubles_after_each_withheld_epoch_until_an_upload_is_on_time` checks.
- **The other way:** a member that had missed the previous seal, and whose announcement was lost, was not expected even if its header had arrived. The group could then seal after 3 s without it.
- **Fix:** a member whose header has arrived is expected.
- **Test:** `epoch_is_not_withheld_while_unannounced_members_are_uploading`, which fails without the fix.
