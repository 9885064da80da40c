# Two kinds of carpet bombing got no vote, and a third blocked its reflectors

- **Found by:** An independent model that tested the detector.
- **Symptom:** UDP of varying length to one port, and sampled GRE, got no vote when spread over a /24 or /16. 300 servers that answered from port 41234 to a /16 were blocked as flooders.
- **Cause:** Varying lengths to one port always counted as requests. GRE needed 100 sampled destinations. The sources of a port were counted for each destination address.
- **Fix:** Only a privileged port excuses varying lengths. GRE of one length needs 12 destinations if few samples share one, as UDP flows do. The sources of a port are also counted for each region, which changes the vector of flooders but makes nobody a suspect.
- **Remains:** Queries of varying length to port 53 or 443 of many addresses look like a resolver or a NAT address, and get only an alert.
- **Test:** `each_shape_gets_its_votes_and_its_alert` and `servers_that_share_a_port_in_carpet_bombing_are_reflectors` in `sodalis-detect`.
