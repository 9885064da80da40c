# UDP streams from every address of adjacent /24s got no vote

- **Found by:** An independent model that tested the [fix for spoofed floods with fixed ports](spoofed-flood-with-fixed-ports.md).
- **Symptom:** 1,024 real flooders in a /22 got no vote at any level. Release 0.4.0 listed them.
- **Cause:** Sampling makes equal streams as uneven as random draws, so they counted as noise. Hosts below the noise floor add up for their /24 only with control packets or amplified answers.
- **Fix:** A host is real if it has a few lasting flows whose ports no neighbour uses. A spoofer's fixed ports are shared, and its random ones do not recur. Streams that share their ports are judged one by one, and only their /24 gets the vote.
- **Identical records:** N equal streams with one port, and a spoofer that draws from their N addresses, give each sample a uniform source. The /24 is the less harmful listing, because the default blocklist has only hosts. From eight /24s of a /20 on, there is only an alert, as for SYNs.
- **Further bug:** The new test showed that [bursts from forged addresses](equal-bursts-hide-real-bots.md) were listed if each had a record of its own.
- **Cost:** Streams that are spoofed within less than a /21 list their /24s.
- **Test:** `streams_with_their_own_ports_that_fill_any_range_are_listed`, `streams_with_one_port_that_fill_adjacent_sources_list_only_those`, `spoofed_datagrams_from_any_number_of_ports_list_no_host`, and the seeded `randomly_spoofed_flood_of_any_shape_lists_no_host`.
