# Finding a silent group, and choosing the spare

## Problem

With four groups, every node must learn within a fraction of a second that a group is silent, that an epoch is
delayed, or that the spare has changed. One faulty group must not be able to cause any of these.

## Options

| Option | Result |
| --- | --- |
| Send the reports with the statements, and commit the conclusions in Raft | Rejected on paper. It adds a commit to each takeover, stores data on which no safety property depends, and lets two flapping links fill the log. |
| Every node probes the other groups | Rejected on paper. The calls grow with the group's size, and its nodes could disagree. |
| The leader's probe carries its report, and the other nodes long-poll the leader | Chosen. A leader sends 9 to 45 small calls a second. |

Only the announcement of maintenance is in the log, because it must survive a restart of the whole group. A
restarted group learns the turn counter from the others.

Three details came from thinking through restarts and races. The unit tests cover the first two.

- The adopted turn may fall. If it never did, and three groups restarted at turn 0, the fourth would name
  another spare for ever.
- A report of a delay names the turn under which it was made. Otherwise a group could adopt the others'
  increment, and then add its own.
- A voter refuses the probe while it is catching up, cut off from its majority, or restored. A group that answers
  but cannot work is thus silent too.

## What failed

A restore of all four groups never ended in the simulation. The gateways had returned the missing results to group d,
and the nodes followed only the ledgers of a, b and c. That loop over three groups still compiled, and 256 seeds with
one faulty group had passed with it. The same search found that gateways sent no abstentions to group d.

Two of 180 seeds of `group-degradation` exceeded the traffic bound inside the faulty group. With hung disks, proposals were
retried every 20 ms, which made 5,474 calls in an epoch. They now back off to 640 ms. With full disks, each retry sent every
shard to every node, 247 MB in an epoch. A failed copy is now repeated after 4 s at the earliest.

A planned change of the spare first took effect with each new entry. Under overload, an entry came 0.15 s before a close.
The new primary had prepared nothing for that epoch, and it failed. The change now waits for the time between one epoch's
uploads and the next one's sessions.
That alone did not fix the seed. The early sessions of the next epoch, which was later shed, also stretched an evaluation of 12.6 s past its
deadline. No early session now runs beside an evaluation that is over 5 s past its close.

A review found that one faulty group could fail every epoch. It announced maintenance to group a alone, whose counter advanced, and
reported turn 1 to that group and turn 0 to the others. Groups a and d then each took themselves for the spare. No triple ran, and only group c
reported a delay. A spare now reports too, once it has seen a higher turn than its epoch's. Letting it always report was rejected on paper:
it is always idle, so a single primary's report would triple the work of overloaded groups.
