# With sFlow, MPEG feeds were blocked

- **Found by** an independent model that tested the flow formats.
- **Symptom:** eight new video feeds were listed as a UDP flood. With the same samples in NetFlow v5, none was. A flood of TCP packets without options got no vote, because its padded frames looked like packets with options.
- **Cause:** a sampled header kept its frame's length, 18 bytes more than the IP length. Every rule that compares lengths assumes the IP length, also those for empty TCP segments and amplified answers.
- **Fix:** a single sampled packet has its stated IP length, in sFlow and in IPFIX's packet sections. A frame that is over 64 bytes longer keeps its length, because segmentation offload has merged packets.
- **Same mistake:** [exports without a sampled header](byte-counters-of-other-layers.md).
- **Cost:** bit rates from sFlow are lower by the link layer's share.
- **Test:** `sampled_packet_has_its_ip_length_whatever_the_frame_adds`. `packet_section_has_a_size…` expected the frame's length, and now expects the IP length. Its case of a stated IP length that contradicts the header's by 2 bytes now has 9,000 bytes, because the header's wins within 64.
