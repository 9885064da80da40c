openapi: 3.1.0
info:
  title: Sodalis gateway
  version: "1"
  description: >-
    Serves only results that the gateway has verified. A token is needed unless
    `allow_unauthenticated_api` is set. Clients must ignore unknown response fields.
  license: { name: Apache-2.0, identifier: Apache-2.0 }
servers:
  - url: /
security: [{ bearer: [] }, { apiKey: [] }, {}]
paths:
  /v1/epochs:
    get:
      operationId: listEpochs
      summary: Retained results in order, one JSON object a line
      description: The connection is closed without the final chunk if a result is unavailable.
      parameters:
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/resultLimit"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: Each line is a Result, or a Summary.
          content: { application/x-ndjson: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /v1/epochs/{epoch}:
    get:
      operationId: getEpoch
      summary: One result
      parameters:
        - $ref: "#/components/parameters/epoch"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: The result.
          content:
            application/json:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Result"
                  - $ref: "#/components/schemas/Summary"
        default: { $ref: "#/components/responses/error" }
  /v1/epochs/{epoch}/sources:
    get:
      operationId: searchSources
      summary: One page of a result's sources
      parameters:
        - $ref: "#/components/parameters/epoch"
        - name: search
          in: query
          description: An address, a prefix, or the leading octets or groups of an address.
          schema: { type: string }
        - { name: kind, in: query, schema: { $ref: "#/components/schemas/Kind" } }
        - { name: service, in: query, schema: { type: string }, example: telnet }
        - { name: vector, in: query, schema: { type: string }, example: ntp }
        - { name: min_members, in: query, schema: { type: integer, minimum: 0, maximum: 65535 } }
        - { name: order, in: query, schema: { enum: [address, weight], default: address } }
        - { name: offset, in: query, schema: { type: integer, minimum: 0, default: 0 } }
        - { name: limit, in: query, schema: { type: integer, minimum: 0, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [epoch, status, source_count, match_count, sources]
                properties:
                  epoch: { type: integer }
                  status: { $ref: "#/components/schemas/Status" }
                  source_count: { type: integer }
                  match_count: { type: integer }
                  sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
        default: { $ref: "#/components/responses/error" }
  /v1/stream:
    get:
      operationId: streamEpochs
      summary: Results as server-sent events
      description: Without `Last-Event-ID` or `after`, the stream starts with the next result.
      parameters:
        - { name: Last-Event-ID, in: header, schema: { type: integer, minimum: 0 } }
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/resultLimit"
        - $ref: "#/components/parameters/summary"
      responses:
        "200":
          description: An event's `id` is the epoch, and its `data` is a Result or a Summary.
          content: { text/event-stream: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /v1/submissions/{epoch}:
    get:
      operationId: getSubmission
      summary: This member's submission
      parameters:
        - { name: epoch, in: path, required: true, schema: { type: integer, minimum: 0 } }
      responses:
        "200":
          description: The submission and its verified receipts.
          content:
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/Submission"
                  - required: [state]
                    properties:
                      state:
                        enum: [pending, acknowledged, refused]
                        description: >-
                          Follows from the receipts alone, and is final once `inclusion` is set. A
                          `pending` submission can be `included`.
        default: { $ref: "#/components/responses/error" }
  /v1/collectors/{name}:
    delete:
      operationId: removeCollector
      summary: Stops expecting a collector that has been shut down for good
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
      responses:
        "204": { description: Its absence no longer makes submissions partial. }
        default: { $ref: "#/components/responses/error" }
  /v1/alarms:
    get:
      operationId: listAlarms
      summary: Entries that contradict this member's receipts, with the signed evidence
      responses:
        "200":
          description: The alarms.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [violation, submission, entry]
                  properties:
                    violation:
                      enum: [acknowledged_but_excluded, refused_but_included, foreign_submission]
                    submission: { $ref: "#/components/schemas/Submission" }
                    entry: { type: object }
        default: { $ref: "#/components/responses/error" }
  /v1/blocklist:
    get:
      operationId: getBlocklist
      summary: Released hosts after the member's policy
      parameters:
        - name: format
          in: query
          schema: { enum: [json, text, nftables, bird, flowspec], default: json }
      responses:
        "200":
          description: The blocklist.
          headers:
            Sodalis-Stale:
              description: Whether the newest epoch is failed, withheld or overdue.
              schema: { type: boolean }
          content:
            text/plain: { schema: { type: string } }
            application/json:
              schema:
                allOf:
                  - $ref: "#/components/schemas/BlocklistSummary"
                  - required: [entries]
                    properties:
                      entries: { type: array, items: { $ref: "#/components/schemas/BlocklistEntry" } }
        "503":
          description: The list is unknown, not empty. Keep the previous one.
          content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
        default: { $ref: "#/components/responses/error" }
  /v1/decisions/stream:
    get:
      operationId: streamDecisions
      summary: Changes of the enforced blocks, for CrowdSec bouncers
      parameters:
        - { name: startup, in: query, description: Returns all bans., schema: { type: boolean } }
      responses:
        "200":
          description: The changes since 30 s before the last request with this address and `User-Agent`.
          content:
            application/json:
              schema:
                type: object
                required: [new, deleted]
                properties:
                  new: { $ref: "#/components/schemas/Decisions" }
                  deleted: { $ref: "#/components/schemas/Decisions" }
        default: { $ref: "#/components/responses/error" }
  /v1/allowlist:
    get:
      operationId: listAllowlist
      summary: The entries that have not expired
      responses:
        "200":
          description: The entries.
          content:
            application/json:
              schema: { type: array, items: { $ref: "#/components/schemas/AllowlistEntry" } }
        default: { $ref: "#/components/responses/error" }
    post:
      operationId: addToAllowlist
      summary: Adds an entry, or replaces the one for the same prefix
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [prefix, reason]
              additionalProperties: false
              properties:
                prefix: { type: string, description: An address or a prefix. }
                reason: { type: string, minLength: 1, maxLength: 500 }
                expires_in_seconds: { type: [integer, "null"], minimum: 1, maximum: 4294967295 }
      responses:
        "200": { $ref: "#/components/responses/allowlistEntry" }
        default: { $ref: "#/components/responses/error" }
  /v1/allowlist/{prefix}:
    delete:
      operationId: removeFromAllowlist
      summary: Removes an entry
      parameters:
        - { name: prefix, in: path, required: true, schema: { type: string } }
      responses:
        "200": { $ref: "#/components/responses/allowlistEntry" }
        default: { $ref: "#/components/responses/error" }
  /v1/explain/{address}:
    get:
      operationId: explainAddress
      summary: The signed epochs, own evidence and policy that concern an address
      parameters:
        - { name: address, in: path, required: true, schema: { type: string }, example: 203.0.113.7 }
        - name: epochs
          in: query
          description: How many of the newest epochs to search. The default is the expiry period.
          schema: { type: integer, minimum: 0, maximum: 86400 }
      responses:
        "200":
          description: The explanation.
          content:
            application/json:
              schema:
                type: object
                required: [address, host, searched_epoch_count, releases, own_evidence, policy]
                properties:
                  address: { type: string }
                  host: { type: string }
                  searched_epoch_count: { type: integer }
                  releases:
                    type: array
                    items:
                      type: object
                      properties:
                        epoch: { type: integer }
                        start: { type: string, format: date-time }
                        hash: { type: string }
                        signed_by: { $ref: "#/components/schemas/Strings" }
                        source: { $ref: "#/components/schemas/Source" }
                  own_evidence:
                    type: object
                    properties:
                      window_probe_count: { type: integer }
                      votes: { type: array, items: { type: object } }
                  policy:
                    type: object
                    properties:
                      entry: { anyOf: [{ $ref: "#/components/schemas/BlocklistEntry" }, { type: "null" }] }
                      protections: { type: array, items: { type: object, required: [prefix, reason] } }
                      allowlist: { type: array, items: { $ref: "#/components/schemas/AllowlistEntry" } }
        default: { $ref: "#/components/responses/error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: What the dashboard shows, including the member's private view
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema:
                type: object
                required: [member, time, groups, epochs, own_sources, blocklist, intake]
                properties:
                  member: { type: string }
                  time: { type: string, format: date-time }
                  groups: { type: object, description: Reachability and live nodes by group. }
                  epochs: { type: array, items: { $ref: "#/components/schemas/Summary" } }
                  own_sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
                  blocklist: { anyOf: [{ $ref: "#/components/schemas/BlocklistSummary" }, { type: "null" }] }
                  blocklist_impact:
                    type: object
                    description: Estimated own traffic, and the part of it from blocked sources.
                    required: [seconds, packets, bytes, blocked_packets, blocked_bytes]
                  intake: { type: object, description: "Collectors, exporters and own evidence." }
        default: { $ref: "#/components/responses/error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: The metrics.
          content: { application/openmetrics-text: { schema: { type: string } } }
        default: { $ref: "#/components/responses/error" }
  /healthz:
    get:
      operationId: getHealth
      summary: Whether the ledger has caught up and at least two groups are reachable
      security: []
      responses:
        "200": { description: Healthy., content: { text/plain: { schema: { type: string } } } }
        "503": { description: The cause., content: { text/plain: { schema: { type: string } } } }
components:
  securitySchemes:
    bearer: { type: http, scheme: bearer }
    apiKey: { type: apiKey, in: header, name: X-Api-Key }
  parameters:
    epoch:
      name: epoch
      in: path
      required: true
      schema: { type: string, pattern: "^([0-9]+|latest)$" }
      example: latest
    after: { name: after, in: query, description: An epoch., schema: { type: integer, minimum: 0 } }
    resultLimit:
      name: limit
      in: query
      description: Ends the response after this many results.
      schema: { type: integer, minimum: 0 }
    summary:
      name: summary
      in: query
      description: Returns a Summary in place of each Result.
      schema: { type: boolean, default: false }
  responses:
    error:
      description: The cause. It is plain text if a parameter or body cannot be parsed.
      content:
        application/json: { schema: { $ref: "#/components/schemas/Error" } }
        text/plain: { schema: { type: string } }
    allowlistEntry:
      description: The entry. The change is durable, and the blocklist reflects it.
      content: { application/json: { schema: { $ref: "#/components/schemas/AllowlistEntry" } } }
  schemas:
    Error: { type: object, required: [error], properties: { error: { type: string } } }
    Strings: { type: array, items: { type: string } }
    Kind: { enum: [scan, flood] }
    Status: { enum: [published, withheld, failed] }
    Epoch:
      type: object
      required: [epoch, start, status, contributors, hash]
      properties:
        epoch: { type: integer }
        start: { type: string, format: date-time }
        status: { $ref: "#/components/schemas/Status" }
        reason: { type: string, description: Why the epoch failed. }
        contributors: { $ref: "#/components/schemas/Strings" }
        hash: { type: string }
    Summary:
      allOf:
        - $ref: "#/components/schemas/Epoch"
        - required: [latency_ms]
          properties:
            latency_ms:
              type: [integer, "null"]
              description: From the close to the verified result, if the gateway was running then.
    Result:
      allOf:
        - $ref: "#/components/schemas/Epoch"
        - required: [sources, intermediate_prefixes, activity, truncated, invalid_shards, signatures]
          properties:
            sources: { type: array, items: { $ref: "#/components/schemas/Source" } }
            intermediate_prefixes: { $ref: "#/components/schemas/Strings" }
            activity: { type: object }
            truncated:
              type: boolean
              description: >
                Whether at least `min_reporters` members dropped votes
                (`activity.incomplete_reports`), a source lacks its attributes, or the descent
                stopped at `max_expanded_prefixes`. The losses of fewer members are not disclosed.
            invalid_shards: { type: array, items: { type: object, required: [member, shard] } }
            submission_ids: { $ref: "#/components/schemas/Strings" }
            previous_hash: { type: string }
            signatures: { type: object, additionalProperties: { type: string } }
            votes: { type: array, items: { type: object }, description: They justify a failure. }
    Source:
      type: object
      required: [prefix, min_members, kinds, hosts, services, vectors, min_packets]
      properties:
        prefix: { type: string, description: An IPv4 /24 or IPv6 /48. }
        min_members: { type: integer }
        kinds: { type: array, items: { $ref: "#/components/schemas/Kind" } }
        hosts: { $ref: "#/components/schemas/Strings" }
        services: { $ref: "#/components/schemas/Strings" }
        vectors: { $ref: "#/components/schemas/Strings" }
        min_packets: { type: integer }
        min_destinations: { type: integer }
        min_ports: { type: integer }
        min_flooded_destinations: { type: integer }
    Submission:
      type: object
      required: [epoch, member, submission_id, receipts, inclusion]
      properties:
        epoch: { type: integer }
        member: { type: string }
        submission_id: { type: string }
        receipts:
          type: object
          description: By group.
          additionalProperties:
            type: object
            required: [statement, signature]
            properties:
              statement: { type: object, properties: { verdict: { enum: [accepted, late, conflict] } } }
              signature: { type: string }
        inclusion: { enum: [included, excluded, replaced, epoch_failed, null] }
        losses:
          type: array
          description: Why the submission may lack votes. The first five causes make it partial.
          items:
            type: object
            required: [cause, collector]
            properties:
              cause:
                enum: [gateway_started, no_collector, collector_started, collector_unreachable,
                  collector_suspended, socket_full, queue_full, memory_limit, sketch_capacity]
              collector: { type: [string, "null"] }
    BlocklistSummary:
      type: object
      required: [epoch, stale, enforce, entry_count, protected_count, omitted_count]
      properties:
        epoch: { type: [integer, "null"], description: The newest published epoch. }
        stale: { type: boolean }
        enforce: { type: boolean }
        entry_count: { type: integer }
        protected_count: { type: integer }
        omitted_count: { type: integer }
    BlocklistEntry:
      type: object
      required: [prefix, action, expires, spoofable, reflector]
      properties:
        prefix: { type: string }
        action: { enum: [block, rate_limit, monitor] }
        expires: { type: string, format: date-time }
        first_epoch: { type: integer }
        last_epoch: { type: integer }
        min_members: { type: integer }
        kinds: { type: array, items: { $ref: "#/components/schemas/Kind" } }
        vectors: { $ref: "#/components/schemas/Strings" }
        services: { $ref: "#/components/schemas/Strings" }
        spoofable: { type: boolean }
        reflector: { type: boolean }
    Decisions:
      type: array
      items:
        type: object
        required: [id, origin, type, scope, value, duration, scenario]
    AllowlistEntry:
      type: object
      required: [prefix, reason, added, expires]
      properties:
        prefix: { type: string }
        reason: { type: string }
        added: { type: string, format: date-time }
        expires: { type: [string, "null"], format: date-time }
