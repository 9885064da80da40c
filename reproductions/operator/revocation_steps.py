"""The set-up of a separate collector, and the last step of an authority's replacement."""

import re
import tomllib


def add_collector(consortium, collector, gateway_address):
    consortium.issue_keys(collector)
    consortium.copy_history(collector)
    collector.config_path.write_text(
        f'gateway = "{gateway_address}"\nconsortium = "consortium.toml"\nkey_directory = "keys"\ndata_directory = "data"\n'
        f'http_listen = "127.0.0.1:{collector.http_port}"\n[collector]\nlisten = ["127.0.0.1:{collector.flow_port}"]\n'
    )
    collector.start_process()


def drop_old_authority(public_path):
    """Leaves only the newest authority in the public file."""
    text = public_path.read_text()
    newest = tomllib.loads(text)["authorities"][-1]
    public_path.write_text(re.sub(r"authorities = \[.*?\]\n", lambda _: f'authorities = ["""\n{newest}"""]\n', text, flags=re.DOTALL))
