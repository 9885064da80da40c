# Four defects that the fixes of bursts, region levels and vectors caused

An independent model that reviewed those fixes found these with `replay`. The code before the fixes has none of them. Each now has a fix and a report:

- [Spoofed bursts hid bots with longer bursts](spoofed-bursts-hide-longer-ones.md)
- [A spoofer that left out some last octets was listed](spoofer-leaves-out-octets.md)
- [The alert of a varying flood outlasted it](varying-flood-keeps-region-alert.md)
- [The end of one reflection was a direct flood](ended-reflection-becomes-udp.md)

The reviewer advised undoing the rule for bursts. Of 282 cases that aimed at that rule's weak spots, 16 were better than before it, 35 lost bots, and 16 listed more forged addresses.
It stayed, because the old defects need less: one record hid a whole botnet for as long as it recurred, and plain spoofed bursts listed thousands of forged addresses.
