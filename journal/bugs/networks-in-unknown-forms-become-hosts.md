# Networks in thirteen further forms became hosts in a tag's list

- **Found by** an independent model that tested the files of members.
- **Symptom:** lists such as `[["45.4.2.0", 24]]`, a YAML range or a length of `24.0` were accepted, and exempted one or two hosts instead of the network. A JSON object's mask was applied to its name server.
- **Cause:** the reader refused only the ambiguous forms that it knew, and took any other text for a description.
- **Fix:** it no longer needs to know the form. A list is refused if most of its entries are the first or last address of a /24, or the first of a /64, and no other entry covers them. That covers seven forms. A mask goes to the only address of its object that can start such a network, and the other five forms are refused by their text.
- **Failed attempt:** the first version counted only among the hosts, and also those that a prefix covers. An independent model showed that it refused published lists that state a prefix beside its address, bounds or IPv6 mask.
- **Not covered:** a range in an unknown form whose ends are ordinary addresses on separate lines. It equals a list of two hosts.
- **Cost:** a list of one host that ends in `.0` needs its `/32`.
- **Test:** `list_whose_networks_have_an_unknown_form_is_refused`, and further cases of its neighbours.
