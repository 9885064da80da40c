# Four groups on separate machines

**Question.** On one machine, 12 nodes and 40 gateways share 32 cores and have no link delay, and 400 gateways do not fit at all. Only separate machines can show
how long a result takes on the small deployment (three four-core nodes a group, 20 ms apart), whether every member is included at 400 and 2,000 members,
and which stage takes the time.
