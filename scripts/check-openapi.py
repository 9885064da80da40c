#!/usr/bin/env python3
"""Validates a running gateway's JSON responses against the OpenAPI description that it serves.

It requests each GET path without optional parameters, and reads the token from SODALIS_API_TOKEN.
"""

import argparse
import json
import os
import urllib.error
import urllib.request
from collections.abc import Iterator
from typing import Any

import jsonschema
import yaml

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
LINES_TYPE = "application/x-ndjson"
JSON_TYPES = {"application/json", LINES_TYPE}


def fetch_response(url: str) -> tuple[int, str, str]:
    """Returns the status, the media type and the body."""
    headers = {"Authorization": f"Bearer {os.environ['SODALIS_API_TOKEN']}"}
    try:
        response = OPENER.open(urllib.request.Request(url, headers=headers), timeout=60)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers.get_content_type(), response.read().decode()


def list_errors(description: Any, template: str, url: str) -> Iterator[str]:
    status, media_type, body = fetch_response(url)
    responses = description["paths"][template]["get"]["responses"]
    response = responses.get(str(status), responses.get("default"))
    if status >= 500 or response is None:
        yield f"unexpected status {status}: {body}"
        return
    if "$ref" in response:
        response = description["components"]["responses"][response["$ref"].rpartition("/")[2]]
    if media_type not in response.get("content", {}):
        yield f"the media type {media_type} of status {status} is not described"
    elif media_type in JSON_TYPES:
        content = response["content"][media_type]
        schema = {**content.get("schema", {}), "components": description["components"]}
        validator = jsonschema.Draft202012Validator(schema)
        for text in body.splitlines() if media_type == LINES_TYPE else [body]:
            for error in validator.iter_errors(json.loads(text)):
                yield f"{error.json_path}: {error.message[:200]}"


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="such as http://127.0.0.1:7480")
    parser.add_argument("address", help="an address that a result has released")
    arguments = parser.parse_args()
    description = yaml.safe_load(fetch_response(f"{arguments.url}/openapi.yaml")[2])
    epoch = json.loads(fetch_response(f"{arguments.url}/v1/epochs/latest")[2])["epoch"]
    values = {"epoch": epoch, "address": arguments.address, "file": "manifest.json"}
    errors = []
    for template, operations in description["paths"].items():
        content = operations.get("get", {}).get("responses", {}).get("200", {}).get("content", {})
        schemas = [content[it]["schema"] for it in content.keys() & JSON_TYPES]
        if any(schema != {"type": "string"} for schema in schemas):
            path = template.format(**values)
            url = arguments.url + path
            errors += [f"{path}: {error}" for error in list_errors(description, template, url)]
    if errors:
        raise SystemExit("\n".join(errors))


if __name__ == "__main__":
    run_command()
