"""`sign --after` counts a successor's signature as evidence that its predecessor has not signed, so two versions get one number.

Groups a and b sign a proposal, c withholds its signature, and b is lost. Group c proposes the handover, and abandons another proposal in it.
The control proposes a change of a setting instead, which b itself must sign. No cluster runs.
"""

import re
import shutil

from consortium_harness import IS_CONTROL, log, run_scenario


def run_signatures(consortium):
    def propose_version(name, probe_count, *options):
        path, settings = consortium.exchange / f"{name}.toml", consortium.exchange / "settings.toml"
        settings.write_text(f"detection.scan_min_probes = {probe_count}")
        output = consortium.run_command("c", "consortium", "propose", *options, "--settings", settings, "--start-in", "1h", "--output", path).stdout
        return path, re.search(r"^fingerprint (\w+)", output, re.MULTILINE).group(1)

    def sign_proposal(party, proposal, *options, check=True):
        signature = proposal.with_suffix(f".{party}.signature")
        output = consortium.run_command(party, "consortium", "sign", proposal, *options, "--output", signature, check=check)
        log(party, "signs", proposal.name, output.returncode, output.stderr.strip()[:100])
        return signature

    def install_proposal(member, proposal, fingerprint, signatures, check=True):
        history = proposal.with_suffix(".history")
        consortium.run_command("c", "consortium", "assemble", proposal, *signatures, "--output", history)
        return consortium.run_command(member, "consortium", "install", history, "--fingerprint", fingerprint, check=check)

    for group in "abc":
        consortium.create_group(group, group)
    for index in range(5):
        consortium.create_member(f"m{index + 1}")
    consortium.sign_version(*map(consortium.get_public_path, [*"abc", *consortium.gateways]), start_in=1)
    first, first_fingerprint = propose_version("first", 6)
    first_signatures = [sign_proposal(group, first) for group in "abc"]
    shutil.rmtree(consortium.root / "c/keys/signed-v1")
    rival, _ = propose_version("rival", 7)
    consortium.create_group("d", "b")
    shutil.copy(consortium.root / "a/consortium.toml", consortium.root / "d")
    handover_options = [] if IS_CONTROL else [consortium.get_public_path("d"), "--replace-group", "b"]
    second, second_fingerprint = propose_version("second", 8, *handover_options, "--abandon", rival)
    signatures = [sign_proposal("c", second), sign_proposal("b" if IS_CONTROL else "d", second, check=False)]
    signatures.append(sign_proposal("a", second, "--after", *signatures, check=False))
    if not all(path.exists() for path in signatures):
        return False, "the second history lacks a signature"
    install_proposal("m1", first, first_fingerprint, first_signatures)
    install_proposal("m2", second, second_fingerprint, signatures)
    output = install_proposal("m1", second, second_fingerprint, signatures, check=False)
    return "contradicts" in output.stderr, f"both histories have all signatures; installing one over the other: {output.stderr.strip()}"


run_scenario(run_signatures)
